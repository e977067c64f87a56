package main

func init() {
	const withheld, signature = "internal/deploy/company/withheld_keys.go", "internal/transport/node_signature.go"
	mutations = append(mutations, []mutation{
		{"Node state: the authority's certificate", signature, "FindIssuer(company, certificate); err != nil", "FindIssuer(company, certificate); false"},
		disable("Node state: the node's certificate", signature, "getCertificateIdentity(certificate) != formatIdentity(node)"),
		disable("Node state: a current certificate", signature, "getCertificateGeneration(certificate) < generation"),
		disable("Node state: the signature", signature, "certificate.CheckSignature(x509.PureEd25519, message, signature) != nil"),
		disable("Node state: ends with a replacement", "internal/deploy/company/node_states.go", "stored.CertificateGeneration != d.getCertificateGeneration(node)"),
		{"Node state: confirms a public key", "internal/deploy/nodestate/state.go", "bytes.Equal(key.PublicKey, publicKey)", "bytes.Equal(nil, nil)"},
		disable("Node state: g+1 confirmations", withheld, "len(unconfirmed) > parameters.ExecutorFaults"),
		disable("Node state: a share without a copy", withheld, "slices.Contains(key.ExecutorsWithoutCopy, executor)"),
		disable("Node state: withheld approvals", "internal/deploy/provision/member.go", "slices.Contains(a.WithheldKeyEpochs, change.KeyEpoch)"),
		disable("Format approval: every node's program", "internal/deploy/company/format_approval.go", "state.NewestFormat < ledger.CurrentFormat"),
		disable("Format approval: current states", "internal/deploy/company/format_approval.go", "state.Revision != d.state.Revision"),
		{"Format approval: before a new collection", "internal/deploy/company/format_approval.go", "GetApprovedFormat(), ledger.Format2)", "GetApprovedFormat(), ledger.Format3)"},
	}...)
}
