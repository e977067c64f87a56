package main

func init() {
	const (
		curve    = "internal/crypto/thresholddh/"
		exchange = "internal/executor/sessionkeys/"
		reshare  = "internal/deploy/reshare/"
	)
	mutations = append(mutations, []mutation{
		disable("Keys: canonical encapsulation", curve+"partial.go", "!isCanonical"),
		disable("Keys: encapsulation of small order", curve+"partial.go", "base.point.IsIdentity()"),
		{"Keys: cofactor of an encapsulation", curve + "partial.go", "base.point.MulByCofactor(&base.point)", ""},
		{"Keys: cofactor of a partial value", curve + "partial.go", "point: point.MulByCofactor(point)", "point: point"},
		disable("Keys: polynomial check", curve+"polynomial.go", "!differences[index].IsIdentity()"),
		{
			"Keys: unanimity needs all values", curve + "partial.go",
			"!= len(s.verificationKeys) {\n\t\treturn sharedPoint, false",
			"!= len(s.verificationKeys) {\n\t\treturn s.CombineProven(partials)",
		},
		{"Keys: proof", curve + "proof.go", ".Equal(challenge) == 1", ".Equal(challenge) >= 0"},
		{"Keys: weights depend on the values", curve + "proof.go", "transcript = append(transcript, partials[offset].Encoded[:]...)", ""},
		{"Keys: nonce depends on the statement", curve + "proof.go", "claim.computeHash(nonceDomain", "new(statement).computeHash(nonceDomain"},
		disable("Keys: verification keys in the subgroup", curve+"share.go", "!key.IsTorsionFree()"),
		disable("Keys: share matches the public key", curve+"share.go", "!bytes.Equal(derived[:], publicKey)"),
		disable("Keys: a dealer shares its own share", curve+"reshare.go", "dealtKey.Equal(dealerKey) != 1"),
		{"Keys: only proven values combine", exchange + "pending.go", "clear(partials)", ""},
		{"Keys: only encapsulations from the firewall", exchange + "server.go", "slices.Contains(committed, encapsulation)", "len(committed) >= 0"},
		{"Keys: only the own cluster is served", exchange + "exchange.go", "slices.Index(x.peerIDs, from)", "max(0, slices.Index(x.peerIDs, from))"},
		{"Keys: a polynomial per shard", "internal/keyring/deal.go", "executor.Cluster().Shard", "0"},
		{"Keys: a polynomial per company", "internal/keyring/deal.go", "executor.Cluster().Company", "0"},
		disable("Keys: executors get shares", "internal/deploy/provision/node_config.go", "findKeyFormat(collection, secret.KeyEpoch) != ledger.Format1"),
		{"Keys: resharing erases the old shares", reshare + "executor.go", "switchCollectionKeys(nodeConfig)", ""},
		disable("Keys: confirmed shares survive", reshare+"executor.go", "!bytes.Equal(share, confirmed)"),
		disable("Keys: one confirmation per release share", reshare+"executor.go", "!areSecretsEqual(secrets, *destination)"),
		{"Keys: confirmations cover the dealings", reshare + "transcript.go", "append(content, digest[:]...)", "append(content, digest[:0]...)"},
		disable("Keys: stored encapsulations serve their key epoch", "internal/executor/release/encapsulations.go", "record.ParsedHeader.KeyEpoch != keyEpoch"),
		disable("Keys: an outdated block awaits no sessions", "internal/executor/inbox.go", "i.isOutdated(pending.copies[0].header)"),
		disable("Keys: MAC key is intact", "internal/keyring/key.go", "!bytes.Equal(computeMACKeyCheck(publicKey), secret.Share.MacKeyCheck)"),
		disable("Keys: every peer is asked in the end", exchange+"lease.go", "l.timeoutCount > maxSelectiveTimeouts"),
		disable("Keys: serving budget", exchange+"server.go", "to.pauseTimer.IsRunning()"),
		{"Keys: a reload stops waiting for sessions", "internal/executor/release/outbox.go", "link.retryTimer.Reset(sessionTimeout)", ""},
	}...)
}
