package filter

import (
	"math"
	"time"

	"google.golang.org/protobuf/encoding/protowire"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

var secret = []byte("the price is 1042")

// behavior sends what a faulty node sends in place of message, which it may modify.
type behavior func(w *world, message *wire.Message, send func(*wire.Message))

// faultyEnv applies a node's behavior, if it has one, to the honest code's output.
type faultyEnv struct {
	node.Env
	world *world
	id    ledger.NodeID
}

func (e *faultyEnv) Send(message *wire.Message, to ...ledger.NodeID) {
	apply := e.world.behaviors[e.id]
	if apply == nil {
		e.Env.Send(message, to...)
		return
	}
	apply(e.world, cloneMessage(message), func(altered *wire.Message) { e.Env.Send(altered, to...) })
}

var namedBehaviors = []struct {
	name  string
	apply behavior
}{
	{"silence", sendNothing},
	{"omission", omitBySecret},
	{"reordering", delayRandomly},
	{"hidden-signature", hideInSignature},
	{"malformed-signature", overwriteSignature},
	{"hidden-statement", hideInStatement},
	{"corruption", corruptPayload},
	{"unknown-fields", addUnknownFields},
	{"extra-messages", addControlMessages},
	{"flooding", floodSequences},
	{"omitted-bodies", omitBodies},
}

func sendNothing(*world, *wire.Message, func(*wire.Message)) {}

func omitBySecret(_ *world, message *wire.Message, send func(*wire.Message)) {
	bit := getSequence(message) + getHeight(message)
	if bit == 0 || secret[bit/8%uint64(len(secret))]>>(bit%8)&1 == 1 {
		send(message)
	}
}

func delayRandomly(w *world, message *wire.Message, send func(*wire.Message)) {
	w.Schedule(time.Duration(w.GetRandom().IntN(5000))*time.Microsecond, func() { send(message) })
}

// hideInSignature substitutes a well-formed point that depends on the secret.
func hideInSignature(w *world, message *wire.Message, send func(*wire.Message)) {
	if release := message.GetRelease(); release != nil {
		release.Signature = w.shareSigners[0].Sign(secret)
	}
	for _, attestation := range message.GetDelivery().GetAttestations() {
		copy(attestation.Signature, secret)
	}
	send(message)
}

func overwriteSignature(_ *world, message *wire.Message, send func(*wire.Message)) {
	copy(message.GetRelease().GetSignature(), secret)
	send(message)
}

// hideInStatement extends the statement, and signs it validly as executor 0.
func hideInStatement(w *world, message *wire.Message, send func(*wire.Message)) {
	if release := message.GetRelease(); release != nil {
		release.Statement = appendSecretField(release.Statement)
		release.Signature = w.shareSigners[0].Sign(ledger.FrameStatement(release.Statement))
	}
	send(message)
}

func corruptPayload(_ *world, message *wire.Message, send func(*wire.Message)) {
	if release := message.GetRelease(); release != nil {
		release.Body = append(release.Body, secret...)
	}
	if streamed := message.GetStreamedBatch(); streamed != nil {
		streamed.Batch = appendSecretField(streamed.Batch)
	}
	if delivery := message.GetDelivery(); delivery != nil {
		delivery.ShardBatches[0] = appendSecretField(delivery.ShardBatches[0])
	}
	send(message)
}

func omitBodies(_ *world, message *wire.Message, send func(*wire.Message)) {
	if release := message.GetRelease(); release != nil {
		release.Body = nil
	}
	send(message)
}

func appendSecretField(encoded []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(encoded, 99, protowire.BytesType), secret)
}

func addUnknownFields(_ *world, message *wire.Message, send func(*wire.Message)) {
	parts := []proto.Message{message, message.GetRelease(), message.GetDelivery(), message.GetAck(), message.GetProbe(), message.GetProbe().GetCheckpoint()}
	for _, attestation := range append(message.GetDelivery().GetAttestations(), message.GetProbe().GetCheckpoint().GetAttestations()...) {
		parts = append(parts, attestation)
	}
	for _, part := range parts {
		if reflected := part.ProtoReflect(); reflected.IsValid() {
			reflected.SetUnknown(appendSecretField(nil))
		}
	}
	send(message)
}

// addControlMessages follows each entry with messages that no honest node sends.
func addControlMessages(w *world, message *wire.Message, send func(*wire.Message)) {
	send(message)
	if message.GetRelease() == nil && message.GetDelivery() == nil {
		return
	}
	forged := &wire.StableCheckpoint{Statement: w.logs[0].checkpoints[2].Proof.Statement, Attestations: w.attestMessage(secret)}
	for _, extra := range []*wire.Message{
		{},
		{Body: &wire.Message_Submission{Submission: secret}},
		{Body: &wire.Message_Release{Release: &wire.Release{Body: secret}}},
		{Body: &wire.Message_Delivery{Delivery: &wire.Delivery{Header: secret}}},
		{Body: &wire.Message_Probe{Probe: &wire.Probe{First: math.MaxUint64, Checkpoint: forged}}},
		{Body: &wire.Message_Ack{Ack: &wire.Ack{Next: w.GetRandom().Uint64(), Rewind: true, Paused: true, Checkpoint: forged}}},
	} {
		send(extra)
		extra.Collection = message.Collection
		send(extra)
	}
}

// floodSequences precedes each release with forged checkpoints for the following sequence numbers.
func floodSequences(_ *world, message *wire.Message, send func(*wire.Message)) {
	if release := message.GetRelease(); release != nil {
		for offset := range uint64(40) {
			statement := &wire.Statement{Collection: message.Collection, Company: 1, Sequence: getSequence(message) + offset*offset, StateMac: secret}
			send(buildRelease(ledger.CollectionID(message.Collection), wire.Encode(statement), nil, release.Signature))
		}
	}
	send(message)
	send(message)
}
