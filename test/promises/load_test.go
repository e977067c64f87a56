package promises

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/test/gateway"
	"pinegate.example/cordon/test/harness"
)

const (
	// unscopedCount is the number of unscoped credentials per company. Each has one worker per collection.
	unscopedCount = 3
	// bulkWriteCount transactions on longRowKeys fill enough memtables for several index merges.
	bulkWriteCount = 100
)

// bulkFlow has the worker that makes the bulk writes.
var bulkFlow = flow{company: "a", collection: "a+b"}

// listCredentials returns a company's credentials, in the order of their profiles.
func listCredentials(l layout, company string) (credentials []*credential) {
	for index := range unscopedCount {
		credentials = append(credentials, &credential{Name: fmt.Sprint(company, "/", index), Company: company})
	}
	dependencies := l.listDependencies(company)
	return append(credentials,
		&credential{Name: "read-only", Company: company, IsReadOnly: true},
		&credential{Name: "expired", Company: company, IsExpired: true},
		&credential{Name: "prefixed", Company: company, Prefixes: map[string]bool{"counter/": true, "stock/": true, "item/": false, "item/1": true}},
		&credential{Name: "scoped", Company: company, Collection: company, ReadableDependencies: dependencies[:min(len(dependencies), 1)]})
}

// load is the workers of all flows.
type load struct {
	recorder
	layout    layout
	sessions  []*session
	workers   []*worker
	followers []*follower
	// revocable holds, by company, a read-only credential for the round "revoke-client".
	revocable map[string]*credential
	tasks     []task
}

func newLoad(l layout) *load {
	return &load{
		recorder: recorder{startTime: time.Now(), receiptFiles: map[receiptSource][]receiptFile{}},
		layout:   l, revocable: map[string]*credential{},
	}
}

func (ld *load) addSession(s *session) *session {
	s.index, ld.sessions = len(ld.sessions), append(ld.sessions, s)
	return s
}

func (ld *load) openSession(t *testing.T, c *credential, profilePath string) *session {
	openClient := func() *client.Client { return harness.OpenClient(t, profilePath) }
	return ld.addSession(&session{Client: openClient(), credential: c, profilePath: profilePath, openClient: openClient})
}

// issueSession issues a profile with the name and the roles of c, and opens it.
func (ld *load) issueSession(t *testing.T, d *harness.Deployment, c *credential, flags ...string) *session {
	return ld.openSession(t, c, issueProfile(t, d, c, flags...))
}

func issueProfile(t *testing.T, d *harness.Deployment, c *credential, flags ...string) (path string) {
	path = getScratchPath(d, c.Company+"-"+c.Name+".json")
	for _, role := range c.Roles {
		flags = append(flags, "--role", role)
	}
	harness.RunCommand(t, append([]string{"client", "issue", "--dir", d.GetCompanyDirectory(c.Company), "--name", c.Name, "--output", path}, flags...)...)
	return path
}

func (ld *load) startGateway(t *testing.T, c *credential, profilePath string) *session {
	process := gateway.StartProcess(t, copyProfileFromImage(t, profilePath), filepath.Join(t.TempDir(), "token"), "--timeout", finalTimeout.String())
	return ld.addSession(&session{gateway: process, credential: c})
}

// addCompany opens a company's clients and its gateway, and adds their workers.
func (ld *load) addCompany(t *testing.T, d *harness.Deployment, company string, seed uint64) {
	credentials, revocablePath := listCredentials(ld.layout, company), getScratchPath(d, company+"-revocable.json")
	ld.revocable[company] = &credential{Name: "revocable", Company: company, IsReadOnly: true}
	harness.RunCommand(t, "client", "issue", "--dir", d.GetCompanyDirectory(company), "--name", "revocable", "--read-only", "--output", revocablePath)
	restricted := []*session{ld.openSession(t, ld.revocable[company], revocablePath)}
	for index := unscopedCount; index < len(credentials); index++ {
		restricted = append(restricted, ld.openSession(t, credentials[index], d.GetClientProfilePath(company, index)))
	}
	users, purger := ld.openUsers(t, d, company), ld.issueSession(t, d, &credential{Name: "officer", Company: company, Roles: []string{purgerRole}})
	for index, c := range credentials[:unscopedCount] {
		path := d.GetClientProfilePath(company, index)
		secondaryPath := path
		if index == unscopedCount-1 {
			// A reissued profile has another key, and must find the outcomes of its name.
			secondaryPath = getScratchPath(d, company+"-reissued.json")
			harness.RunCommand(t, "client", "issue", "--dir", d.GetCompanyDirectory(company), "--name", c.Name, "--output", secondaryPath)
		}
		primary, secondary := ld.openSession(t, c, path), ld.openSession(t, c, secondaryPath)
		third := secondary
		if index == 0 {
			third = ld.startGateway(t, c, path)
		}
		for _, collection := range slices.Sorted(maps.Keys(ld.layout.Members)) {
			if slices.Contains(ld.layout.Members[collection], company) {
				w := ld.addWorker(flow{company, collection}, seed)
				w.primary, w.secondary, w.gateway, w.restricted = primary, secondary, third, restricted
				w.users, w.purger = users, purger
				if w.flow == bulkFlow && index == 1 {
					w.rowKeys = longRowKeys
					w.bulkWriteCount = bulkWriteCount
				}
			}
		}
	}
}

// listFirstWorkers returns the first worker of each member of collection. It has a gateway, and may approve contracts.
func (ld *load) listFirstWorkers(collection string) []*worker {
	return slices.DeleteFunc(slices.Clone(ld.workers), func(w *worker) bool { return w.flow.collection != collection || w.gateway.gateway == nil })
}

// startLoad starts the workers of all companies, and the upgrades and the feeds of each collection.
func startLoad(t *testing.T, d *harness.Deployment, l layout, seed uint64) *load {
	ld := newLoad(l)
	for _, company := range d.Spec.Companies {
		ld.addCompany(t, d, company, seed)
	}
	ld.startWorkersAndFollowers(t, seed)
	for collection := range l.Members {
		ld.startUpgrades(t, collection)
	}
	return ld
}

func (ld *load) startWorkersAndFollowers(t *testing.T, seed uint64) {
	for _, w := range ld.workers {
		ld.startTask(t, w.runSteps)
	}
	for index, collection := range slices.Sorted(maps.Keys(ld.layout.Members)) {
		f := &follower{Rand: rand.New(rand.NewPCG(seed, uint64(1000+index))), recorder: &ld.recorder, members: ld.listFirstWorkers(collection)}
		ld.followers = append(ld.followers, f)
		ld.startTask(t, f.followFeed)
	}
}

func (ld *load) startUpgrades(t *testing.T, collection string) {
	members := ld.listFirstWorkers(collection)
	ld.startTask(t, func(ctx context.Context) {
		ld.upgradeContract(ctx, members, max(upgradePauseFactor*members[0].maxPause, *minDuration/maxGeneration))
	})
}

// task is a goroutine of the load.
type task struct {
	cancel context.CancelFunc
	ended  chan struct{}
}

func (each task) stopAndWait() {
	each.cancel()
	<-each.ended
}

func (ld *load) startTask(t *testing.T, run func(context.Context)) task {
	ctx, cancel := context.WithCancel(t.Context())
	started := task{cancel, make(chan struct{})}
	go func() {
		defer close(started.ended)
		run(ctx)
	}()
	ld.tasks = append(ld.tasks, started)
	t.Cleanup(started.stopAndWait)
	return started
}

func (ld *load) stopWorkers() {
	for _, each := range ld.tasks {
		each.cancel()
	}
	for _, each := range ld.tasks {
		<-each.ended
	}
}

func sleepUntilCanceled(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

func (ld *load) addWorker(f flow, seed uint64) *worker {
	w := &worker{
		generator: generator{
			Rand: rand.New(rand.NewPCG(seed, uint64(1+len(ld.workers)))), sources: append(ld.layout.listDependencies(f.collection), "", ""),
			rowKeys: rowKeys,
		},
		recorder: &ld.recorder, name: fmt.Sprint("worker", len(ld.workers)), flow: f,
		maxPause: 80 * time.Millisecond, feedPause: 80 * time.Millisecond,
	}
	if runtime.NumCPU() < 4 {
		// A saturated machine takes several times as long to restart nodes.
		w.maxPause, w.feedPause = 1500*time.Millisecond, 12*time.Second
	}
	if f.collection != f.company {
		w.foreignCollection = f.company
	}
	ld.workers = append(ld.workers, w)
	return w
}

// finishLoad resolves every unknown outcome, and then reads every key through every member, and each feed to its end.
func (ld *load) finishLoad(t *testing.T) {
	ld.stopWorkers()
	var group sync.WaitGroup
	for _, w := range ld.workers {
		group.Go(w.resolveAll)
	}
	group.Wait()
	for _, w := range ld.workers {
		group.Go(func() {
			if !w.readAllKeys() {
				t.Errorf("a final read of flow %+v has no receipt after %s", w.flow, finalTimeout)
			}
		})
	}
	for _, f := range ld.followers {
		group.Go(func() {
			if last := f.finishFeed(); last.Failure != "" {
				t.Errorf("the final query failed: %s", last)
			}
		})
	}
	group.Wait()
}

func (ld *load) countInvalidReceipts() (count uint64) {
	for _, s := range ld.sessions {
		if s.Client != nil {
			count += s.CountInvalidReceipts()
		}
	}
	return count
}
