package contract

import (
	"errors"
	"time"

	"pinegate.example/cordon/internal/channel"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// A follow-up is a message that the handler of a verdict has sent from a closed copy. The signers' copies share no log, and a
// restored copy runs the handler again, so one follow-up can have several variants: messages with the same nonce and other data.
// With Rules.DecidesFollowUpsOnce, the destination keeps a record under the nonce, and gives all variants one verdict.

// FollowUpTimeout is how long, in log time, a destination waits for the other signers of a follow-up, whose copies may never send it.
const FollowUpTimeout = 30 * 24 * time.Hour

var errUndeclaredFollowUp = errors.New("the message is from a closed source, and this client is too old to deliver it; install a newer version")

// isFollowUp reports whether d carries a follow-up to its destination.
func (d *delivery) isFollowUp() bool {
	return d.Verdict == undecided && channel.IsFollowUpNonce(d.Nonce)
}

// findAttestedID returns the ID whose verdict or message company attests in d. A signer can export only the verdict of its own variant,
// which counts in another member's copy too. The owner's attestation must be exact, since a destination of format 3 decides each variant.
func (e *execution) findAttestedID(d *delivery, company *ledger.Company) []byte {
	// Only the attestation of a forwarded verdict can be another company's.
	if data := d.options.AttestedData; len(data) > 0 && uint32(company.ID) != e.Caller.Company && channel.IsFollowUpNonce(d.Nonce) {
		return d.end.ComputeSentID(d.Nonce, data)
	}
	return d.messageID
}

// receiveFollowUp is receiveMessage for a follow-up. nonceReference is that of the record under its nonce, whose signers have attested any variant.
func (e *execution) receiveFollowUp(d *delivery, signerBit uint64, reference, nonceReference uint16, record *wire.MessageRecord, runHandler handlerFunc) *wire.Result {
	variants, logTimeNs := &wire.MessageRecord{}, e.TimestampNs+e.LogTimeOffsetNs
	_ = variants.UnmarshalVTUnsafe(e.records[nonceReference].GetData()) // Only this function writes it.
	if variants.Verdict != undecided {
		e.decideMessage(d, reference, record, variants.Verdict, variants.RejectionReason)
		return nil
	}
	if refusal := e.receiveMessage(d, signerBit, reference, record, runHandler); refusal != nil {
		return refusal
	}
	earlierSigners := variants.Signers
	if variants.Signers |= signerBit; earlierSigners == 0 {
		variants.FirstAttestedLogTimeNs = logTimeNs
	}
	if len(d.end.ListMissingSigners(variants.Signers)) == 0 {
		e.decideMessage(d, reference, record, rejected, "the signers' copies of the closed source have sent different data")
	} else if logTimeNs-variants.FirstAttestedLogTimeNs > int64(FollowUpTimeout) {
		e.decideMessage(d, reference, record, rejected, "a signer's copy of the closed source has not sent the message in time")
	}
	if variants.Verdict, variants.RejectionReason = record.Verdict, record.RejectionReason; variants.Verdict != undecided || variants.Signers != earlierSigners {
		e.writeMessageRecord(nonceReference, variants)
	}
	return nil
}
