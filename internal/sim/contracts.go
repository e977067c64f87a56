package sim

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strconv"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

const (
	poolContract = "pool"
	poolPrefix   = "pool/"
	poolKeyCount = 5
	// poolSetName is a sorted set of the amounts that have been moved an odd number of times. It fits in its root.
	poolSetName = poolPrefix + "set"
	// A source has one of revisionCount revisions, so an upgrade may return to earlier code. The revisions from
	// revisionCount on discover the destination, keep a sorted set in a library, and replace the others in a world that starts with discovered keys.
	revisionCount = 4
	// contractBurstCount bounds the contract load of a run. Every upgradePeriod-th burst races with an upgrade.
	contractBurstCount = 9
	upgradePeriod      = 3
)

// buildPoolSource returns a contract that moves an amount between two records. Each
// revision has other keys, and so other shards, and only the even ones protect them.
func buildPoolSource(revision int) []byte {
	destinationKeys, oddPrefixes, setFunction := "write(list_keys(args)[1])", "", "def toggle_member(ctx, amount): return []\n"
	if revision >= revisionCount {
		destinationKeys, oddPrefixes = fmt.Sprintf("write_under(%q)", poolPrefix), strconv.Quote(poolSetName)
		setFunction = fmt.Sprintf(`load("set.star", "toggle_member")
-- set.star --
def toggle_member(ctx, amount):
    amounts = ctx.sorted_set(%q)
    amounts.add(amount) or amounts.remove(amount)
    return list(amounts)
`, poolSetName)
	}
	return fmt.Appendf(nil, `REVISION = %d
PROTECTED_PREFIXES = [%[5]s] if REVISION %% 2 else [%[2]q]
def list_keys(args):
    return [%[2]q + str((index + REVISION) %% %[3]d) for index in args["indexes"]]
def move_keys(args):
    return [write(list_keys(args)[0]), %[4]s, read(args["key"], args["collection"])]
def move(ctx, args):
    source, destination = list_keys(args)
    ctx.put_json(destination, (ctx.get_json(destination) or 0) + args["amount"])
    remaining = (ctx.get_json(source) or 0) - args["amount"]
    if remaining < -10:
        refuse("short")
    ctx.put_json(source, remaining)
    ctx.emit("moved", 6 // args["amount"])
    return [REVISION, remaining, ctx.company, ctx.time_ns, ctx.get_json(args["key"], args["collection"]), toggle_member(ctx, args["amount"])]
%[6]s`, revision, poolPrefix, poolKeyCount, destinationKeys, oddPrefixes, setFunction)
}

func formatPoolKey(index int) string { return fmt.Sprint(poolPrefix, index%poolKeyCount) }

// poolVersion is an installed version. Number is zero if there is none.
type poolVersion struct {
	number   uint64
	revision int
}

// poolCall is the arguments of a call, which reads key in source.
type poolCall struct {
	from, to, amount int
	source           *ledger.Collection
	key              string
}

// contractRecord is a transaction of the contract load. It is an approval of version.revision
// if isApproval, a call under version if call is set, a put if putKey is, and else an inspection.
type contractRecord struct {
	*Transaction
	company    ledger.CompanyID
	isApproval bool
	version    poolVersion
	call       *poolCall
	putKey     string
}

// contractLoad calls and upgrades one contract in one collection. checkContracts replays its records.
type contractLoad struct {
	collection *ledger.Collection
	members    []*Client
	records    []*contractRecord
	deliveries *deliveryLog
	// cachedVersions is aligned with members.
	cachedVersions []poolVersion
	callCount      int
}

// startContracts runs the contract load, in half of the runs, until the returned function is called.
func (w *World) startContracts() (stop func()) {
	if w.Random.IntN(2) == 0 {
		return func() {}
	}
	load := &w.contracts
	load.collection = drawElement(w.Random, w.Collections)
	load.deliveries = newDeliveryLog(w, load.collection)
	load.members = slices.DeleteFunc(slices.Clone(w.Clients), func(c *Client) bool { return !load.collection.HasMember(c.Company) })
	load.cachedVersions = make([]poolVersion, len(load.members))
	burstIndex := 0
	var submitBurst func()
	submitBurst = func() {
		if burstIndex >= contractBurstCount {
			return
		}
		if burstIndex%upgradePeriod == 0 {
			load.startUpgrade(w)
		}
		for range 1 + w.Random.IntN(3) {
			load.submitRandomTransaction(w)
		}
		burstIndex++
		w.Network.Schedule(w.drawDuration(50*time.Millisecond, 2*time.Second), submitBurst)
	}
	w.Network.Schedule(0, submitBurst)
	return func() { burstIndex = contractBurstCount }
}

func (l *contractLoad) submitRecord(c *Client, record *contractRecord, body *wire.Transaction, onReceipt func(*submission.Receipt)) {
	if body.IdempotencyKey == nil {
		body.IdempotencyKey = fmt.Appendf(nil, "contract load %d", len(l.records))
	}
	l.records = append(l.records, record)
	record.company, record.Transaction = c.Company, c.submitKeyedBody(l.collection, body, onReceipt)
}

// startUpgrade has every member approve one revision. Now and then one dissents.
func (l *contractLoad) startUpgrade(w *World) {
	agreed, firstRevision := w.Random.IntN(revisionCount), 0
	if l.collection.Format.GetRules().HasDiscoveredKeys {
		firstRevision = revisionCount
	}
	for _, c := range l.members {
		if c.Index != 0 {
			continue
		}
		revision := agreed
		if w.Random.IntN(4*len(l.members)) == 0 {
			revision = w.Random.IntN(revisionCount)
		}
		revision += firstRevision
		body := &wire.Transaction{Approval: &wire.Approval{Contract: poolContract, Source: buildPoolSource(revision)}}
		l.submitRecord(c, &contractRecord{isApproval: true, version: poolVersion{revision: revision}}, body, func(*submission.Receipt) {})
	}
}

func (l *contractLoad) submitRandomTransaction(w *World) {
	memberIndex, from := w.Random.IntN(len(l.members)), w.Random.IntN(poolKeyCount)
	if w.Random.IntN(5) == 0 {
		put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte(formatPoolKey(from)), Value: []byte("0")}}}
		l.submitRecord(l.members[memberIndex], &contractRecord{putKey: formatPoolKey(from)}, &wire.Transaction{Operations: []*wire.Operation{put}}, func(*submission.Receipt) {})
		return
	}
	sourceID := drawElement(w.Random, append([]ledger.CollectionID{l.collection.ID}, l.collection.Supersets...))
	l.callCount++
	l.submitCall(memberIndex, fmt.Append(nil, "call ", l.callCount), &poolCall{
		from: from, to: from + 1 + w.Random.IntN(poolKeyCount-1), amount: w.Random.IntN(12),
		source: w.monitor.findChain(sourceID).collection, key: w.drawKey(false).String(),
	}, false)
}

// submitCall does what the SDK does: it calls the cached version, and after an upgrade
// reads the manifest and repeats the call with the same idempotency key.
func (l *contractLoad) submitCall(memberIndex int, idempotencyKey []byte, call *poolCall, isOutdated bool) {
	c, version := l.members[memberIndex], l.cachedVersions[memberIndex]
	if isOutdated || version.number == 0 {
		l.submitRecord(c, &contractRecord{}, &wire.Transaction{Inspection: &wire.Inspection{}}, func(receipt *submission.Receipt) {
			if installed := decodePoolVersion(receipt); installed.number > 0 {
				l.cachedVersions[memberIndex] = installed
				l.submitCall(memberIndex, idempotencyKey, call, false)
			}
		})
		return
	}
	encoded := &wire.Call{
		Contract: poolContract, Version: version.number, Function: "move",
		Arguments: fmt.Appendf(nil, `{"indexes":[%d,%d],"amount":%d,"collection":%q,"key":%q}`, call.from, call.to, call.amount, call.source.Name, call.key),
		Keys:      [][]byte{[]byte(formatPoolKey(call.from + version.revision)), []byte(formatPoolKey(call.to + version.revision)), []byte(call.key)},
		Written:   []bool{true, true, false},
	}
	if call.source != l.collection {
		encoded.Collections = []uint64{0, 0, uint64(call.source.ID)}
	}
	body := &wire.Transaction{IdempotencyKey: idempotencyKey, Operations: []*wire.Operation{{Kind: &wire.Operation_Call{Call: encoded}}}}
	if version.revision >= revisionCount {
		// Each key extends the second static one. The spare key may be the source, or on a further shard.
		list := &wire.DiscoveredKeys{PrefixIndexes: []uint32{1, 1, 1}, Written: []bool{true, call.amount%2 == 0, true}}
		list.Suffixes = [][]byte{encoded.Keys[1][len(poolPrefix):], []byte(formatPoolKey(len(l.records))[len(poolPrefix):]), []byte(poolSetName[len(poolPrefix):])}
		encoded.Keys[1], encoded.Written[1] = []byte(poolPrefix), false
		body.Operations = append(body.Operations, &wire.Operation{})
		body.Operations[1].ProtoReflect().SetUnknown(wire.Encode(list))
		c.world.Counters["contract/discovered keys"]++
	}
	l.submitRecord(c, &contractRecord{version: version, call: call}, body, func(receipt *submission.Receipt) {
		if receipt.Result.Reason == wire.Reason_REASON_CONTRACT_UPGRADED {
			l.submitCall(memberIndex, idempotencyKey, call, true)
		}
	})
}

// decodePoolVersion returns the installed version in the receipt of an inspection.
func decodePoolVersion(receipt *submission.Receipt) poolVersion {
	var manifest wire.ContractManifest
	if len(receipt.Result.Values) != 1 || manifest.UnmarshalVT(receipt.Result.Values[0].Data) != nil || len(manifest.Contracts) == 0 {
		return poolVersion{}
	}
	return convertPoolVersion(manifest.Contracts[0])
}

func convertPoolVersion(entry *wire.ContractEntry) poolVersion {
	installed := contract.GetInstalledVersion(entry)
	for revision := range 2 * revisionCount {
		if digest := sha256.Sum256(buildPoolSource(revision)); slices.Equal(digest[:], installed.GetSourceDigest()) {
			return poolVersion{installed.Number, revision}
		}
	}
	return poolVersion{}
}
