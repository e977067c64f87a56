package supplement

import (
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// MaxCredentialCount bounds the credentials in one wire.SupplementSet, whose signatures then take 16 MB.
const MaxCredentialCount = 250_000

const movesDomain, collectionsDomain = "orderer-moves", "followed-collections"

// SignMoves returns wire.SupplementSet.Moves.
func SignMoves(authority crypto.Signer, moves *wire.OrdererMoves) *wire.SupplementPart {
	return signPart(authority, movesDomain, wire.Encode(moves))
}

// SignCollections returns wire.SupplementSet.Collections.
func SignCollections(authority crypto.Signer, collections *wire.FollowedCollections) *wire.SupplementPart {
	return signPart(authority, collectionsDomain, wire.Encode(collections))
}

func signPart(authority crypto.Signer, domain string, content []byte) *wire.SupplementPart {
	return &wire.SupplementPart{Content: content, Signature: authority.Sign(ledger.FrameMessage(domain, content))}
}

// ApplyScope returns a copy of template that has the collection and the readable dependencies of scope. Either may be nil.
func ApplyScope(template, scope *wire.Credential) *wire.Credential {
	credential := &wire.Credential{}
	if template != nil {
		credential = proto.CloneOf(template)
	}
	credential.Collection, credential.ReadableDependencies = scope.GetCollection(), scope.GetReadableDependencies()
	credential.ReadsDescriptorDependencies = scope.GetReadsDescriptorDependencies()
	return credential
}

// Follower is a client that gets credentials for later collections.
type Follower struct {
	Fingerprint transport.Fingerprint
	// Template is any of its credentials, without a scope.
	Template *wire.Credential
}

// SignCohort signs, for each of followers, the credential with each element of scopes that scopeIndexes names.
func SignCohort(authority crypto.Signer, followers []Follower, scopes []*wire.Credential, scopeIndexes []uint32) *wire.SupplementCohort {
	entries := make([][]byte, len(followers))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index, follower := range followers {
		group.Go(func() error {
			entries[index] = follower.Fingerprint[:]
			for _, scopeIndex := range scopeIndexes {
				signed := submission.IssueCredential(authority, ApplyScope(follower.Template, scopes[scopeIndex]))
				entries[index] = append(entries[index], signed.Signature[:crypto.SignatureSize]...)
			}
			return nil
		})
	}
	_ = group.Wait() // No function fails.
	return &wire.SupplementCohort{ScopeIndexes: scopeIndexes, Clients: slices.Concat(entries...)}
}
