package contract

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/ledger/ledgertest"
	"pinegate.example/cordon/internal/wire"
)

func TestPurgeOfProtectedKeyNeedsPurgeablePrefix(t *testing.T) {
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		c := newTestChain()
		// A declaration also counts if format 3 has installed it.
		c.env.Rules = ledger.Format3.GetRules()
		c.install("lots", `PROTECTED_PREFIXES = ["recall/", "patient/"]`+"\n"+`PURGEABLE_PREFIXES = ["patient/name/", "debt/"]`)
		c.install("debts", `PROTECTED_PREFIXES = ["debt/"]`+"\nPURGEABLE_PREFIXES = 1")
		c.env.Rules = format.GetRules()
		for key, isProtected := range map[string]bool{"recall/42": true, "patient/dose": true, "debt/1": true, "patient/name/17": false, "other": false} {
			result := c.execute(t, NewPurge([]byte(key)))
			if isRefused := strings.HasPrefix(result, "REASON_KEY_PROTECTED"); isRefused != (isProtected && format >= ledger.Format4) {
				t.Errorf("the purge of %s has the result %q", key, result)
			}
		}
		if result := c.approve(1, "malformed", "PURGEABLE_PREFIXES = 'a'"); (result.Reason == wire.Reason_REASON_CONTRACT_INVALID) != (format >= ledger.Format4) {
			t.Errorf("a malformed declaration has the result %v", result)
		}
	})
}

func TestLimitOfVersionsCountsHoursSinceFormat4(t *testing.T) {
	ledgertest.RunFromFormat(t, ledger.Format3, func(t *testing.T, format ledger.Format) {
		for _, interval := range []time.Duration{24 * time.Hour, 20 * time.Minute} {
			c := newTestChain()
			c.env.Rules = format.GetRules()
			var result *wire.Result
			for version := range MaxRetainedVersions + 1 {
				c.env.TimestampNs += int64(interval)
				c.env.LogTimeOffsetNs -= int64(interval - ledger.MaxLogTimeStep)
				result = c.install("reports", fmt.Sprint("VERSION = ", version))
			}
			if isApplied := result.Verdict == wire.Verdict_VERDICT_APPLIED; isApplied != (format >= ledger.Format4 && interval > time.Hour) {
				t.Errorf("with a version every %v, the last one has the result %v", interval, result)
			}
		}
	})
}

// A retry needs each version whose outcomes have not expired, which they do by log time.
func TestClockErrorRemovesNoVersionFromTheList(t *testing.T) {
	const clockError = int64(3 * 24 * time.Hour)
	c := newTestChain()
	for version := range MaxRetainedVersions {
		c.install("reports", fmt.Sprint("VERSION = ", version))
	}
	c.env.TimestampNs, c.env.LogTimeOffsetNs = c.env.TimestampNs+clockError, c.env.LogTimeOffsetNs-clockError
	c.install("reports", "VERSION = -1")
	if versions := c.env.Registry.manifest.Contracts[0].Versions; versions[0].Number != 1 || len(versions) != MaxRetainedVersions+1 {
		t.Errorf("the list has %d versions from number %d, expected all", len(versions), versions[0].Number)
	}
}
