//go:build !linux

package files

import "syscall"

// errnoCorruptMetadata has no number of its own on this system.
const errnoCorruptMetadata = syscall.EIO

// getCountedBlockBytes returns the unit of the block counts.
func getCountedBlockBytes(fileSystem *syscall.Statfs_t) uint64 { return uint64(fileSystem.Bsize) }
