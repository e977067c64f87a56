package scenarios

import (
	"bytes"
	"math"
	"testing"
	"time"

	"pinegate.example/cordon/internal/executor/plan"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// The world reports a violation if an honest node stops, or logs an inconsistency.
func TestNoRequestOfAPeerStopsAnExecutor(t *testing.T) {
	for name, prepareOrigin := range originPreparations {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newOriginFixture(t, 1, name != "genesis", true)
			prepareOrigin(f)
			target, tip := f.executors[0].ID, f.getTip(f.collection)
			peer, sibling := f.executors[2], f.GetNode(ledger.ClusterID{Company: f.company, Shard: 1}.Executor(0))
			f.makeFaulty(peer.ID)
			f.makeFaulty(sibling.ID)
			f.runFor(5 * time.Second)
			send := func(sender *sim.Node, body *wire.ExecutorMessage) {
				sender.Host.GetEnv().Send(fetchtest.MarkQuery(&wire.Message{Collection: uint64(f.collection.ID), Body: &wire.Message_Executor{Executor: body}}), target)
				f.runFor(5 * time.Millisecond)
			}
			var list plan.LoadList
			store := records.NewStore(f.executors[0].Store.Clone())
			f.requireNoError(store.ScanRecords(uint64(f.collection.ID), records.NamespaceExpiring, nil, nil, kv.LatestVersion, func(key []byte, _ records.Value) bool {
				list.Keys = append(list.Keys, plan.Key{Name: bytes.Clone(key), Space: plan.SpaceExpiring, Need: plan.NeedData})
				return true
			}))
			list.ListClientKeys = func() [][]plan.KeyUse { return nil }
			answerCount := f.countMessages(func(from, _ ledger.NodeID, message *wire.Message) bool {
				return from == target && message.GetExecutor() != nil
			})
			numbers := []uint64{math.MaxInt64, math.MaxUint64}
			for number := range max(tip.Height, tip.GetLastPosition()) + 3 {
				numbers = append(numbers, number)
			}
			for _, number := range numbers {
				send(sibling, &wire.ExecutorMessage{Body: &wire.ExecutorMessage_SliceRequest{SliceRequest: &wire.SliceRequest{
					Height: f.Random.Uint64N(tip.Height + 1), Position: number, FormatVersion: tip.FormatVersion, LoadList: list.Encode(func(int) bool { return true }),
				}}})
				send(peer, &wire.ExecutorMessage{Body: &wire.ExecutorMessage_RecordRequest{RecordRequest: &wire.RecordRequest{Height: number}}})
				for _, part := range []uint32{0, 1, 17, math.MaxUint32} {
					for _, page := range []uint32{0, 1, math.MaxUint32} {
						send(peer, &wire.ExecutorMessage{Body: &wire.ExecutorMessage_PartRequest{PartRequest: &wire.PartRequest{Height: number, Part: part, TablePage: page}}})
					}
				}
			}
			f.requireTrue(*answerCount > 4*len(numbers), "%d answers to %d rounds of requests", *answerCount, len(numbers))
		})
	}
}
