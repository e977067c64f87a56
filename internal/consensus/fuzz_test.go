package consensus_test

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/fetch/fetchtest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/sim/simnet"
	"pinegate.example/cordon/internal/wire"
)

type sentMessage struct {
	from    ledger.NodeID
	encoded []byte
}

// recordMessages returns what target receives while the committee commits two
// blocks and changes leader, and then what it could receive as a request or a response.
func recordMessages(t *testing.T, f *fixture, target ledger.NodeID) (messages []sentMessage) {
	w := newWorld(t, f)
	w.OnSend = func(from *simnet.Host, to ledger.NodeID, message *wire.Message) {
		if to == target {
			messages = append(messages, sentMessage{from.GetID(), wire.Encode(message)})
		}
	}
	w.commitBatch(w.getLeader(1), w.buildBatch(1))
	w.commitBatch(w.getLeader(1), w.buildBatch(2))
	for _, id := range w.committee.Voters {
		w.voters[id].Complain()
	}
	w.waitUntilQuiescent()
	source := w.getLeader(1)
	blocks := &wire.Blocks{Blocks: []*wire.Block{source.committed[0].Encode(), source.committed[1].Encode(), source.committed[2].Encode()}}
	hash := source.committed[2].Header.Hash
	for _, message := range []*wire.Message{
		{Body: &wire.Message_Blocks{Blocks: blocks}},
		fetchtest.MarkQuery(&wire.Message{Body: &wire.Message_BlockRequest{BlockRequest: &wire.BlockRequest{FirstHeight: 1, TipHash: hash[:]}}}),
		{Body: &wire.Message_BatchRequest{BatchRequest: &wire.BatchRequest{BatchDigests: hash[:]}}},
	} {
		messages = append(messages, sentMessage{source.Self, wire.Encode(message)})
	}
	return messages
}

// renewSignatures signs a mutated message again, as orderer 0 of each cluster and as its sender.
// The other signatures stay, so no certificate is forged.
func (f *fixture) renewSignatures(from ledger.NodeID, message *wire.Message) {
	renew := func(signature *wire.Signature, framed []byte) {
		if signer := ledger.NodeID(signature.GetSigner()); f.signers[signer] != nil && (signer == from || signer.Index() == 0) {
			signature.Signature = f.signers[signer].Sign(framed)
		}
	}
	for _, votes := range append(message.GetStatus().GetCertificates(), message.GetVotes(), message.GetProposal().GetParentCertificate(), message.GetTermStart().GetCertificate()) {
		ballot, _ := consensus.ParseBallot(votes)
		for _, signature := range votes.GetSignatures() {
			renew(signature, ballot.Frame(f.collection.ID))
		}
	}
	for _, report := range append(message.GetProposal().GetReports(), message.GetTermStart().GetReport()) {
		if report != nil {
			renew(report.Signature, consensus.FrameReport(f.collection.ID, report))
		}
	}
}

// FuzzReplica replays recorded messages in any order, with mutations. Each 4 bytes
// of script select a message, an offset in it and a mask; a zero mask changes nothing.
// The replica must not panic, fail, vote twice in a round or commit an uncertified block.
func FuzzReplica(f *testing.F) {
	for seed := range 48 {
		var script []byte
		for index := range 48 {
			script = append(script, byte(index), 0, byte(7*seed+index), byte(seed), byte(index), 0, 0, 0)
		}
		f.Add(uint8(seed), script)
	}
	committee := newFixture(2)
	messagesByTarget := map[ledger.NodeID][]sentMessage{}
	f.Fuzz(func(t *testing.T, term uint8, script []byte) {
		// The target is the leader of the second term, or a voter that does not lead.
		target := committee.committee.GetLeader(2 + uint64(term%3))
		if messagesByTarget[target] == nil {
			messagesByTarget[target] = recordMessages(t, committee, target)
		}
		messages, w := messagesByTarget[target], newWorld(t, committee)
		w.OnDeliver = func(_, _ *simnet.Host, _ *wire.Message) bool { return false }
		hashByRound := map[consensus.Round]ledger.Hash{}
		w.OnSend = func(_ *simnet.Host, _ ledger.NodeID, message *wire.Message) {
			ballot, _ := consensus.ParseBallot(message.GetVotes())
			if ballot.Kind != kindNotarize || len(message.GetVotes().Signatures) != 1 {
				return
			}
			if hash, hasVoted := hashByRound[ballot.Round]; hasVoted && hash != ballot.Hash {
				t.Errorf("two notarize votes in round %v", ballot.Round)
			}
			hashByRound[ballot.Round] = ballot.Hash
		}
		for step := range slices.Chunk(script[:min(len(script), 1024)&^3], 4) {
			sent := messages[int(step[0])%len(messages)]
			encoded, message := slices.Clone(sent.encoded), &wire.Message{}
			encoded[(int(step[1])<<8|int(step[2]))%len(encoded)] ^= step[3]
			if message.UnmarshalVT(encoded) == nil {
				committee.renewSignatures(sent.from, message)
				w.voters[target].HandleMessage(sent.from, message)
			}
			w.RunFor(5 * time.Millisecond)
		}
		w.RunFor(time.Second)
		certified := messages[len(messages)-3].encoded
		for _, block := range w.voters[target].committed {
			if !bytes.Contains(certified, block.Header.Encoded) {
				t.Errorf("block %d is not the one that the committee certified", block.Header.Height)
			}
		}
	})
}
