package main

func init() {
	const plan, certificate = "internal/deploy/restoreplan/plan.go", "internal/consensus/restart.go"
	mutations = append(mutations, []mutation{
		disable("Restore: a quorum of voters", plan, "len(voters) < quorumSize"),
		disable("Restore: every pending batch", plan, "len(cluster.selectWitnesses()) < quorumSize"),
		disable("Restore: a complete block", plan, "p.orderers.selectShard(shard).getMaxHeight() < height"),
		disable("Restore: only a private collection", certificate, "!isAlone || ballot.Kind != kindFinalize"),
		disable("Restore: no vote in an earlier epoch", certificate, "c.Genesis.Restarts.GetPosition() < c.collection.Restarts.GetPosition()"),
		{"Restore: votes name the restart", certificate, "c.Genesis.Restarts.ComputeSigningID(c.collection.ID)", "c.collection.ID"},
		disable("Restore: no proposed restart", "internal/consensus/proposal.go", "e.Header.IsRestart()"),
		disable("Restore: a chunk's hash", "internal/backup/chunks.go", "!bytes.Equal(hash[:], c.hash)"),
		disable("Restore: an executor's bases", plan, "height < s.MinResumeHeight"),
		disable("Restore: a dependent's later read", "internal/deploy/restoreplan/closure.go", "last.DependencyHeights[entry] > tip.Height"),
		{"Restore: a suspended client", "internal/transport/revoked_clients.go", " || isSuspended(n.clientSuspension, certificate)", ""},
	}...)
}
