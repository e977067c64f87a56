package main

// These checks bind a proof, credential, approval, store or certificate to its context.
func init() {
	const proof, opened = "internal/submission/proof.go", "internal/submission/opened.go"
	const approvals, origin = "internal/contract/approval_order.go", "internal/migrate/origin.go"
	const divergence, retirement = "internal/executor/divergence.go", "internal/transport/retirement.go"
	mutations = append(mutations, []mutation{
		{"Binding: a proof is of a final reply", proof, "{replyFinal, replyOfFormat1}", "{replyFinal, replyOfFormat1, replyNotFinal}"},
		disable("Binding: a proof of format 1 shows execution", proof, "d.Result == nil && len(d.Dependencies) == 0"),
		disable("Binding: a result of format 1 is final", proof, "d.Result.GetVerdict() == wire.Verdict_VERDICT_NOT_EXECUTED"),
		disable("Binding: no load outside the scope", "internal/executor/prepare/prefetch.go", "!entry.Opened.IsInScope(index, header)"),
		{"Binding: a wildcard covers no later collection", "internal/submission/credential.go",
			"s == 0 && collection.Format == ledger.Format1", "s == 0"},
		{"Binding: a wildcard reads no later dependency", opened, "return o.isCoveredByWildcard(id)", "return true"},
		{"Binding: an approval follows the company's last", approvals, "max(last.GetPosition(),", "max(0,"},
		{"Binding: an approval follows the installation", approvals, "GetInstalledVersion(entry).GetPosition()", "0"},
		{"Binding: an evicted base still supersedes", approvals, "max(oldest.Position, evicted.GetPosition())", "0"},
		disable("Binding: the owner of a store", "internal/daemon/owner.go", "string(stored.Value) != expected"),
		disable("Binding: an orderer's first block", "internal/orderer/store_origin.go",
			"!bytes.Equal(header.ParentHash, collection.GenesisHash[:])"),
		disable("Binding: an executor's first block", divergence, "ledger.Hash(first.ParsedHeader.ParentHash) != ledger.NewGenesisHeader(w.collection).Hash"),
		{"Binding: an executor's first bundle", divergence, "w.checkFirstBundle(stored.sequence)", "nil"},
		disable("Binding: a passed checkpoint", divergence, "!w.isCheckpointDigest(checkpoint, ledger.Hash(successor.PreviousDigest))"),
		disable("Binding: the collections of format 1", origin, "!slices.ContainsFunc(directory.Collections, isStored)"),
		disable("Binding: the import of format 1", origin, "isForeignRoot(collection, records.GenesisRoot(root.Value))"),
		disable("Binding: the first block of format 1", origin, "!bytes.Equal(header.ParentHash, collection.GenesisHash[:])"),
		{"Binding: a delegation's collection", "internal/ledger/delegation.go", "c.GenesisHash[:], ", ""},
		{"Binding: a delegation's orderer", "internal/ledger/delegation.go", "(nil, uint32(orderer))", "(nil, 0)"},
		{"Binding: a delegation's signature", "internal/ledger/delegation.go", "|| !delegator.Verify(", "|| false && !delegator.Verify("},
		disable("Binding: a configuration's checksum", "internal/config/checksum.go", "!bytes.Equal(config.Checksum, computeChecksum(config))"),
		disable("Binding: a configuration needs a checksum", "internal/config/config.go", "!hasChecksum"),
		{"Binding: a retirement outlasts a restart", retirement, "maps.Copy(g.byNode, stored)", "maps.Copy(stored, stored)"},
		disable("Binding: a retirement closes connections", retirement, "l != nil && l.connection != nil"),
		{"Audit: f+1 orderers hold the last block", "internal/audit/confirm.go", "holderCount > c.directory.OrdererFaults", "holderCount > 0"},
	}...)
}
