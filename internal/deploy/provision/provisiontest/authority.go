package provisiontest

import (
	"crypto/rand"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// RotateAuthority returns a copy of member's directory in which its company has a second authority key, and the signers of both epochs.
func RotateAuthority(member *provision.Member, keptDigests ...ledger.Hash) (_ *ledger.Directory, signers [2]crypto.Signer) {
	suite, encoded, seed := member.Directory.Suite, proto.CloneOf(member.EncodeOrdererDirectory()), make([]byte, crypto.SeedSize)
	_, _ = rand.Read(seed) // crypto/rand.Read never fails.
	authority := &wire.Authority{AuthorityKey: require.Value(crypto.DerivePublicKey(seed))}
	for _, digest := range keptDigests {
		authority.KeptDigests = append(authority.KeptDigests, digest[:])
	}
	ledger.FindEncodedCompany(encoded, member.GetID()).LaterAuthorities = []*wire.Authority{authority}
	return require.Value(ledger.NewDirectory(encoded, suite)), [2]crypto.Signer{require.Value(suite.NewSigner(member.AuthoritySeed)), require.Value(suite.NewSigner(seed))}
}
