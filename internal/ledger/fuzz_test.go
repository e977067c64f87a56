package ledger_test

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func FuzzParseBatch(fuzz *testing.F) {
	f := getFixture()
	fuzz.Add(f.encodeBatch(1, true, nil))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		if batch, err := f.ParseBatch(f.private, encoded); err == nil && (batch.Section > f.ShardCount || !f.IsNode(batch.Origin)) {
			t.Errorf("accepted section %d from %s", batch.Section, batch.Origin)
		}
	})
}

func FuzzParseHeader(fuzz *testing.F) {
	f := getFixture()
	genesis := ledger.NewGenesisHeader(f.private)
	valid, batches := f.buildBlock(genesis)
	fuzz.Add(valid.Encoded)
	fuzz.Fuzz(func(_ *testing.T, encoded []byte) {
		if header, err := f.ParseHeader(f.private, encoded); err == nil {
			_, _, _ = f.CheckExtends(header, genesis), header.CheckBatches(0, batches), f.IsCheckpoint(header)
		}
	})
}

func FuzzVerifyDelivery(fuzz *testing.F) {
	f := getFixture()
	header, valid := f.buildDelivery()
	fuzz.Add(wire.Encode(valid))
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded wire.Delivery
		if decoded.UnmarshalVT(encoded) != nil {
			return
		}
		delivery, err := f.VerifyDelivery(f.private, makerShard0, header, &decoded)
		if err == nil && !bytes.Equal(wire.Encode(delivery.BuildMessage().GetDelivery()), wire.Encode(valid)) {
			t.Error("the rebuilt delivery differs from the attested one")
		}
	})
}

func FuzzAdvanceCheckpoint(fuzz *testing.F) {
	f := getFixture()
	valid := wire.Encode(f.buildCheckpoint(makerShard0, func(*wire.Statement) {}))
	fuzz.Add(valid)
	fuzz.Fuzz(func(t *testing.T, encoded []byte) {
		var decoded wire.StableCheckpoint
		if decoded.UnmarshalVT(encoded) != nil {
			return
		}
		checkpoint, _ := f.AdvanceCheckpoint(f.private.ID, makerShard0, ledger.Checkpoint{}, &decoded)
		if checkpoint.Proof != nil && !bytes.Equal(wire.Encode(checkpoint.Proof), valid) {
			t.Error("the rebuilt proof differs from the attested one")
		}
	})
}

func FuzzNewDirectory(fuzz *testing.F) {
	f := getFixture()
	fuzz.Add(wire.Encode(f.consortium.Nodes[0].Directory))
	fuzz.Fuzz(func(_ *testing.T, encoded []byte) {
		var decoded wire.Directory
		if decoded.UnmarshalVT(encoded) == nil {
			_, _ = ledger.NewDirectory(&decoded, f.Suite)
		}
	})
}
