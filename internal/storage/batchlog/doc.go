// Package batchlog stores the bodies of batches in append-only segment files of checksummed frames.
//
// A body is written once and never moved. The log has no index: its owner stores
// each Location, and the length of each segment, once the Flush that wrote them has
// been synced. Bytes past those lengths are never read. Every run starts a new
// segment, so a torn tail needs no repair and a backup may hard-link the files.
package batchlog
