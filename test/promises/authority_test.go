package promises

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/test/harness"
)

// The rotation has a load of its own, because its retirement ends the profiles that the other rounds keep open.
func TestPromisesHoldAcrossAuthorityRotation(t *testing.T) {
	companies := []string{"a", "b"}
	l := layout{ShardCount: 2, Members: map[string][]string{"a": {"a"}, "b": {"b"}, "a+b": companies}}
	d := prepareDeployment(t, filepath.Join(harness.ReserveMachine(t), "deployment"), l, companies)
	in, ld := newInjector(t, d), newLoad(l)
	in.load = ld
	d.StartNodes(d.Nodes...)
	for _, company := range companies {
		ld.addCompany(t, d, company, *seed)
	}
	in.reissueProfileFiles("a") // The directory of a development deployment thereby records them.
	ld.startWorkersAndFollowers(t, *seed)
	in.saveHistoryOnFailure()
	in.startMirror("a+b", "b")
	approveContracts := func(generation int64) {
		for _, collection := range []string{"a", "b", "a+b"} {
			ld.submitApprovals(ld.listFirstWorkers(collection), generation)
		}
	}
	approveContracts(1)
	in.rotateAuthority("a", "b")
	approveContracts(2)
	in.runRound("byzantine")

	in.replaceClients("a")
	approveContracts(3)
	in.runAs("a", "company retire-authority")
	in.updateNodes("a", t.TempDir())
	in.waitForChanges("a")
	in.updateNodes("a", t.TempDir())
	// The cluster's later receipts need the new authority key.
	in.replaceExecutor(d.FindNode("a-s0-executor0").ID.Cluster(), t.TempDir())
	in.waitForProgress("")
	if output := harness.RunCommand(t, "company", "status", "--dir", d.GetCompanyDirectory("a")); strings.Contains(output, "rotation") {
		t.Errorf("the rotation is unfinished: %s", output)
	}
	in.waitForReversedScan()
	ld.finishLoad(t)
	in.finishMirror()
	d.WaitForConvergence()
	// The first saved receipts are from before the rotation.
	exportReceiptKeys(t, d)
	in.checkRecord(ld.auditLogs(t, d, l.Members))
}

// waitForReversedScan waits for the rarest outcome that checkCoverage requires, which a short run on few cores can lack.
func (in *injector) waitForReversedScan() {
	harness.WaitUntil(in.t, func() error {
		in.load.mutex.Lock()
		defer in.load.mutex.Unlock()
		if !slices.ContainsFunc(in.load.Queries, func(q *query) bool { return q.IsReversed && len(q.Items) > 1 }) {
			return errors.New("no reversed query has returned several records")
		}
		return nil
	})
}

// rotateAuthority returns once the directory of company knows that every log has adopted its new key.
func (in *injector) rotateAuthority(company, partner string) {
	keyPath, exchange, directory := filepath.Join(in.t.TempDir(), "recovery.key"), in.t.TempDir(), in.GetCompanyDirectory(company)
	harness.RunCommand(in.t, "backup", "create-key", "--secret-key", keyPath, "--public-key", keyPath+".pub")
	in.runAs(company, "company protect --secret-key %s", keyPath)
	in.updateNodes(company, in.t.TempDir())
	output := harness.RunCommand(in.t, "company", "rotate-authority", "--secret-key", keyPath, "--exchange", exchange, "--dir", directory)
	in.updateNodes(company, in.t.TempDir())
	in.runAs(partner, "company add-peer --replace-keys --manifest %s/%s.manifest.json --fingerprint %s", exchange, company, strings.Fields(output)[0])
	in.updateNodes(partner, in.t.TempDir())
	harness.WaitUntil(in.t, func() error {
		states := in.t.TempDir()
		for _, node := range in.ListCompanyNodes(company) {
			if isOrderer(node) {
				harness.RunCommand(in.t, "node", "state", "--config", node.GetConfigPath(), "--output", filepath.Join(states, node.Name+".json"))
			}
		}
		if output := harness.RunCommand(in.t, "company", "confirm", states, "--dir", directory); !strings.Contains(output, "cordon client reissue") {
			return fmt.Errorf("the directory of %s asks for no new profiles: %s", company, output)
		}
		return nil
	})
}

// reissueProfileFiles waits until the gateways of company have loaded their new profiles, and returns its other sessions.
func (in *injector) reissueProfileFiles(company string) (sessions []*session) {
	const reloadText = "reloaded the "
	var paths []string
	reloadCounts := map[*harness.Command]int{}
	for _, s := range in.load.sessions {
		switch {
		case s.credential.Company != company || s.credential.IsExpired:
		case s.gateway != nil:
			reloadCounts[s.gateway.Command] = strings.Count(s.gateway.GetStandardError(), reloadText)
		default:
			sessions, paths = append(sessions, s), append(paths, s.profilePath)
		}
	}
	in.runAs(company, "client reissue %s", strings.Join(slices.Compact(slices.Sorted(slices.Values(paths))), " "))
	for process, earlierCount := range reloadCounts {
		harness.WaitUntil(in.t, func() error {
			if output := process.GetStandardError(); strings.Count(output, reloadText) == earlierCount {
				return fmt.Errorf("a gateway has not reloaded its profile: %s", output)
			}
			return nil
		})
	}
	return sessions
}

// replaceClients pauses the load while the sessions of company get new profiles, since a gateway's reload ends its feeds.
func (in *injector) replaceClients(company string) {
	ld := in.load
	ld.stopWorkers()
	for _, w := range ld.workers {
		w.resolveAll()
	}
	for _, s := range in.reissueProfileFiles(company) {
		s.Client = s.openClient()
		ld.addSession(s) // The new client has observed no position.
	}
	for _, w := range ld.workers {
		w.bulkWriteCount = 0
		ld.startTask(in.t, w.runSteps)
	}
	for _, f := range ld.followers {
		ld.startTask(in.t, f.followFeed)
	}
}
