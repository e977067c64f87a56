package main

func init() {
	const blockTime, stale = "internal/ledger/block_time.go", "client/stale_refusal.go"
	mutations = append(mutations, []mutation{
		disable("Retries: a step back becomes a debt", blockTime, "parent.GetRules().RepaysClockErrors"),
		disable("Retries: the debt follows from the parent", blockTime, "header.LogTimeDebtNs != debtNs"),
		disable("Retries: orderers reject a distant expiry", "internal/orderer/admission/intake.go",
			"ledger.ExceedsMaxLifetime(&submission.Envelope, in.log.GetAdmissionTime())"),
		disable("Retries: the SDK signs no distant expiry", "client/expiry.go", "latest.Before(expiry)"),
		disable("Retries: executors check the versions first", "internal/executor/apply/transaction.go", "r.environment.Rules.ChecksVersionsFirst"),
		{"Retries: the SDK settles a stale refusal", stale, "case !refusal.isStale(snapshot):", "case true:"},
		disable("Retries: the lock of format 2 refuses a reuse", "client/key_owner.go", "ownership == ownershipNone"),
		disable("Retries: a restart drops the cached contracts", "client/restart.go", "position < c.restartPosition.Load()"),
	}...)
}
