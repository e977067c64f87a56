package mempool

import "pinegate.example/cordon/internal/ledger"

// Uplinks is the state of an orderer's links to other members. All of its collections use these links,
// so a limit per collection would bound nothing. The zero value is ready for use.
type Uplinks struct {
	// BusyBytesPerSecond, unless zero, replaces lanes.DefaultBusyBytesPerSecond.
	BusyBytesPerSecond int
	copyQueues         map[ledger.ClusterID]*copyQueue
}

func getOrCreate[Key comparable, Value any](values *map[Key]*Value, key Key, createValue func() *Value) *Value {
	if *values == nil {
		*values = map[Key]*Value{}
	}
	if (*values)[key] == nil {
		(*values)[key] = createValue()
	}
	return (*values)[key]
}

// countAwaitedBytes returns the size of all copies that the links have taken and that uploads wait for.
func (u *Uplinks) countAwaitedBytes() (byteCount int) {
	for _, queue := range u.copyQueues {
		for _, each := range queue.sent {
			if each.isAwaited {
				byteCount += each.stage.batch.ByteCount
			}
		}
	}
	return byteCount
}
