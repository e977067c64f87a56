package client

import (
	"testing"
	"time"
	"unsafe"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// shiftWallClock adds whole seconds to the wall reading of instant alone, for which package time has no function.
func shiftWallClock(t *testing.T, instant time.Time, shift time.Duration) time.Time {
	const nanosecondBits = 30
	shifted := instant
	*(*uint64)(unsafe.Pointer(&shifted)) += uint64(shift/time.Second) << nanosecondBits
	if shifted.Sub(instant) != 0 || shifted.Round(0).Sub(instant) != shift {
		t.Fatalf("the layout of time.Time has changed: %s became %s", instant, shifted)
	}
	return shifted
}

func TestKeyValidityFollowsNoCorrectionOfTheClock(t *testing.T) {
	for name, test := range map[string]struct {
		// Both are from the confirmation to the call.
		elapsed, wallShift time.Duration
		needsProbe         bool
	}{
		"recent report":            {elapsed: keyCheckValidity / 2},
		"set back before the call": {2 * keyCheckValidity, -time.Hour, true},
		"set back after the call":  {-keyCheckValidity, time.Hour, false},
		"asleep before the call":   {keyCheckValidity / 2, time.Minute, true},
	} {
		target := &collectionState{keyChecks: make([]keyCheck, 1)}
		target.key.initialize(&wire.ClientProfile{}, &ledger.Collection{}, DefaultKeyLease)
		now := time.Now()
		target.key.confirmKey(submission.PublicKey{}, now)
		target.keyChecks[0].askedAt = now
		r := &request{route: &route{target: target, cluster: &cluster{}}, lastCallAt: shiftWallClock(t, now.Add(test.elapsed), test.wallShift)}
		if r.needsKeyProbe() != test.needsProbe {
			t.Errorf("%s: needsKeyProbe is %t", name, !test.needsProbe)
		}
	}
}
