package promises

import (
	"cmp"
	"encoding/json"
	"flag"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/byzantine"
	"pinegate.example/cordon/test/harness"
)

const maxPrintedViolations = 20

var (
	minDuration  = flag.Duration("duration", 0, "add random rounds of faults until the load has run for this `duration`")
	seed         = flag.Uint64("seed", 1, "`seed` of the faults and the transactions")
	roundNames   = flag.String("rounds", "", "comma-separated `names` of rounds to draw from, instead of all")
	companyCount = flag.Int("companies", 3, "`count` of companies, 3 or 4")

	shouldRunAllRounds    = flag.Bool("all-rounds", false, "run every kind of round at least once")
	shouldDiscardUnsynced = flag.Bool("discard-unsynced", false,
		"run on an ext4 image, whose unsynced writes a power loss discards; needs root on Linux")
)

func TestMain(m *testing.M) { harness.Main(m) }

func TestPromisesHoldUnderFaults(t *testing.T) {
	if *companyCount != 3 && *companyCount != 4 {
		t.Fatalf("-companies is %d, expected 3 or 4", *companyCount)
	}
	companies := []string{"a", "b", "c", "d"}[:*companyCount]
	l := layout{ShardCount: 2, Members: map[string][]string{"a+b": {"a", "b"}, "a+c": {"a", "c"}, "all": companies}}
	l.Purgers = map[string][]string{purgeFlow.collection: {purgeFlow.company}}
	for _, company := range companies {
		l.Members[company] = []string{company}
	}
	directory := harness.ReserveMachine(t)
	var discardUnsyncedWrites func()
	if *shouldDiscardUnsynced {
		discardUnsyncedWrites = mountFileSystem(t, directory)
	}
	d := prepareDeployment(t, filepath.Join(directory, "deployment"), l, companies)
	in := newInjector(t, d)
	in.discardUnsyncedWrites = discardUnsyncedWrites
	in.approvePurgers(l)
	exportReceiptKeys(t, d)
	in.syncTree(directory)
	d.StartNodes(d.Nodes...)
	finishTransfers := startTransfers(t, d, l, *seed)
	finishApplications := startApplications(t, d, companies, *seed)
	in.load = startLoad(t, d, l, *seed)
	in.saveHistoryOnFailure()
	in.waitForProgress("")
	in.startMirror(purgeFlow.collection, "c")
	for _, name := range firstRounds {
		in.runRound(name)
	}
	drawnRounds := laterRounds
	if *roundNames != "" {
		drawnRounds = strings.Split(*roundNames, ",")
	}
	for count := 0; in.load.getTime() < *minDuration || *shouldRunAllRounds && count < len(drawnRounds); count++ {
		name := in.drawName("round", drawnRounds)
		if !slices.Contains(laterRounds, name) {
			t.Fatalf("-rounds has the name %q, expected one of %q", name, laterRounds)
		}
		in.runRound(name)
	}
	violations := finishApplications(companies)
	in.load.finishLoad(t)
	in.load.recordFinalPurge(t)
	in.finishMirror()
	violations = append(violations, finishTransfers()...)
	d.WaitForConvergence()
	in.checkRecord(append(violations, in.load.auditLogs(t, d, l.Members)...), "purge applied", "purged in history", "purged in mirror")
	if *shouldAdvanceClocks {
		in.compareMembersAcrossExpiry(harness.NewWallClock(t))
	}
}

func newInjector(t *testing.T, d *harness.Deployment) *injector {
	in := &injector{
		Deployment: d, t: t, random: rand.New(rand.NewPCG(*seed, 0)),
		adversary: byzantine.NewAdversary(t, d, d.SelectNodes(isOrderer)...), actedVariants: map[string]bool{}, undrawn: map[string][]string{},
	}
	in.adversary.ForceLanes(d.SelectNodes(isLaneOrigin)...)
	return in
}

// checkRecord reports the violations of the finished load, and the given ones. checkCoverage takes furtherOutcomes.
func (in *injector) checkRecord(violations []violation, furtherOutcomes ...string) {
	t, d := in.t, in.Deployment
	in.load.CrossSections = in.load.fetchCrossSections(t, d)
	violations = slices.Concat(violations, checkHistory(in.load.layout, in.load.history), in.load.verifyReceiptFiles(t, d))
	for _, each := range violations[:min(len(violations), maxPrintedViolations)] {
		t.Errorf("%s: %.2000s", each.promise, each.detail)
	}
	t.Logf("seed %d: %d calls, %d queries, %d violations, %d invalid receipts discarded",
		*seed, len(in.load.Calls), len(in.load.Queries), len(violations), in.load.countInvalidReceipts())
	t.Logf("%d variants acted: %v", len(in.actedVariants), slices.Sorted(maps.Keys(in.actedVariants)))
	checkCoverage(t, in.load.history, furtherOutcomes)
	in.checkLaneCoverage()
	d.CheckLogs(in.reportableNodes...)
}

func prepareDeployment(t *testing.T, directory string, l layout, companies []string) *harness.Deployment {
	spec := provision.Spec{
		ShardCount: l.ShardCount, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1, CheckpointBytes: 256 << 10, Companies: companies,
	}
	for _, name := range slices.Sorted(maps.Keys(l.Members)) {
		spec.Collections = append(spec.Collections, provision.Collection{Name: name, Members: l.Members[name]})
	}
	options := local.Options{ClientsPerCompany: unscopedCount, RestrictedClients: map[string][]provision.ClientSpec{}}
	for _, company := range companies {
		for _, c := range listCredentials(l, company)[unscopedCount:] {
			restricted := provision.ClientSpec{Name: c.Name, ReadOnly: c.IsReadOnly}
			if c.IsExpired {
				restricted.Lifetime = -time.Hour
			}
			for prefix, isWritable := range c.Prefixes {
				if restricted.Readable = append(restricted.Readable, "*:"+prefix); isWritable {
					restricted.Writable = append(restricted.Writable, "*:"+prefix)
				}
			}
			if c.Collection != "" {
				restricted.Scopes = []provision.Scope{{Collection: c.Collection, ReadableDependencies: c.ReadableDependencies}}
			}
			options.RestrictedClients[company] = append(options.RestrictedClients[company], restricted)
		}
	}
	_, err := local.Prepare(t.Context(), directory, spec, options)
	require.NoError(t, err)
	return harness.Open(t, nil, directory)
}

// getScratchPath returns a path beside the deployment's directory.
func getScratchPath(d *harness.Deployment, name string) string {
	return filepath.Join(filepath.Dir(d.Directory), name)
}

// checkCoverage fails if the record lacks an outcome that the load produces many times.
func checkCoverage(t *testing.T, h history, furtherOutcomes []string) {
	counts, hasReceipt := map[string]int{}, map[*request]bool{}
	for _, each := range h.Calls {
		counts[strings.TrimSpace(string(each.Status)+" "+string(each.Reason))]++
		if each.Status == client.StatusApplied && !each.Request.isReadOnly() {
			counts[each.Request.describeKey()]++
		}
		if each.Request.Credential.isUser() {
			counts["user "+string(each.Status)]++
		}
		if each.Request.hasOperation("purge") {
			counts["purge "+string(each.Status)]++
		}
		if hadReceipt, isRetry := hasReceipt[each.Request]; each.hasReceipt() && isRetry {
			counts[map[bool]string{true: "receipt again", false: "receipt after none"}[hadReceipt]]++
		}
		hasReceipt[each.Request] = hasReceipt[each.Request] || each.hasReceipt()
	}
	for _, each := range h.Queries {
		counts[cmp.Or(each.Failure, "answered")+" "+each.Kind]++
		if each.IsReversed && len(each.Items) > 1 {
			counts["reversed records"]++
		}
		if slices.ContainsFunc(each.Items, hasPurgedWrite) {
			counts["purged in "+each.Kind]++
		}
	}
	t.Logf("outcomes: %v", counts)
	for _, outcome := range append([]string{
		"applied", "not_sent", "unknown no_reply", "unknown unauthorized", "receipt again", "receipt after none",
		"refused condition_failed", "refused out_of_bounds", "refused insufficient_balance", "refused not_an_integer",
		"refused source_absent", "refused idempotency_key_reused", "refused key_protected", "refused contract_refused",
		"generated key", "tagged key", "untagged key",
		"answered get", "answered scan", "answered history", "answered feed", "answered outcome",
		"answered mirror", "user applied", "reversed records",
	}, furtherOutcomes...) {
		if counts[outcome] == 0 {
			t.Errorf("no call had the outcome %q", outcome)
		}
	}
}

func (r *request) describeKey() string {
	switch {
	case r.HasGeneratedKey:
		return "generated key"
	case strings.Contains(r.IdempotencyKey, "{"):
		return "tagged key"
	default:
		return "untagged key"
	}
}

// saveHistoryOnFailure has a failed test write the record into the deployment's directory, which -keep retains.
func (in *injector) saveHistoryOnFailure() {
	in.t.Cleanup(func() {
		if in.t.Failed() {
			in.load.stopWorkers()
			require.NoError(in.t, os.WriteFile(filepath.Join(in.Directory, "history.json"), require.Value(json.Marshal(in.load.history)), 0o600))
		}
	})
}
