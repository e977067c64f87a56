package main

func init() {
	const verify, consistency = "internal/storage/records/genesis_verify.go", "internal/deploy/update/consistency.go"
	mutations = append(mutations, []mutation{
		disable("Imported table matches its manifest", verify, "!a.manifest.ChunkList.matchesChunk(index, chunk)"),
		disable("Imported records match the descriptor", "internal/keyring/genesis.go", "!key.IsGenesisRoot(collection, shard, artifact.Root)"),
		disable("Update has the company's signature", "internal/deploy/envelope/envelope.go", "!verifier.Verify(e.frameFields(), e.Signature)"),
		disable("Update is for this node", "internal/deploy/envelope/envelope.go", "e.Node != node"),
		disable("Envelope key: not from an earlier certificate", "internal/deploy/company/envelope_keys.go", "revision < known.Revision"),
		disable("Updater: at most the signed size", "internal/deploy/updater/spool.go", "byteCount > s.remainingBytes"),
		disable("Update keeps approvals", consistency, "!isKept"),
		disable("Update keeps orderer keys", consistency, "!extendsOrdererKeys(held, updated)"),
		disable("Update keeps collection keys", consistency, "!proto.Equal(updated.Share, held.GetShare())"),
		disable("Update omits key epochs only after a recovery", consistency, "!mayBeOmitted"),
		disable("Update introduces only new collections", "internal/deploy/update/merge.go", "held != nil"),
	}...)
}
