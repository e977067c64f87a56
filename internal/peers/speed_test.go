package peers

import (
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
)

func TestSpeedTableMarksOnlyLastingOutliers(t *testing.T) {
	const disconnectedMs = 1000
	type phase struct {
		roundCount   int
		roundTripsMs [3]time.Duration
		expectedSlow []ledger.NodeID
	}
	normal, late := phase{20, [3]time.Duration{2, 2, 2}, nil}, phase{5, [3]time.Duration{42, 2, 2}, []ledger.NodeID{0}}
	stallTwo := func(count int) []phase {
		return slices.Repeat([]phase{{2, late.roundTripsMs, nil}, {1, [3]time.Duration{2, 42, 2}, nil}, {5, normal.roundTripsMs, nil}}, count)
	}
	for name, phases := range map[string][]phase{
		"a short stall":            {normal, {4, [3]time.Duration{100, 2, 2}, nil}},
		"too few samples":          {{8, late.roundTripsMs, nil}},
		"all are slow":             {normal, {50, [3]time.Duration{90, 60, 80}, nil}},
		"one is fast":              {normal, {50, [3]time.Duration{0, 60, 80}, nil}},
		"one of the two connected": {normal, {5, [3]time.Duration{disconnectedMs, 42, 2}, []ledger.NodeID{0, 1}}},
		"a small excess":           {normal, {50, [3]time.Duration{10, 2, 2}, nil}},
		"an excess that shrank":    {normal, late, {50, [3]time.Duration{10, 2, 2}, late.expectedSlow}},
		"frequent stalls of one": append(slices.Repeat([]phase{{1, late.roundTripsMs, nil}, {5, normal.roundTripsMs, nil}}, 7),
			phase{1, late.roundTripsMs, late.expectedSlow}),
		"frequent stalls of two":                   append(stallTwo(8), phase{1, late.roundTripsMs, []ledger.NodeID{0, 1}}),
		"frequent stalls of two, and of this node": stallTwo(20),
		"a recovery": {normal, late, {20, normal.roundTripsMs, late.expectedSlow}, {5, normal.roundTripsMs, nil}},
	} {
		ids := []ledger.NodeID{0, 1, 2}
		table := NewSpeedTable(ids, 1)
		for index, p := range phases {
			for range p.roundCount {
				if strings.HasSuffix(name, "this node") {
					table.AddOwnLateness(p.roundTripsMs[1] * time.Millisecond)
				}
				table.AddRound(func(peer ledger.NodeID) time.Duration { return p.roundTripsMs[peer] * time.Millisecond }, func(peer ledger.NodeID) bool {
					return p.roundTripsMs[peer] == disconnectedMs
				})
			}
			slow := slices.DeleteFunc(slices.Clone(ids), func(id ledger.NodeID) bool { return !table.IsSlow(id) })
			if !slices.Equal(slow, p.expectedSlow) {
				t.Errorf("%s: peers %d are slow after phase %d, expected %d", name, slow, index, p.expectedSlow)
			}
		}
	}
}

func TestStalledNodeToleratesALargerExcess(t *testing.T) {
	for lateness, expectedSlow := range map[time.Duration]bool{0: true, 4 * time.Millisecond: false} {
		table := NewSpeedTable([]ledger.NodeID{0, 1, 2}, 1)
		for round := range 100 {
			table.AddOwnLateness(time.Duration(round%2) * lateness)
			table.AddRound(func(peer ledger.NodeID) time.Duration {
				if peer == 0 && round >= 90 {
					return 16 * time.Millisecond
				}
				return 2 * time.Millisecond
			}, func(ledger.NodeID) bool { return false })
		}
		if table.IsSlow(0) != expectedSlow {
			t.Errorf("with an own jitter of %s, IsSlow is %t, expected %t", lateness, !expectedSlow, expectedSlow)
		}
	}
}
