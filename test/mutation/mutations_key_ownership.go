package main

func init() {
	const apply, owner = "internal/executor/apply/", "client/key_owner.go"
	mutations = append(mutations, []mutation{
		disable("Key ownership: the first claim wins", apply+"claim.go", "!bytes.Equal(holderDigest, digest)"),
		disable("Key ownership: a write on other shards needs a claim", apply+"claim.go", "!t.ChecksKeyShard(r.Block.ShardCount)"),
		{"Key ownership: a claimed call needs its claim on the key's shard too", apply + "claim.go", "(hasOwnClaim || ", "("},
		{"Key ownership: a claim keeps the shards of earlier attempts", apply + "claim.go", "record.ClaimedShards |=", "record.ClaimedShards ="},
		{"Key ownership: a claim outlives the outcome", apply + "claim.go", "uint64(ledger.ClaimValidity/time.Second)", "0*uint64(ledger.ClaimValidity/time.Second)"},
		{"Key ownership: a claim admits only its transaction", apply + "claim.go", " && bytes.Equal(record.TransactionDigest, t.Body.GetClaimDigest())", ""},
		disable("Key ownership: a fence replaces the call's claim", apply+"fence.go", "isOwnClaim(t, stored)"),
		disable("Key ownership: no claim in format 2", "internal/submission/opened.go", "!header.GetRules().OwnsIdempotencyKeys"),
		disable("Key ownership: no claim by a read-only client", "internal/submission/credential.go", "transaction.Claim != nil"),
		disable("Key ownership: the SDK renews a claim", "client/call.go", "isOlderThan(c.keyClaimedAt, ledger.ClaimValidity, now)"),
		{"Key ownership: the SDK obeys a refused claim", owner, "if result.Verdict != wire.Verdict_VERDICT_APPLIED {", "if false {"},
		disable("Key ownership: a rejected call does not fence the holder", "client/contract_retry.go", "use.recordShards == 0"),
		{"Key ownership: the SDK searches after the format change", owner, "ownership != ownershipComplete; {", "ownership == ownershipNone; {"},
		disable("Key ownership: a refusal outlasts the search", owner, "target.getKeyOwnership() == ownershipPartial"),
		disable("Key ownership: a retry's proof names the executing client", apply+"outcome.go", "!record.isUnderOwnKey"),
		disable("Other encodings: a call checks the home shards of replaced versions", "internal/contract/required_shards.go", "earlier != nil"),
		disable("Other encodings: unconfirmed keys need all shards", "internal/contract/required_shards.go", "env.hasUnconfirmedKeys"),
		disable("Other encodings: a version from before a join needs all shards", "internal/contract/required_shards.go", "version.endPosition <= env.JoinPosition"),
		{"Follow-ups: all variants share one verdict", "internal/contract/format4_follow_up.go", "if variants.Verdict != undecided {", "if false {"},
		disable("Follow-ups: a closed copy sends no goods that another copy may send elsewhere", "internal/contract/format4_follow_up.go", "e.callRecords.input.HasReadBlock || e.callRecords.hasReadRecord"),
		disable("Removed signer: an attestation needs an earlier marker", "internal/executor/apply/attestation.go", "r.environment.NeedsEarlierMarkers()"),
		disable("Removed signer: its own message is not refunded", "internal/contract/departure.go", "departure.IsRemoval"),
		{"Proof: only the normal encoding", "internal/submission/proof.go", " && contract.IsNormalEncoding(d.Transaction)", ""},
		disable("Proof: a refusal follows confirmed keys", "internal/submission/proof.go", "transaction.MayDependOnDeclaredKeys(d.Result)"),
		disable("Proof: no commitment to an unconfirmed request", "internal/submission/reply.go", "s.header.GetRules().WithholdsUnconfirmedRequests"),
	}...)
}
