package client

import (
	"context"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

// An orderer could keep the retry, and have it ordered once the outcome has expired.
func TestRetryFromFastClockExpiresBeforeFirstOutcome(t *testing.T) {
	runInEachOwnershipState(t, func(t *testing.T, l *simulatedLedger) {
		const clockError = 2 * time.Hour
		c, payment, firstSentAt := l.openClient(), newPayment(findKeyOnShard("key", 1), 1), time.Now()
		first := l.requireApplied(l.openClient(), payment)
		l.stopClock()
		for _, n := range l.world.Nodes {
			n.Host.SetClockOffset(-clockError)
		}
		time.Sleep(clockError)
		l.startClock()
		l.requireOnlyExecution(c, payment, first)

		release := l.holdSubmissions(c)
		pending := submitAsync(t.Context(), c, newPayment("", 1))
		time.Sleep(time.Second)
		l.runLocked(func() {
			held := c.engine.clusters[1].links[0].state.Load().connection.(*ledgerConnection).heldMessages[0]
			expiry := require.Value(ledger.ParseSubmission(l.world.FindCollection("a"), held.GetSubmission())).Envelope.Expiry
			if lifetime := time.Unix(expiry, 0).Sub(firstSentAt); lifetime > ledger.MaxSubmissionLifetime {
				t.Errorf("the submission stays valid for %v, expected at most %v", lifetime, ledger.MaxSubmissionLifetime)
			}
		})
		release()
		l.requireStatus(<-pending, StatusApplied)
	})
}

func TestFaultyOrdererDoesNotMoveExpiry(t *testing.T) {
	const year = 365 * 24 * time.Hour
	for _, test := range []struct {
		ordererOffsets []time.Duration
		expected       time.Duration
	}{
		{[]time.Duration{-year}, submissionLifetime},
		{[]time.Duration{-year, 0}, submissionLifetime},
		{[]time.Duration{0, -year, 0, 0}, submissionLifetime},
		{[]time.Duration{year, year, year}, submissionLifetime},
		{[]time.Duration{year, -time.Hour, -time.Hour}, maxExpiryLead - time.Hour},
	} {
		now, reports, current := time.Now(), make([]keyReport, 4), &route{cluster: &cluster{faultBound: 1}}
		for index, offset := range test.ordererOffsets {
			reports[index] = keyReport{askedAt: now, clock: clockReading{now.Add(offset).UnixNano(), now}}
		}
		current.observeClocks(reports)
		if lifetime := current.chooseExpiry(now, submissionLifetime).Sub(now); lifetime != test.expected {
			t.Errorf("with the clock offsets %v, the lifetime is %v, expected %v", test.ordererOffsets, lifetime, test.expected)
		}
	}
}

// The orderers' reports give the first copy an expiry in the past. The block that answers it corrects them.
func TestMemberWithSlowClocksSubmitsToIdleCollection(t *testing.T) {
	const name = "a+b+c+d"
	runLedgerWith(t, ledger.CurrentFormat, []string{"a", name}, func(_ *testing.T, l *simulatedLedger) {
		c, put := l.openClient(), Transaction{Collection: name, Operations: []Operation{Put("key", nil)}}
		l.requireApplied(c, put)
		l.runLocked(func() {
			for _, n := range l.world.Nodes {
				if n.ID.Cluster().Company == 1 {
					n.Host.SetClockOffset(-time.Hour)
				}
			}
		})
		for _, idleTime := range []time.Duration{time.Second, maxExpiryLead + time.Minute, 2 * DefaultKeyLease} {
			time.Sleep(idleTime)
			l.requireApplied(c, put)
		}
		l.requireApplied(c, newPayment("", 0))
	})
}

// The call waits for a key probe, which the orderers reject as expired.
func TestTimeoutOfSlowClockNamesThatClock(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		l.runLocked(func() {
			for _, n := range l.world.Nodes {
				n.Host.SetClockOffset(2 * time.Hour)
			}
		})
		time.Sleep(2 * DefaultKeyLease)
		ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
		defer cancel()
		if _, err := c.Submit(ctx, newPayment("", 0)); err == nil || !strings.Contains(err.Error(), "clock is 2h0m0s behind") {
			t.Errorf("the error is %v, expected the clock's offset", err)
		}
	})
}

// Orderers of v0.3.0 report no time, so nothing would correct the earlier reading after a step of the clocks.
func TestClockReadingEndsOnceTooFewOrderersReportTheirTime(t *testing.T) {
	now, current := time.Now(), &route{cluster: &cluster{faultBound: 1}}
	slow, withoutTime, silent := keyReport{askedAt: now, clock: clockReading{now.Add(-time.Hour).UnixNano(), now}}, keyReport{askedAt: now}, keyReport{}
	for _, test := range []struct {
		reports  []keyReport
		expected time.Duration
	}{
		{[]keyReport{slow, slow, withoutTime, withoutTime}, maxExpiryLead - time.Hour},
		{[]keyReport{slow, silent, withoutTime, silent}, maxExpiryLead - time.Hour},
		{[]keyReport{slow, silent, withoutTime, withoutTime}, submissionLifetime},
	} {
		current.observeClocks(test.reports)
		if lifetime := current.chooseExpiry(now, submissionLifetime).Sub(now); lifetime != test.expected {
			t.Errorf("after the reports %v, the lifetime is %v, expected %v", test.reports, lifetime, test.expected)
		}
	}
}
