package apply

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/submission/submissiontest"
	"pinegate.example/cordon/internal/wire"
)

func TestEarliestAppliedOutcomeOfOtherProfilesHasPrecedence(t *testing.T) {
	const applied, refused = wire.Verdict_VERDICT_APPLIED, wire.Verdict_VERDICT_REFUSED
	for _, test := range []struct {
		// verdicts are those of the outcomes at the positions 1 to 3.
		verdicts         [3]wire.Verdict
		expectedPosition uint64
	}{
		{[3]wire.Verdict{applied, refused, applied}, 1},
		{[3]wire.Verdict{refused, applied, applied}, 2},
		{[3]wire.Verdict{refused, refused, refused}, 1},
	} {
		r, lookup := new(format1Log).startRun(0, 4), plan.SiblingLookup{IdempotencyKey: []byte("payment-1")}
		var ids []byte
		for index, verdict := range test.verdicts {
			id := contract.ClientID{byte(index + 1)}
			outcome := wire.Encode(&wire.Outcome{TransactionDigest: []byte{1}, Result: &wire.Result{Verdict: verdict}})
			r.addWrite(records.NamespaceSystem, plan.BuildFormat1OutcomeKey(id, lookup.IdempotencyKey), uint64(index+1), outcome)
			ids = slices.Concat(id[:], ids)
		}
		r.addWrite(records.NamespaceSystem, plan.BuildClientIndexKey(lookup.NameHash), 4, ids)
		loader := Loader{Store: records.NewStore(memorykv.New()), Collection: 1}.includeWrites(r)
		if position := require.Value(loader.loadSiblingOutcome(lookup, 4, 4)).Position; position != test.expectedPosition {
			t.Errorf("with the verdicts %v, the outcome has position %d, expected %d", test.verdicts, position, test.expectedPosition)
		}
	}
}

// openPayment returns a submission of one transaction, from a profile that lists format1Keys.
func openPayment(t *testing.T, format1Keys [][]byte) (*submission.Opened, *contract.Transaction) {
	env, spec := provisiontest.NewEnvironment(crypto.NewSuite()), provision.Spec{ShardCount: 1, ExecutorFaults: 1, Companies: []string{"maker"}}
	spec.AddPrivateCollections()
	consortium := require.Value(provision.ProvisionConsortium(env, spec, provision.Options{GetAddress: provisiontest.GetUnusedAddress}))
	clientSpec := provision.ClientSpec{Name: "app", Format1Keys: format1Keys}
	profile := require.Value(consortium.GetMember(maker).BuildClientProfile(env, clientSpec, provisiontest.GetUnusedAddress))
	identity := require.Value(submission.NewIdentity(env.Suite, profile.SigningSeed, profile.Credentials))
	executor := submissiontest.NewExecutor(t, consortium, maker)
	collection := executor.Directory.FindCollection(executor.Directory.ComputeCollectionID("maker"))
	operations := []*wire.Operation{{Kind: &wire.Operation_Add{Add: &wire.Add{Key: []byte("balance"), Amount: 1}}}}
	body := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("payment-1"), Operations: operations})))
	sealed := require.Value(identity.Seal(require.Value(submission.NewSession(env.Random, executor.Directory, collection)), &submission.Draft{
		Cluster: ledger.ClusterID{Company: maker}, Now: env.Now, Expiry: env.Now.Add(time.Minute), Transactions: []*contract.Transaction{body},
	}))
	return executor.Openers[collection.ID].Open(require.Value(ledger.ParseSubmission(collection, sealed.Encoded))), body
}

func TestOwnOutcomePrecedesThoseOfListedProfiles(t *testing.T) {
	opened, body := openPayment(t, [][]byte{{1}, {2}})
	// The positions are those of the outcomes under the own ID and the two listed IDs. 0 means no outcome.
	for positions, expected := range map[[3]uint64]uint64{{0, 2, 1}: 1, {0, 1, 2}: 1, {3, 2, 1}: 3} {
		r, section := new(format1Log).startRun(0, 3), &sectionRun{values: []*wire.Value{{}, {}, {}, {}}}
		r.Block.Header.FormatVersion = uint32(ledger.Format2)
		outcome := wire.Encode(&wire.Outcome{TransactionDigest: body.Digest[:], Result: &wire.Result{Verdict: wire.Verdict_VERDICT_APPLIED}})
		for index, id := range opened.ListFormat1ClientIDs() {
			if position := positions[index]; position != 0 {
				r.addWrite(records.NamespaceSystem, plan.BuildFormat1OutcomeKey(id, body.IdempotencyKey), position, outcome)
				section.values[index] = &wire.Value{Exists: true, Data: outcome, Position: position}
			}
		}
		retry := &plan.Transaction{Opened: opened, Body: body, Format1OutcomeSlots: []int32{0, 1, 2, 3}, RepeatSlot: plan.NoSlot}
		r.environment.Rules = ledger.Format2.GetRules()
		stored, _ := r.listRepeatRecords(section, retry)
		answer := require.Value(r.answerRepetition(retry, stored))
		loader := Loader{Store: records.NewStore(memorykv.New()), Collection: 1}.includeWrites(r)
		queried := require.Value(loader.LoadOutcome(r.Block.Header, opened, body.IdempotencyKey, 3, 0))
		if answer.Position != expected || queried.Position != expected {
			t.Errorf("with the positions %v, the retry has %d and the query %d, expected %d", positions, answer.Position, queried.Position, expected)
		}
	}
}

// The client index lacks a profile that wrote nothing, and selects one outcome without the digest of the retry. Listed keys need no index.
func TestReissuedProfileFindsOutcomeOfEachSibling(t *testing.T) {
	opened, body := openPayment(t, [][]byte{{1}, {2}})
	r, ids := new(format1Log).startRun(0, 3), opened.ListFormat1ClientIDs()
	for index, transaction := range []*contract.Transaction{buildPayCall(1, "other"), body} {
		outcome := buildFormat1Outcome(transaction, uint64(index+1))
		r.addWrite(records.NamespaceSystem, plan.BuildFormat1OutcomeKey(ids[index+1], body.IdempotencyKey), outcome.Position, outcome.Data)
	}
	var list plan.LoadList
	for _, id := range ids {
		list.Keys = append(list.Keys, plan.Key{Name: plan.BuildFormat1OutcomeKey(id, body.IdempotencyKey), Space: plan.SpaceSystem, Need: plan.NeedData})
	}
	list.Keys = append(list.Keys, plan.Key{Name: plan.NewSiblingLookup(opened, body.IdempotencyKey).EncodeKey(), Space: plan.SpaceSystem, Need: plan.NeedData})
	loader := Loader{Store: records.NewStore(memorykv.New()), Collection: 1}.includeWrites(r)
	retry := &plan.Transaction{Opened: opened, Body: body, Format1OutcomeSlots: []int32{0, 1, 2, 3}, RepeatSlot: plan.NoSlot}
	r.environment.Rules = ledger.Format2.GetRules()
	stored, _ := r.listRepeatRecords(&sectionRun{values: require.Value(loader.loadValues(list, Snapshot{Rules: ledger.Format2.GetRules(), Position: 3}))}, retry)
	if answer := require.Value(r.answerRepetition(retry, stored)); answer.Result.Verdict != wire.Verdict_VERDICT_APPLIED || answer.Position != 2 {
		t.Errorf("the retry has the result %v at position %d, expected the applied one at position 2", answer.Result, answer.Position)
	}
}
