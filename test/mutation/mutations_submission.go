package main

// submissionMutations holds the checks of a submission's signature, encryption and decoding.
var submissionMutations = []mutation{
	{"Submission: the signature covers every byte", "internal/ledger/submission_signature.go", "encoded[:end])", "encoded[:0])"},
	{"Submission: sizes of format 2", "internal/ledger/submission_signature.go", "if submission.HasValidSizes() {", "if len(submission.Envelope.SigningKey) == 32 {"},
	{"Submission: limit of the reservation", "internal/ledger/submission.go", "envelope.ResultBytes <= MaxReservedBytes && ", ""},
	disable("Certification: signature", "internal/submission/certification.go", "!holder.getVerifier().Verify(message, decoded.Signature)"),
	{"Certification: covers the key", "internal/submission/certification.go", "slices.Concat(scope, signingKey)", "slices.Concat(scope)"},
	{"Certification: covers the collection", "internal/submission/certification.go", "(nil, uint64(collection))", "(nil, 0)"},
	{"Certification: covers the expiry", "internal/submission/certification.go", "(scope, uint64(notAfter))", "(scope, 0)"},
	{"Certification: covers the credential", "internal/submission/certification.go", "credentialDigest[:]...)", "credentialDigest[:0]...)"},
	{"Certification: cached by all of its bytes", "internal/submission/certification.go", "bytes.Equal(cached.encoded, encoded)", "bytes.Equal(encoded, encoded)"},
	{"Certification: cached by collection", "internal/submission/certification.go", "certificationID{collection, ", "certificationID{0, "},
	disable("Certification: of the replying company", "internal/submission/certification.go", "holder.Company != envelope.Company"),
	disable("Certification: expires", "internal/submission/opened.go", "blockSeconds > o.certification.notAfter"),
	{"Client signature of format 1", "internal/submission/format1.go", "isAuthentic = isValid", "isAuthentic = isValid || true"},
	disable("Credential of format 1: of the replying company", "internal/submission/opened.go", "o.credential.Company != envelope.Company"),
	{"Reply: the nonce depends on the plaintext", "internal/crypto/seal/synthetic_nonce.go", "d.state.Write(plaintext)", ""},
	{"Reply: the salts depend on the submission", "internal/crypto/seal/salts.go", "*seed = requestID", "*seed = SaltSeed{}"},
	{"Reply: the salts depend on the position", "internal/crypto/seal/salts.go", "high^position", "high"},
	{"Submission: format 2 keeps its key limit", "internal/contract/width.go", "len(t.Keys) > ledger.MaxFormat2Keys || ", ""},
	disable("Staging: every part exists", "internal/executor/apply/transaction.go", "s.lacksStagedValues(t)"),
	disable("Staging: readers get the values", "internal/executor/plan/staging.go", "slices.ContainsFunc(part.KeyIndexes, isRead)"),
	{"Staging: a compact form's lengths are true", "internal/contract/compact_staging.go", "slices.Concat(lengths, shardDigest[:])", "shardDigest[:]"},
	disable("Staging: a compact form has the shard count", "internal/executor/plan/staging.go", "!t.Body.Staging.FitsShardCount(shardCount)"),
	{"Staging: a part's digest covers its values", "internal/contract/staging.go", "sha256.Sum256(value)", "sha256.Sum256(nil)"},
	{"Sessions: an underived one is validated", "internal/executor/sessions.go", "thresholddh.ParseBase(encapsulation) == nil", "thresholddh.PointSize == 0"},
	disable("Reply: within its reservation", "internal/submission/reply.go", "requiredBytes > o.GetReservedBytes(index)"),
	{"Reservations: within the envelope's", "internal/submission/reservation.go", "last.Start <= last.End", "last.Start >= 0"},
	{"Session: ends after 16 KiB", "internal/submission/session.go", "s.remainingBytes -= byteCount", ""},
	{"Decoding: packed elements count", "internal/wire/field_count.go", "count += elementCount - 1", "count += 0 * elementCount"},
	disable("Decoding: no unterminated element", "internal/wire/field_count.go", "!isTerminated"),
	{"SDK: a renewed request stays in the window", "client/route.go", "t.enterWindow(renewed, now)\n\tt.queue.renewed = append(t.queue.renewed, renewed)", "heap.Push(&t.queue.waiting, renewed)"},
	{"SDK: f+1 orderers set the reference delay", "client/ping.go", "addSlowMargin(measured[c.faultBound])", "addSlowMargin(measured[0])"},
}

func init() { mutations = append(mutations, submissionMutations...) }
