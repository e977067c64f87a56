package contracts

import (
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"pinegate.example/cordon/client"
	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
	"pinegate.example/cordon/test/harness"
)

const firstLot = 100_000

// buildAllocator returns a contract that gives each order the next lot. Its home shard changes with each version, and
// it discovers so few keys that concurrent calls miss.
func buildAllocator(version int) string {
	return fmt.Sprintf(`
def allocate_keys(order): return [write(%q), write("head"), write_under("lot/")]
def allocate_discover(records, order):
    head = records.get_json("head") or %[2]d
    return [write("lot/%%d" %% index) for index in range(head, head + 2)]
def allocate(ctx, order):
    index = ctx.get_json("head") or %[2]d
    ctx.put("lot/%%d" %% index, order)
    ctx.put_json("head", index + 1)
    return index
`, findShardKey("home", version%shardCount), firstLot)
}

func newAllocation(order string) client.Transaction {
	return client.Transaction{Collection: shared, IdempotencyKey: order, Operations: []client.Operation{client.Call("stock", "allocate", order)}}
}

// sendModified sends one allocation of client a/0 under version, with the given lots as its discovered keys and a false claim of its key.
func (c consortium) sendModified(t *testing.T, order string, version int, lots ...int) *wire.Result {
	call := &wire.Call{
		Contract: "stock", Version: uint64(version), Function: "allocate", Arguments: fmt.Appendf(nil, "%q", order),
		Keys: [][]byte{[]byte(findShardKey("home", version%shardCount)), []byte("head"), []byte("lot/")}, Written: []bool{true, true, false},
	}
	var keys []contract.DiscoveredKey
	for _, lot := range lots {
		keys = append(keys, contract.DiscoveredKey{Name: fmt.Sprint("lot/", lot), IsWritten: true})
	}
	body := &wire.Transaction{IdempotencyKey: []byte(order), Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: call}}}}
	transaction := require.Value(require.Value(contract.Parse(wire.Encode(body))).AddDiscoveredKeys(keys))
	profile := require.Value(config.LoadClientProfile(c.GetClientProfilePath("a", 0)))
	directory := require.Value(ledger.NewDirectory(profile.Directory, crypto.NewSuite()))
	collection := directory.Collections[slices.IndexFunc(directory.Collections, func(each *ledger.Collection) bool { return each.Name == shared })]
	draft := &submission.Draft{
		Cluster: ledger.ClusterID{Company: ledger.CompanyID(profile.Company)}, IsKeyClaimed: true,
		Now: time.Now(), Expiry: time.Now().Add(time.Minute), Transactions: []*contract.Transaction{transaction},
	}
	draft.Cluster.Shard, draft.IsCrossShard = transaction.Locate(shardCount)
	identity := require.Value(submission.NewIdentity(directory.Suite, profile.SigningSeed, profile.Credentials))
	sealed := require.Value(identity.Seal(require.Value(submission.NewSession(rand.Reader, directory, collection)), draft))
	ctx := newContext(t)
	connection := require.Value(transport.DialOrderer(ctx, profile, directory, draft.Cluster.Orderer(0)))
	context.AfterFunc(ctx, func() { _ = connection.Close() })
	require.NoError(t, connection.Send(&wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}))
	for {
		if answers := submission.ListAnswers(require.Value(connection.Receive())); len(answers) > 0 {
			return &require.Value(sealed.VerifyReceipts(directory, answers[0].Receipts))[0].Result
		}
	}
}

// allocationLoad submits each order through two clients of one name at once, which discover different keys.
type allocationLoad struct {
	workers   sync.WaitGroup
	isStopped atomic.Bool
	mutex     sync.Mutex
	// orderByKey holds the order of each lot, by the receipts.
	orderByKey map[string]string
}

func (l *allocationLoad) runWorker(t *testing.T, name string, clients [2]*client.Client) {
	for sequence := 0; !l.isStopped.Load() && !t.Failed(); sequence++ {
		order := fmt.Sprint(name, "-", sequence)
		var results [2]string
		var attempts sync.WaitGroup
		for index, each := range clients {
			attempts.Go(func() {
				receipt, err := submitUntilFinal(t.Context(), each, newAllocation(order), time.Duration(1+index*(1+sequence%4)*50)*time.Millisecond)
				if results[index] = fmt.Sprint(err); err == nil {
					results[index] = describeReceipt(receipt)
				}
			})
		}
		attempts.Wait()
		lot, isApplied := strings.CutPrefix(results[0], "applied ")
		if (!isApplied || results[0] != results[1]) && t.Context().Err() == nil {
			t.Errorf("order %s has the results %q", order, results)
		}
		l.mutex.Lock()
		l.orderByKey["lot/"+lot] += order
		l.mutex.Unlock()
	}
}

func (l *allocationLoad) countOrders() int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return len(l.orderByKey)
}

func (l *allocationLoad) waitForOrders(t *testing.T) {
	expectedCount := l.countOrders() + 12
	harness.WaitUntil(t, func() error {
		if count := l.countOrders(); count < expectedCount && !t.Failed() {
			return fmt.Errorf("%d orders, expected %d", count, expectedCount)
		}
		return nil
	})
}

func TestDiscoveredKeysUnderFaults(t *testing.T) {
	c := consortium{harness.Start(t, harness.NewWorkload(harness.Topology{
		Companies: []string{"a", "b"}, ShardCount: shardCount, SharedCollections: [][]string{{"a", "b"}},
	}))}
	t.Run("pallet", c.testPalletFindsItsUnits)
	t.Run("dependency", c.testDiscoveryInDependency)
	a, b, version := c.openClient(t, "a", 0), c.openClient(t, "b", 0), 0
	upgrade := func() {
		version++
		approveContract(t, a, shared, "stock", buildAllocator(version))
		approveContract(t, b, shared, "stock", buildAllocator(version))
	}
	upgrade()
	requireEqual(t, c.sendModified(t, "modified", version, firstLot+1).Reason, wire.Reason_REASON_KEYS_NOT_DISCOVERED)
	// Each repetition lists the keys with which the call would execute again.
	for lot := firstLot; lot < firstLot+4; lot++ {
		requireEqual(t, string(c.sendModified(t, "modified", version, lot, lot+1).GetValues()[0].Data), fmt.Sprint(firstLot))
	}
	upgrade()
	if result := c.sendModified(t, "modified", version, firstLot+1); result.Verdict == wire.Verdict_VERDICT_APPLIED {
		t.Fatalf("the next version has executed the call again: %v", result)
	}

	load := &allocationLoad{orderByKey: map[string]string{fmt.Sprint("lot/", firstLot): "modified"}}
	t.Cleanup(load.workers.Wait)
	defer load.isStopped.Store(true)
	for index, company := range []string{"a", "a", "b", "b"} {
		clients := [2]*client.Client{c.openClient(t, company, index), c.openClient(t, company, index)}
		load.workers.Go(func() { load.runWorker(t, fmt.Sprint(company, index), clients) })
	}
	load.waitForOrders(t)
	victims := c.FindClusterLeaders()
	for _, cluster := range c.ListClusters() {
		victims = append(victims, c.GetNode(cluster.Executor(0)))
	}
	c.KillNodes(victims...)
	upgrade()
	load.waitForOrders(t)
	c.StartNodes(victims...)
	upgrade()
	load.waitForOrders(t)
	load.isStopped.Store(true)
	load.workers.Wait()

	requireEqual(t, describeReceipt(submitOperations(t, a, shared, "modified", client.Call("stock", "allocate", "modified"))), fmt.Sprint("applied ", firstLot))
	for _, reader := range []*client.Client{a, b} {
		lotCount := 0
		for record, err := range reader.Scan(newContext(t), client.Query{Collection: shared}, "lot/") {
			require.NoError(t, err)
			requireEqual(t, string(record.Data), load.orderByKey[record.Key])
			lotCount++
		}
		requireEqual(t, lotCount, load.countOrders())
	}
}

func (c consortium) testPalletFindsItsUnits(t *testing.T) {
	owner := c.openClient(t, "b", 0)
	approveContract(t, owner, "b", "pallets", string(require.Value(os.ReadFile(harness.GetRepositoryPath(t, "examples/contracts/pallets.star")))))
	units := make([]string, 2000)
	for index := range units {
		units[index] = fmt.Sprint(index)
	}
	requireEqual(t, describeReceipt(submitOperations(t, owner, "b", "", client.Call("pallets", "pack", map[string]any{"pallet": "1", "units": units}))), "applied null")
	const shipment = `{"pallet": "1", "to": "hospital"}`
	arguments := []string{"contract", "call", "b", "pallets", "ship", shipment, "--dir", c.Directory, "--as", "b", "--timeout", harness.Timeout.String()}
	if output := harness.RunCommand(t, append(arguments, "--dry-run", "--json")...); strings.Count(output, `"value":"hospital"`) != len(units) {
		t.Errorf("the dry run printed %.300s, expected %d writes", output, len(units))
	}
	for range 2 {
		requireEqual(t, harness.RunCommand(t, append(arguments, "--idempotency-key", "shipment")...), "2000\n")
	}

	// A retry that may not read the prefix must not get the stored result, although it lists no key under it.
	server := harness.OpenClient(t, c.issueProfile(t, "shipper", "--serve-users"))
	ship := client.Call("pallets", "ship", map[string]string{"pallet": "1", "to": "b"})
	permitted := require.Value(server.WithUser(client.User{Name: "ana", Write: []string{"b:pallet/", "b:unit/"}}))
	requireEqual(t, submitOperations(t, permitted, "b", "return", ship).Reason, client.ReasonContractRefused)
	requireUnauthorized(t, require.Value(server.WithUser(client.User{Name: "ana", Write: []string{"b:pallet/"}})), "return", ship)
}

const pricingSource = `
def price_keys(order): return [read("order/" + order), write("total/" + order), read_under("price/", "a+b")]
def price_discover(records, order):
    keys = ["price/" + product for product in records.get_json("order/" + order)]
    return [read(key, "a+b") for key, value in zip(keys, records.get_many(keys, "a+b")) if value != None]
def price(ctx, order):
    total = sum([ctx.get_json("price/" + product, "a+b") or 0 for product in ctx.get_json("order/" + order)])
    ctx.put_json("total/" + order, total)
    return total
`

// The discovery function omits the absent price, which the client then finds by running the call.
func (c consortium) testDiscoveryInDependency(t *testing.T) {
	owner, price := c.openClient(t, "b", 0), client.Call("pricing", "price", "1")
	approveContract(t, owner, "b", "pricing", pricingSource)
	priced := submitOperations(t, owner, shared, "", client.Put("price/x", []byte("5")), client.Put("price/y", []byte("7")))
	submitOperations(t, owner, "b", "", client.Put("order/1", []byte(`["x","y","absent"]`)), client.Put("price/x", []byte("100")))
	requireEqual(t, describeEvaluation(owner.Evaluate(newContext(t), client.EvaluationQuery{Collection: "b"}, price)), "v1 12 total/1=12/true")
	pricer := harness.OpenClient(t, c.issueProfile(t, "pricer"))
	require.NoError(t, pricer.ObservePosition(shared, priced.ID.Position))
	receipt := submitOperations(t, pricer, "b", "priced", price)
	requireEqual(t, fmt.Sprint(describeReceipt(receipt), " after misses: ", receipt.MissCount), "applied 12 after misses: 1")
	requireUnauthorized(t, harness.OpenClient(t, c.issueProfile(t, "pricer", "--scope", "b")), "priced", price)
}
