// Package catchup holds the rule by which a node that has started knows that it has caught up:
// a quorum of its sources, each with an intact disk, has answered since the start
// with a height that the node has reached.
//
// The quorum leaves out as many sources as may be faulty, so a source that overstates
// its height or stays silent delays nothing. It also holds more sources than may be
// faulty, so one that understates its height cannot end the wait. Each role supplies
// its sources and its quorum, and carries the requests and answers itself.
// docs/internals/catch-up.md lists them.
//
// A quorum may omit every holder of the latest checkpoint. HolderTracker covers that case from the holder's side.
package catchup
