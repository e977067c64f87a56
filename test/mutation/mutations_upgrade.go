package main

func init() {
	const format1 = "internal/storage/kv/pebblekv/format1.go"
	mutations = append(mutations, []mutation{
		{"Format: no format is skipped", "internal/ledger/change.go", "c.GetFormat() == parent.GetFormat()+1", "c.GetFormat() > parent.GetFormat()"},
		disable("Format: no link to an own node of v0.4.0", "internal/transport/wire_version.go", "version < format.GetWireVersion()"),
		{"Format: a rotation keeps it", "internal/ledger/change.go", "max(change.FormatVersion, parent.FormatVersion)", "change.FormatVersion"},
		disable("Format: the block of the change is empty", "internal/ledger/change.go", "header.CountBytes()+header.CountTransactions() > 0"),
		{"Format: earlier headers have no extension", "internal/ledger/header_fields.go", "rules.HasHeaderExtension", "true"},
		{"Format: no offer in wire version 4", "internal/orderer/approval_offer.go", "o.log.env.GetWireVersion(peer)", "wire.CurrentVersion"},
		disable("Format: an old client is not executed", "internal/submission/opened.go", "o.clientFormat < header.GetRules().MinClientFormat"),
		disable("Format: only a format change names format 4", "internal/ledger/change.go", "change.GetFormat() > Format3"),
		disable("Format: a new member has approved it", "internal/deploy/company/addition.go", "!plan.isApproved()"),
		{"Upgrade: current manifests", "internal/deploy/local/format_change.go", "directory.PublishManifest(exchangeDirectory)", "nil"},
		disable("Upgrade: a reissue verifies the credential", "internal/submission/credential.go", "verifier == nil || epoch != directory.FindCompany(ledger.CompanyID(c.Company)).GetAuthorityEpoch()"),
		disable("Upgrade: orderers reject profiles of format 1", "internal/deploy/company/revocation.go", "client.IsCertificateRetired"),
		disable("Upgrade: synced entries of format 1", format1, "syncedSequence > recoveredSequence"),
	}...)
}
