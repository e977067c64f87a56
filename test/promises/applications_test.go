package promises

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/client/attachment"
	"pinegate.example/cordon/client/bulk"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

const (
	// applicationName is that of the clients, the contract and the prefix of the keys, which the main model does not know.
	applicationName       = "applications"
	applicationCollection = "all"
	fileKey               = applicationName + "/file"
	loadedPrefix          = applicationName + "/row/"
	queueItemPrefix       = applicationName + "/item/"
	// loadedRowCount takes two transactions on each shard.
	loadedRowCount = 600
	// A file has up to maxFileBytes, which is three chunks.
	maxFileBytes = 600 << 10

	queuePause, filePause, loadPause = 300 * time.Millisecond, 3 * time.Second, 5 * time.Second
)

// queueSource discovers no spare key, so concurrent calls miss. Its items lie on every shard.
const queueSource = `
def push_keys(value): return [write("applications/tail"), write_under("applications/item/")]
def push(ctx, value):
    tail = ctx.get_json("applications/tail") or 0
    ctx.put_json("applications/item/%d" % tail, value)
    ctx.put_json("applications/tail", tail + 1)
    return tail
def pop_keys(unused): return [write("applications/head"), write_under("applications/item/")]
def pop_discover(records, unused): return [write("applications/item/%d" % (records.get_json("applications/head") or 0))]
def pop(ctx, unused):
    head = ctx.get_json("applications/head") or 0
    value = ctx.get_json("applications/item/%d" % head)
    if value == None:
        return -1
    ctx.delete("applications/item/%d" % head)
    ctx.put_json("applications/head", head + 1)
    return value
`

// applications runs calls with discovered keys, evaluations, files and loads. Each write is repeated with its idempotency key until it succeeds.
type applications struct {
	clock func() time.Duration
	// finalContext outlasts the workers' contexts, so that they resolve their last writes.
	finalContext context.Context
	mutex        sync.Mutex
	record       applicationRecord
}

// startApplications starts workers at the first two of members. The result stops them, reads through finalMembers, and checks the record.
func startApplications(t *testing.T, d *harness.Deployment, members []string, seed uint64) func(finalMembers []string) []violation {
	openClient := func(company, name string) *client.Client {
		return harness.OpenClient(t, issueProfile(t, d, &credential{Name: name, Company: company}))
	}
	for _, member := range members {
		approver := harness.OpenClient(t, d.GetClientProfilePath(member, 0))
		require.Value(approver.ApproveContract(t.Context(), applicationCollection, client.Contract{Name: applicationName, Source: []byte(queueSource)}))
		approver.Close()
	}
	finalContext, abandon := context.WithCancel(t.Context())
	running, stop := context.WithCancel(finalContext)
	startTime := time.Now()
	a := &applications{clock: func() time.Duration { return time.Since(startTime) }, finalContext: finalContext}
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workerCount := 0
	startWorker := func(c *client.Client, pause time.Duration, runStep func(c *client.Client, random *rand.Rand, serial int)) {
		workerCount++
		random, firstSerial := rand.New(rand.NewPCG(seed, uint64(3000+workerCount))), workerCount*1_000_000
		workers.Go(func() {
			for serial := firstSerial; running.Err() == nil; serial++ {
				runStep(c, random, serial)
				sleepUntilCanceled(running, time.Duration(random.Int64N(int64(2*pause))))
			}
		})
	}
	first, second := openClient(members[0], applicationName), openClient(members[1], applicationName)
	for _, c := range []*client.Client{first, second} {
		startWorker(c, queuePause, a.callQueue)
	}
	startWorker(second, queuePause, a.evaluatePop)
	startWorker(first, filePause, a.changeFile)
	startWorker(second, filePause/2, func(c *client.Client, _ *rand.Rand, _ int) { _ = a.readFile(c, callTimeout) })
	startWorker(second, loadPause, a.loadRows)
	startWorker(first, loadPause/2, func(c *client.Client, _ *rand.Rand, _ int) { _ = a.scanRecords(c, callTimeout) })

	return func(finalMembers []string) []violation {
		defer abandon()
		stop()
		timer := time.AfterFunc(finalTimeout, abandon)
		if workers.Wait(); !timer.Stop() {
			return append(a.record.violations, violation{promiseResolved, "the applications have not ended"})
		}
		for _, member := range finalMembers {
			c := openClient(member, applicationName+"-final")
			require.NoError(t, errors.Join(a.readFile(c, finalTimeout), a.scanRecords(c, finalTimeout)))
		}
		r := &a.record
		t.Logf("applications: %d queue calls, %d evaluations, %d file changes, %d file reads, %d loads, %d scans",
			len(r.calls), len(r.evaluations), len(r.fileChanges), len(r.fileReads), len(r.loads), len(r.scans))
		if min(len(r.calls), len(r.evaluations), len(r.fileChanges), len(r.loads)) == 0 {
			t.Error("an application has no record")
		}
		return r.findViolations()
	}
}

func (a *applications) updateRecord(update func(*applicationRecord)) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	update(&a.record)
}

func (a *applications) addViolation(promise, format string, arguments ...any) {
	a.updateRecord(func(r *applicationRecord) { r.addViolation(promise, format, arguments...) })
}

// repeatWrite calls write until it succeeds, at first with timeouts that interrupt it, and in a third of the cases once more.
// write returns its position, which a repetition must not change.
func (a *applications) repeatWrite(random *rand.Rand, name string, write func(context.Context) (uint64, error)) (result completedWrite, isComplete bool) {
	result.start = a.clock()
	for attempt, remainingCount := 0, 1+random.IntN(3)/2; remainingCount > 0; attempt++ {
		timeout := finalTimeout
		if attempt < 2 {
			timeout = drawElement(random, time.Duration(random.Int64N(int64(5*maxShortTimeout))), callTimeout)
		}
		ctx, cancel := context.WithTimeout(a.finalContext, timeout)
		position, err := write(ctx)
		cancel()
		_, isRefused := errors.AsType[*client.RefusedError](err)
		switch {
		case isRefused || errors.Is(err, client.ErrInvalid) || err != nil && a.finalContext.Err() != nil:
			a.addViolation(promiseResolved, "%s has ended with %v", name, err)
			return result, isComplete
		case err != nil && isComplete:
			return result, true
		case err != nil:
			sleepUntilCanceled(a.finalContext, maxShortTimeout)
			continue
		case !isComplete:
			result.position, result.end, isComplete = position, a.clock(), true
		case position != result.position:
			a.addViolation(promiseAtMostOnce, "%s has the positions %d and %d", name, result.position, position)
		}
		remainingCount--
	}
	return result, true
}

func (a *applications) callQueue(c *client.Client, random *rand.Rand, serial int) {
	call := queueCall{function: drawElement(random, "push", "push", "pop", "pop", "pop"), value: serial}
	transaction := client.Transaction{
		Collection: applicationCollection, IdempotencyKey: fmt.Sprint("queue-", serial), Operations: []client.Operation{client.Call(applicationName, call.function, serial)},
	}
	var isComplete bool
	call.completedWrite, isComplete = a.repeatWrite(random, transaction.IdempotencyKey, func(ctx context.Context) (uint64, error) {
		receipt, err := c.Submit(ctx, transaction)
		if err != nil {
			return 0, err
		}
		if receipt.Status != client.StatusApplied {
			return 0, &client.RefusedError{Receipt: receipt}
		}
		call.results = append(call.results, string(receipt.Values[0].Data))
		return receipt.ID.Position, nil
	})
	if isComplete {
		a.updateRecord(func(r *applicationRecord) { r.calls = append(r.calls, call) })
	}
}

// evaluatePop evaluates the latest state, that of the company's copy, or that of a recent call.
func (a *applications) evaluatePop(c *client.Client, random *rand.Rand, _ int) {
	ctx, cancel := context.WithTimeout(a.finalContext, callTimeout)
	defer cancel()
	selection := client.EvaluationQuery{Collection: applicationCollection, Via: drawElement(random, "", c.GetCompany())}
	a.updateRecord(func(r *applicationRecord) {
		if recent := r.calls[max(0, len(r.calls)-10):]; len(recent) > 0 && random.IntN(3) == 0 {
			selection.At = new(drawElement(random, recent...).position)
		}
	})
	start := a.clock()
	if result, err := c.Evaluate(ctx, selection, client.Call(applicationName, "pop", 0)); err == nil {
		if selection.At != nil && result.Position != *selection.At || result.Reason != "" {
			a.addViolation(promiseEvaluation, "the evaluation of %+v is %+v", selection, result)
		}
		read := completedRead{start, result.Position, selection.At == nil && selection.Via == ""}
		a.updateRecord(func(r *applicationRecord) {
			r.evaluations = append(r.evaluations, popEvaluation{read, string(result.Value)})
		})
	} else if classifyFailure(err) != failureUnavailable && classifyFailure(err) != failurePruned {
		a.addViolation(promiseQueryFailure, "the evaluation of %+v has failed: %v", selection, err)
	}
}

func (a *applications) changeFile(c *client.Client, random *rand.Rand, serial int) {
	options := attachment.Options{Collection: applicationCollection, Key: fileKey, IdempotencyKey: fmt.Sprint("file-", serial)}
	var change fileChange
	if random.IntN(5) > 0 {
		pattern := fmt.Appendf(nil, "%d,", serial)
		change.content = bytes.Repeat(pattern, 1+drawElement(random, 0, random.IntN(maxFileBytes))/len(pattern))
	}
	var isComplete bool
	change.completedWrite, isComplete = a.repeatWrite(random, options.IdempotencyKey, func(ctx context.Context) (uint64, error) {
		if change.content == nil {
			return attachment.Delete(ctx, c, options)
		}
		info, err := attachment.Put(ctx, c, options, bytes.NewReader(change.content))
		if err != nil {
			return 0, err
		}
		return info.Position, nil
	})
	if isComplete {
		a.updateRecord(func(r *applicationRecord) { r.fileChanges = append(r.fileChanges, change) })
	}
}

func (a *applications) readFile(c *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(a.finalContext, timeout)
	defer cancel()
	start := a.clock()
	position, err := c.GetPosition(ctx, applicationCollection)
	if err != nil {
		return err
	}
	var content bytes.Buffer
	file, err := attachment.Open(ctx, c, client.Query{Collection: applicationCollection, At: &position}, fileKey)
	if err == nil {
		err = file.WriteContent(ctx, &content)
	}
	switch {
	case err == nil || errors.Is(err, attachment.ErrNotFound):
		a.updateRecord(func(r *applicationRecord) {
			r.fileReads = append(r.fileReads, fileRead{completedRead{start, position, true}, content.Bytes()})
		})
		return nil
	case errors.Is(err, attachment.ErrDamaged):
		a.addViolation(promiseWholeFile, "at position %d: %v", position, err)
	}
	return err
}

// loadRows gives every row the value serial. It may then repeat the previous load, which must overwrite nothing.
func (a *applications) loadRows(c *client.Client, random *rand.Rand, serial int) {
	runLoad := func(ctx context.Context, serial int) (uint64, error) {
		spool := require.Value(bulk.NewSpool())
		defer spool.Close()
		for index := range loadedRowCount {
			if err := spool.AddRecord(fmt.Append(nil, loadedPrefix, index), []byte(strconv.Itoa(serial))); err != nil {
				return 0, err
			}
		}
		result, err := spool.Load(ctx, c, bulk.Options{Collection: applicationCollection, IdempotencyKey: fmt.Sprint("load-", serial)})
		return result.Position, err
	}
	write, isComplete := a.repeatWrite(random, fmt.Sprint("load ", serial), func(ctx context.Context) (uint64, error) { return runLoad(ctx, serial) })
	var hasPrevious bool
	a.updateRecord(func(r *applicationRecord) {
		if hasPrevious = slices.ContainsFunc(r.loads, func(each rowLoad) bool { return each.value == serial-1 }); isComplete {
			r.loads = append(r.loads, rowLoad{write, serial})
		}
	})
	if hasPrevious && random.IntN(2) == 0 {
		ctx, cancel := context.WithTimeout(a.finalContext, callTimeout)
		defer cancel()
		_, _ = runLoad(ctx, serial-1) // The scans show whether it has written.
	}
}

// scanRecords reads the queue's items and the loaded rows at one position.
func (a *applications) scanRecords(c *client.Client, timeout time.Duration) error {
	ctx, cancel := context.WithTimeout(a.finalContext, timeout)
	defer cancel()
	start := a.clock()
	position, err := c.GetPosition(ctx, applicationCollection)
	if err != nil {
		return err
	}
	scan := recordScan{completedRead: completedRead{start, position, true}, items: map[string]string{}, rows: map[string]string{}}
	for prefix, records := range map[string]map[string]string{queueItemPrefix: scan.items, loadedPrefix: scan.rows} {
		for each, err := range c.Scan(ctx, client.Query{Collection: applicationCollection, At: &position}, prefix) {
			if err != nil {
				return err
			}
			records[each.Key] = string(each.Data)
		}
	}
	a.updateRecord(func(r *applicationRecord) { r.scans = append(r.scans, scan) })
	return nil
}
