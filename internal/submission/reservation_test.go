package submission_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestResultBeyondItsReservationIsWithheld(t *testing.T) {
	f := newFixture(t)
	value := bytes.Repeat([]byte("confidential"), 5000)
	put := &wire.Operation{Kind: &wire.Operation_Put{Put: &wire.Put{Key: []byte("counter"), Value: value}}}
	f.executeAndVerify(f.sealTransactions(buildTransaction("put", put)))
	requiredBytes := int(f.executeAndVerify(f.sealTransactions(buildRead(0)))[0].Result.RequiredBytes)

	draft := f.newDraft(buildRead(0), buildRead(0), buildRead(0))
	draft.ResultBytes = []int{requiredBytes, requiredBytes - 1, requiredBytes}
	receipts := f.executeAndVerify(require.Value(f.identity.Seal(f.session, draft)))
	for _, index := range []int{0, 2} {
		if result := &receipts[index].Result; len(result.Values) != 1 || !bytes.Equal(result.Values[0].Data, value) {
			t.Errorf("read %d got %s, expected the value", index, result.Reason)
		}
	}
	if result := &receipts[1].Result; result.Reason != wire.Reason_REASON_RESERVATION_EXCEEDED || len(result.Values) > 0 {
		t.Errorf("a reservation that is 1 byte short got %s and %d values", result.Reason, len(result.Values))
	}
}

func TestReservationsCannotExceedTheEnvelope(t *testing.T) {
	f := newFixture(t)
	content := f.identity.Unseal(f.sealTransactions(buildRead(0), buildRead(0)))
	for _, sizes := range [][]uint32{nil, {0, 0}, {content.Envelope.ResultBytes + 1}} {
		content.Request.ResultBytes = sizes
		if actual := f.admitFirst(f.private, f.session.Reseal(content)); actual != wire.Reason_REASON_MALFORMED {
			t.Errorf("reservations %v: got %s", sizes, actual)
		}
	}
}

func TestEncapsulationProtectsAtMost16KiB(t *testing.T) {
	f, random := newFixture(t), rand.New(rand.NewPCG(1, 1))
	protectedBytes, totalBytes := map[seal.Encapsulation]int{}, 0
	for index := range 300 {
		put := &wire.Put{Key: []byte("counter"), Value: make([]byte, 1<<random.IntN(16))}
		draft := f.newDraft(buildTransaction(fmt.Sprint(index), &wire.Operation{Kind: &wire.Operation_Put{Put: put}}))
		draft.ResultBytes = []int{1 << random.IntN(16)}
		parsed := require.Value(ledger.ParseSubmission(f.private, require.Value(f.identity.Seal(f.session, draft)).Encoded))
		remainingBytes := len(parsed.Body.Ciphertext) + draft.ResultBytes[0]
		totalBytes += remainingBytes
		encapsulations := f.Openers[f.private.ID].AppendEncapsulations(nil, parsed)
		for _, encapsulation := range encapsulations[:len(encapsulations)-1] {
			protectedBytes[encapsulation] += seal.SessionBytes
			remainingBytes -= seal.SessionBytes
		}
		protectedBytes[encapsulations[len(encapsulations)-1]] += remainingBytes
	}
	for encapsulation, byteCount := range protectedBytes {
		if byteCount > 16<<10 {
			t.Errorf("encapsulation %x protects %d bytes", encapsulation, byteCount)
		}
	}
	if meanBytes := totalBytes / len(protectedBytes); meanBytes < 8<<10 {
		t.Errorf("an encapsulation protects only %d bytes on average", meanBytes)
	}
}
