package vector

import (
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// independentLog has blocks without dependencies through height.
type independentLog struct {
	Log
	height uint64
}

func (l *independentLog) GetDelivered() *ledger.Header { return l.GetHeader(l.height) }
func (*independentLog) GetHorizon() uint64             { return 1 }
func (*independentLog) GetFirstHeight() uint64         { return 1 }

func (*independentLog) GetHeader(height uint64) *ledger.Header {
	return &ledger.Header{Header: wire.Header{Height: height}}
}

func TestFreshHeightIsHighestOneUsableForTheBound(t *testing.T) {
	arrivalsMs, startTime := []int{0, 300, 20_000, 20_400, 20_800, 21_200, 21_600, 22_000, 60_000}, time.Unix(1e9, 0)
	log := &independentLog{}
	frontiers := Frontiers{1: {collection: &ledger.Collection{}, log: log, usable: log.GetHeader(0)}}
	for nowMs := 0; nowMs < 62_000; nowMs += 100 {
		var expected uint64
		for index, arrivalMs := range arrivalsMs {
			if arrivalMs <= nowMs {
				log.height = uint64(index + 1)
			}
			if time.Duration(nowMs-arrivalMs)*time.Millisecond >= FreshnessBound {
				expected = uint64(index + 1)
			}
		}
		now := startTime.Add(time.Duration(nowMs) * time.Millisecond)
		frontiers.AdvanceFrontier(1, now)
		if actual := frontiers[1].getRequiredHeight(now.Add(-FreshnessBound)); actual != expected {
			t.Fatalf("the fresh height after %d ms is %d, expected %d", nowMs, actual, expected)
		}
	}
}
