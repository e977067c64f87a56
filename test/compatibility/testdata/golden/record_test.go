package sim

// This file records a golden log. Copy it into internal/sim of a release; see test/compatibility/README.md.

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

var probeExpressions = []string{
	`1 // 0`, `[1][5]`, `{}["a"]`, `None.upper()`, `int("x")`, `"a" + 1`, `refuse("no")`, `fail("broken", 1)`, `len(1, 2)`,
	`" a b".split(None, 1)`, `" a b ".strip("")`, `"ab".replace("", " ")`, `"é".upper() + "É".lower()`, `["é".isalpha(), "٣".isdigit(), "".isalnum()]`,
	`"{} {x!r}".format(1.5, x="é")`, `"%s %d %r" % ([1], 2, "a")`, `["abc".find("c", -1), "aaa".count("a", 1)]`, `"a,b".rpartition(",")`,
	`sorted([3, 1.5, 2], reverse=True)`, `[max([1, 2], key=lambda v: -v), min(1, 2), sum([1, 2.5]), abs(-3)]`, `list(zip(range(3), reversed([1, 2])))`,
	`[int("ff", 16), float("1e3"), int(2.9), str(1e100), 1 << 62]`, `1 << 500`, `sha256("a")`, `dict(enumerate(["a"])).items()`,
	`json.decode("0.12345678901234567890123")`, `json.decode('{"a": 1, "a": 2}')`, `json.decode('"\\ud800"')`, `json.decode("1e999")`, `json.encode({"b": 1e21, "a": None})`,
	`{1: 2}`, `"é"[:1]`, `len([v for v in range(100000)])`, `len([v for v in range(900000)])`, `len("x" * 20000000)`,
	`[ctx.company, ctx.role, ctx.client, ctx.time, ctx.timestamp, ctx.collection, ctx.position]`, `ctx.get("undeclared")`,
	`ctx.put(args["key"], "x" * 250000)`, `ctx.put(args["key"], "x" * 300000)`, `ctx.put_json(args["key"], args)`, `ctx.get_json(args["key"])`,
	`ctx.delete(args["key"])`, `ctx.emit("event", args)`,
}

func buildProbeSource(revision int) string {
	source := fmt.Sprintf("PROTECTED_PREFIXES = [\"g/%d\"]\ndef run_keys(args):\n    return [write(args[\"key\"]), write(args[\"other\"])]\n", 10+revision)
	source += "def run(ctx, args):\n"
	for index, expression := range probeExpressions {
		source += fmt.Sprintf("    if args[\"case\"] == %d: return %s\n", index, expression)
	}
	return source
}

// findField returns a field that not every release has.
func findField(pointer any, name string) reflect.Value {
	return reflect.ValueOf(pointer).Elem().FieldByName(name)
}

// randomClient sends random transactions once, and only counts their results.
type randomClient struct {
	*Client
	script    simnet.Script
	identity  *submission.Identity
	publicKey []byte
	sent      map[ledger.SubmissionID]*submission.Sealed
	texts     []string
}

func startRandomClient(owner *Client, name string) *randomClient {
	w := owner.world
	o := w.GetOperator(owner.Company)
	spec := provision.ClientSpec{Name: name, AdministersContracts: name == "admin", Roles: []string{"purger"}}
	profile := require.Value(o.Member.BuildClientProfile(o.Environment, spec, getUnusedAddress))
	c := &randomClient{Client: owner, sent: map[ledger.SubmissionID]*submission.Sealed{}, publicKey: require.Value(crypto.DerivePublicKey(profile.SigningSeed))}
	c.identity = require.Value(submission.NewIdentity(o.Environment.Suite, profile.SigningSeed, profile.Credentials))
	c.script.OnMessage = func(_ ledger.NodeID, message *wire.Message) {
		if m := message.GetReceipts(); m != nil {
			receipts := require.Value(c.sent[ledger.SubmissionID(m.SubmissionId)].OpenReceipts(m))
			for index := range receipts {
				w.Counters["golden/"+receipts[index].Result.Reason.String()]++
				w.Counters[fmt.Sprintf("message/%.100s", receipts[index].Result.Message)]++
			}
		}
	}
	w.Network.AddClient(owner.Company, c.script.Build)
	return c
}

// send takes a wire.Transaction as text, and omits the fields that the release lacks.
func (c *randomClient) send(collection *ledger.Collection, text string) {
	w, body := c.world, &wire.Transaction{}
	if err := (prototext.UnmarshalOptions{DiscardUnknown: true}).Unmarshal([]byte(text), body); err != nil {
		panic(err)
	}
	for index, operation := range body.Operations {
		if key, isPurge := strings.CutPrefix(string(operation.GetDelete().GetKey()), "purge:"); isPurge {
			body.Operations[index] = contract.NewPurge([]byte(key))
		}
	}
	transaction, err := contract.Parse(wire.Encode(body))
	if err != nil {
		w.Counters["golden/not sent: "+err.Error()]++
		return
	}
	if !transaction.IsReadOnly() && w.Random.IntN(3) == 0 {
		homeShard, _ := transaction.Locate(w.Parameters.ShardCount)
		claim := &wire.KeyClaim{IdempotencyKey: transaction.IdempotencyKey, Digest: transaction.GetClaimDigest(), HomeShard: uint32(homeShard)}
		c.sendParsed(collection, require.Value(contract.Parse(wire.Encode(claim))))
	}
	staged := transaction.Stage()
	if staged == nil {
		c.sendParsed(collection, transaction)
		return
	}
	for _, values := range staged.BuildStagedValues(w.Parameters.ShardCount) {
		c.sendParsed(collection, values)
	}
	w.Network.Schedule(time.Second, func() { c.sendParsed(collection, staged) })
}

func (c *randomClient) sendParsed(collection *ledger.Collection, transaction *contract.Transaction) {
	w := c.world
	shard, isCross := transaction.Locate(w.Parameters.ShardCount)
	draft := &submission.Draft{
		Cluster: ledger.ClusterID{Company: c.Company, Shard: shard}, IsCrossShard: isCross, IsExpensive: w.Random.IntN(4) == 0,
		Now: w.Network.Now(), Expiry: w.Network.Now().Add(time.Minute), Transactions: []*contract.Transaction{transaction},
	}
	draft.IsKeyClaimed = w.Random.IntN(10) > 0
	if transaction.IsMetered() && w.Random.IntN(4) > 0 {
		draft.ExtraSteps = 1_000_000
	}
	if collection != w.Collections[0] && w.Random.IntN(2) == 0 {
		draft.Minimums = []*wire.MinimumPosition{{Collection: uint64(w.Collections[0].ID)}}
	}
	if transaction.Approval == nil && !transaction.UsesStaging() && w.Random.IntN(25) == 0 {
		draft.Transactions = slices.Repeat(draft.Transactions, 12)
	}
	if field := findField(draft, "ResultBytes"); field.IsValid() && w.Random.IntN(8) == 0 && len(draft.Transactions) == 1 {
		field.Set(reflect.ValueOf([]int{300_000}))
	}
	sealed := require.Value(c.identity.Seal(c.sessions[collection.ID], draft))
	c.sent[sealed.ID] = sealed
	message := &wire.Message{Collection: uint64(collection.ID), Body: &wire.Message_Submission{Submission: sealed.Encoded}}
	for index := range 1 + w.Random.IntN(10)/9 {
		c.script.Env.Send(message, draft.Cluster.Orderer(index))
	}
}

func (c *randomClient) drawTransaction(version int) string {
	w := c.world
	draw := w.Random.IntN
	if len(c.texts) > 0 && draw(7) == 0 {
		return drawElement(w.Random, c.texts)
	}
	drawKey := func() string { return fmt.Sprint("g/", draw(13)) }
	source := []ledger.CollectionID{0, 0, 0, w.Collections[0].ID}[draw(4)]
	drawCall := func() string {
		key, other := drawKey(), fmt.Sprint("h/", draw(4))
		arguments := fmt.Sprintf(`{"case":%d,"key":%q,"other":%q}`, draw(len(probeExpressions)), key, other)
		return fmt.Sprintf(`call{contract:"probe" version:%d function:"run" arguments:%q keys:[%q,%q] written:[true,true]}`,
			[]int{version, 0, version - 1, version + 1}[max(draw(20)-16, 0)], arguments, key, other)
	}
	drawOperation := func() string {
		return " operations{" + drawElement(w.Random, []string{
			fmt.Sprintf(`get{collection:%d key:%q}`, source, drawKey()), fmt.Sprintf(`put{key:%q value:"%d"}`, drawKey(), draw(50)),
			fmt.Sprintf(`delete{key:%q}`, drawKey()), fmt.Sprintf(`add{key:%q amount:%d minimum:0 maximum:60}`, drawKey(), draw(60)-20),
			fmt.Sprintf(`add{key:%q amount:%d}`, drawKey(), 1<<63-1), fmt.Sprintf(`transfer{source:%q destinations:["h/1","h/2"] amount:3}`, drawKey()),
			fmt.Sprintf(`require{collection:%d key:%q condition:%d}`, source, drawKey(), 1+draw(4)),
			fmt.Sprintf(`copy{collection:%d source:%q destinations:["h/0","h/3"]}`, source, drawKey()),
			fmt.Sprintf(`delete{key:"purge:%s"}`, drawKey()), drawCall(), drawCall(), drawCall(), drawCall(), drawCall(), drawCall(),
		}) + "}"
	}
	text := fmt.Sprintf(`idempotency_key:"k%d"`, draw(1500))
	switch draw(12) {
	case 0:
		text += drawElement(w.Random, []string{
			` inspection{}`, ` approval{contract:"bad" source:"def"}`, ` approval{contract:"overlap" source:"PROTECTED_PREFIXES = ['g/']"}`,
			fmt.Sprintf(` approval{contract:"small" source:"PROTECTED_PREFIXES = ['s%d']" tentative:%t base_position:%d}`, draw(2), draw(2) == 0, draw(2)),
			` approval{contract:"small" source:"X = 1" reviewed_position:1}`,
		})
	case 1:
		text += fmt.Sprintf(` query{collection:%d shard:%d %s}`, source, draw(2), drawElement(w.Random, []string{
			`scan{prefix:"g/"}`, fmt.Sprintf(`history{key:%q}`, drawKey()), `feed{} row_limit:5`, fmt.Sprintf(`outcome{idempotency_key:"k%d"}`, draw(1500)),
		}))
	case 4:
		valueBytes := []int{12_000, 10}[min(draw(8), 1)] // The large values are staged.
		for index := range 3 {
			text += fmt.Sprintf(` operations{put{key:"staged/%d" value:%q}}`, 3*draw(3)+index, strings.Repeat("s", valueBytes))
		}
	case 2, 3:
		text += drawOperation() + drawOperation()
	default:
		text += drawOperation()
	}
	c.texts = append(c.texts, text)
	return text
}

type goldenStream struct {
	Collection       ledger.CollectionID
	Shard            int
	Deliveries       map[uint64][]byte
	Checkpoints      map[uint64][]byte
	StatementDigests map[uint64][]byte
}

func recordStream(w *World, collection *ledger.Collection, cluster ledger.ClusterID) *goldenStream {
	s := &goldenStream{collection.ID, cluster.Shard, map[uint64][]byte{}, map[uint64][]byte{}, map[uint64][]byte{}}
	batches := map[ledger.Hash][]byte{}
	w.SendObservers = append(w.SendObservers, func(from, to ledger.NodeID, message *wire.Message) {
		if from.Cluster() != cluster || message.Collection != uint64(collection.ID) || to.Role() != ledger.RoleFilter {
			return
		}
		if streamed := findField(message.Body, "StreamedBatch"); streamed.IsValid() && findField(streamed.Interface(), "Batch").Len() > 0 {
			batches[ledger.Hash(findField(streamed.Interface(), "Digest").Bytes())] = slices.Clone(findField(streamed.Interface(), "Batch").Bytes())
		}
		if message.GetDelivery() != nil && from.Role() == ledger.RoleOrderer {
			message := proto.CloneOf(message)
			delivery := message.GetDelivery()
			for _, section := range [][][]byte{delivery.ShardBatches, delivery.CrossBatches} {
				for index := range section {
					if len(section[index]) == 0 {
						digests := findField(delivery, "OmittedDigests")
						section[index] = batches[ledger.Hash(digests.Bytes())]
						digests.SetBytes(digests.Bytes()[len(ledger.Hash{}):])
					}
					if section[index] == nil {
						return
					}
				}
			}
			s.Deliveries[require.Value(w.Parameters.ParseHeader(collection, delivery.Header)).Height] = wire.Encode(message)
		}
		if release := message.GetRelease(); release != nil && from.Role() == ledger.RoleExecutor {
			statement, digest := require.Value(ledger.ParseStatement(collection.ID, cluster, release.Statement)), sha256.Sum256(release.Statement)
			s.StatementDigests[statement.Sequence] = digest[:8]
		}
		if checkpoint := message.GetProbe().GetCheckpoint(); len(checkpoint.GetStatement()) > 0 {
			s.Checkpoints[require.Value(ledger.ParseStatement(collection.ID, cluster, checkpoint.Statement)).Sequence] = wire.Encode(checkpoint)
		}
	})
	return s
}

func TestRecordGoldenLog(t *testing.T) {
	topology := NewTopology(2, 1, 1, 1, "a+b", "a")
	topology.CheckpointBytes = 32 << 10
	w := require.Value(NewWorld(1, topology, Options{UsesRealCrypto: true}))
	var streams []*goldenStream
	for _, collection := range w.Collections {
		for shard := range topology.ShardCount {
			streams = append(streams, recordStream(w, collection, ledger.ClusterID{Company: 1, Shard: shard}))
		}
	}
	w.MaxDocumentBytes = 64
	w.Start()
	require.NoError(t, w.runLoad(60))
	first, second := w.Clients[0], w.Clients[ClientsPerCompany]
	clients := []*randomClient{startRandomClient(first, "admin"), startRandomClient(second, "admin"), startRandomClient(first, "admin"), startRandomClient(first, "clerk")}
	w.Nodes[0].isByzantine, w.hasCollectionChanges = true, true
	stops := []func(){w.startFaultyClient(), w.startQueries()}
	w.Nodes[0].isByzantine = false
	for w.contracts.collection == nil {
		stops = append(stops, w.startContracts())
	}
	require.NoError(t, w.runLoad(60))
	w.Network.RunFor(12 * time.Second)
	for _, stop := range stops {
		stop()
	}
	runRandomBlocks := func(version, blockCount, maxTransactionCount int, interval time.Duration) {
		for index := range blockCount {
			collection := w.Collections[index%2]
			for range 1 + w.Random.IntN(maxTransactionCount) {
				c := drawElement(w.Random, clients)
				if !collection.HasMember(c.Company) {
					c = clients[0]
				}
				c.send(collection, c.drawTransaction(version))
			}
			w.Network.RunFor(interval)
		}
	}
	for version := 1; version <= 2; version++ {
		approval := fmt.Sprintf(`idempotency_key:"approval%d" approval{contract:"probe" source:%q}`, version, buildProbeSource(version))
		w.Network.RunFor(time.Minute)
		clients[0].send(w.Collections[0], approval)
		clients[1].send(w.Collections[0], approval)
		clients[0].send(w.Collections[1], approval)
		runRandomBlocks(version, 40, 16, 500*time.Millisecond)
	}
	// These blocks exhaust the budgets of writes, loads, queries and steps.
	formatCall := func(expression string) string {
		arguments := fmt.Sprintf(`{"case":%d,"key":"large/I","other":"large/J"}`, slices.Index(probeExpressions, expression))
		return fmt.Sprintf(`operations{call{contract:"probe" version:2 function:"run" arguments:%q keys:["large/I","large/J"] written:[true,true]}}`, arguments)
	}
	for round, template := range []string{
		formatCall(`ctx.put(args["key"], "x" * 250000)`), formatCall(`ctx.put(args["key"], "x" * 250000)`),
		`operations{get{key:"large/I"}} operations{require{key:"large/J" condition:1}} operations{add{key:"large/I" amount:1}}`,
		`operations{copy{source:"large/I" destinations:["c/1I","c/2I","c/3I"]}}`,
		`query{scan{prefix:"large/"}}`, formatCall(`len([v for v in range(100000)])`),
	} {
		for index := range 160 {
			text := strings.NewReplacer("I", fmt.Sprint(index), "J", fmt.Sprint(index+1+round)).Replace(template)
			clients[index%4].send(w.Collections[0], fmt.Sprintf(`idempotency_key:"b%d/%d" %s`, round, index, text))
		}
		w.Network.RunFor(time.Minute)
	}
	authority := require.Value(w.GetDirectory(1).Suite.NewSigner(w.GetOperator(1).Member.AuthoritySeed))
	revocation := submission.IssueRevocations(authority, 1, [][]byte{clients[3].publicKey})[0]
	for _, collection := range w.Collections {
		clients[0].send(collection, prototext.Format(&wire.Transaction{IdempotencyKey: []byte("revocation"), Revocation: revocation}))
	}
	runRandomBlocks(2, 8, 16, 500*time.Millisecond)
	for _, o := range w.operators {
		for _, collection := range o.Member.Directory.Collections {
			o.ApproveChanges(ledger.NewRetentionChange(collection.ID, &wire.VersionRetention{Revision: 1, Seconds: 6 * 3600, PurgingCompanies: []uint32{1}}))
		}
		o.UpdateNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleOrderer })
	}
	w.Network.RunFor(time.Minute)
	runRandomBlocks(2, 40, 16, 500*time.Millisecond)
	// The log time passes the retention, and the expiry of the first outcomes.
	runRandomBlocks(2, 310, 1, 295*time.Second)
	runRandomBlocks(2, 8, 16, 500*time.Millisecond)
	stopRotations := w.startCollectionChanges()
	runRandomBlocks(2, 8, 4, 500*time.Millisecond)
	stopRotations()
	w.violation = nil // The simulator's models do not know the random clients.
	require.NoError(t, w.runLoad(20))
	w.Network.RunFor(time.Minute)
	w.ChangeMembership(w.Collections[0], w.buildMembershipChange(w.monitor.findChain(w.Collections[0].ID), 1, true))
	runRandomBlocks(2, 60, 2, 295*time.Second)

	var configs [][]byte
	for _, n := range w.ListNodes(func(n *Node) bool { return n.ID.Role() == ledger.RoleExecutor && n.ID.Cluster().Company == 1 }) {
		n.Config.Peers, n.Config.Tls = nil, nil
		configs = append(configs, wire.Encode(n.Config))
	}
	file := require.Value(os.Create("golden.json.gz"))
	compressor := gzip.NewWriter(file)
	require.NoError(t, json.NewEncoder(compressor).Encode(map[string]any{"Configs": configs, "Genesis": listGenesisRecords(topology.ShardCount), "Streams": streams}))
	require.NoError(t, compressor.Close())
	require.NoError(t, file.Close())
	w.countCollectionChanges()
	for _, s := range streams {
		t.Log(len(s.Deliveries), "blocks,", len(s.StatementDigests), "releases,", len(s.Checkpoints), "checkpoints")
	}
	t.Log(w.Counters)
}
