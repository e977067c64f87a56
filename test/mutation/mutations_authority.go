package main

func init() {
	const company, envelope = "internal/deploy/company/", "internal/deploy/envelope/envelope.go"
	mutations = append(mutations, []mutation{
		disable("Authority: a node needs the pinned key", envelope, "ledger.VerifyAuthorityChain(crypto.NewSuite(), signer, held, firstPin) != nil"),
		disable("Authority: a node refuses the replaced key", envelope, "!ledger.ExtendsAuthorities(signer, held)"),
		disable("Authority: an update installs only its signer", envelope, "ledger.ComputeAuthorityFingerprint(manifest) != ledger.ComputeAuthorityFingerprint(signer)"),
		{"Authority: only the first update discards others", envelope, " && ledger.GetAuthorityEpoch(signer) > ledger.GetAuthorityEpoch(company)", ""},
		{"Authority: no update replaces the pin", "internal/deploy/update/merge.go", "len(merged.AuthorityPin) == 0", "true"},
		{"Authority: a retired CA is not trusted", "internal/ledger/authority.go", "company.TLSAuthorities[manifest.FirstTrustedEpoch:]", "company.TLSAuthorities"},
		{"Authority: an earlier key signs only what is kept", "internal/ledger/authority.go", "isKept && earlier.Verify", "earlier.Verify"},
		{"Authority: a change needs the key of its block", "internal/ledger/change.go", "signatures[index]}, firstEpoch, lastEpoch)", "signatures[index]}, 0, lastEpoch)"},
		{"Authority: a block trusts only its credentials", "internal/submission/opened.go", "epochs.TrustsCredentials(ledger.CompanyID(o.credential.Company), epoch)", "epoch >= 0"},
		{"Authority: an attestation needs the key of its block", "internal/contract/message.go", "e.AuthorityEpochs.RevertCompany(company)", "company"},
		disable("Authority: no collection starts with a replaced key", company+"agreement.go", "ledger.AuthorityEpochs(descriptor.AuthorityEpochs).Find(ledger.CompanyID(manifest.Id)).GetEpoch() < ledger.GetAuthorityEpoch(manifest)"),
		{"Authority: an addition names the new member's key", "internal/deploy/provision/addition.go", ", AuthorityEpoch: epoch}", "}"},
		{"Authority: the replaced CA redirects no update", company + "envelope_keys.go", " || len(known.PublicKey) > 0 && d.hasEarlierIssuer(state.Certificate)", ""},
	}...)
}
