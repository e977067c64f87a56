package plan

import (
	"slices"

	"pinegate.example/cordon/internal/crypto/seal"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/submission"
)

// Scope is the executor's view of a collection.
type Scope struct {
	Company           ledger.CompanyID
	Shard, ShardCount int
	// HasFormat1Outcomes is true if the collection started in format 1.
	HasFormat1Outcomes bool
}

// Block is the plan of one block at one shard.
type Block struct {
	Scope
	Header *ledger.Header
	// Local is the shard section, and Cross the cross section.
	Local, Cross Section
	// Readers holds, by slot of Cross, the shards whose slices need the key's value.
	Readers []ShardSet
	// Sources are the other shards whose values this one needs, and Targets those that need its values.
	Sources, Targets ShardSet
	// Dependencies indexes the dependencies that this shard reads.
	Dependencies []int
	// Encapsulations holds the distinct ones of both sections.
	Encapsulations []seal.Encapsulation
}

// RevokedFunc reports whether the signer of a submission is revoked.
type RevokedFunc func(*submission.Opened) bool

// NewBlock plans a block as if no client were revoked. local and cross are the authenticated submissions of its sections.
func NewBlock(scope Scope, header *ledger.Header, local, cross []Submission, encapsulations []seal.Encapsulation) *Block {
	b := &Block{Scope: scope, Header: header, Encapsulations: encapsulations}
	b.Local, b.Cross = b.planSection(local, false, nil), b.planSection(cross, true, nil)
	b.selectSlice()
	for index := range b.Local.Keys {
		b.noteRead(b.Local.Keys[index].Space)
	}
	for index := range b.Cross.Keys {
		if key := &b.Cross.Keys[index]; int(key.Shard) == b.Shard {
			b.noteRead(key.Space)
		}
	}
	return b
}

func (b *Block) noteRead(space Space) {
	if dependency, isDependency := space.GetDependency(); isDependency && !slices.Contains(b.Dependencies, dependency) {
		b.Dependencies = append(b.Dependencies, dependency)
	}
}

// HasSubmissionTo reports whether cluster is the replying cluster of a submission of b, even of one that does not decrypt.
func (b *Block) HasSubmissionTo(cluster ledger.ClusterID) bool {
	isToCluster := func(entry Submission) bool { return entry.Source.GetReplyingCluster() == cluster }
	return slices.ContainsFunc(b.Local.submissions, isToCluster) || slices.ContainsFunc(b.Cross.submissions, isToCluster)
}

// HasCrossSubmissionFrom reports whether a cluster of company replies to a submission of the cross section.
func (b *Block) HasCrossSubmissionFrom(company ledger.CompanyID) bool {
	return slices.ContainsFunc(b.Cross.submissions, func(entry Submission) bool { return entry.Source.GetReplyingCluster().Company == company })
}

// ExcludeRevoked returns the plan in which revoked clients declare no key and take no share. That is b itself if it has
// none of them. isRevoked must describe the state before the block, which all shards have in common.
func (b *Block) ExcludeRevoked(isRevoked RevokedFunc) *Block {
	isExcluded := func(entry Submission) bool { return entry.Opened != nil && isRevoked(entry.Opened) }
	replansLocal := slices.ContainsFunc(b.Local.submissions, isExcluded)
	replansCross := b.Header.GetRules().PlansOnlyAdmitted && slices.ContainsFunc(b.Cross.submissions, isExcluded)
	if !replansLocal && !replansCross {
		return b
	}
	replanned := new(*b)
	if replansLocal {
		replanned.Local = b.planSection(b.Local.submissions, false, isRevoked)
	}
	if replansCross {
		replanned.Cross = b.planSection(b.Cross.submissions, true, isRevoked)
		replanned.selectSlice()
	}
	return replanned
}
