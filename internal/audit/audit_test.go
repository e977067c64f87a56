package audit

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"pinegate.example/cordon/internal/consensus"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/sim/fastcrypto"
	"pinegate.example/cordon/internal/wire"
)

const blockCount = pageBlockCount + 10

// fixture has the logs of a, which depends on a+b, which depends on all. Block n of each has one
// transaction and names block n of each dependency.
type fixture struct {
	t          *testing.T
	consortium *provision.Consortium
	directory  *ledger.Directory
	logs       map[string][]*wire.Block
}

// newFixture lets a quorum certify whatever edit makes of a header.
func newFixture(t *testing.T, edit func(collection string, height int, header *wire.Header)) *fixture {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, Companies: []string{"a", "b", "c"}, Collections: []provision.Collection{
		{Name: "a+b", Members: []string{"a", "b"}}, {Name: "all", Members: []string{"a", "b", "c"}},
	}}
	spec.AddPrivateCollections()
	f := &fixture{t: t, consortium: provisiontest.NewConsortium(fastcrypto.NewSuite(), spec), logs: map[string][]*wire.Block{}}
	f.directory = f.consortium.GetMember(1).Directory
	for _, collection := range f.directory.Collections {
		header := ledger.NewGenesisHeader(collection)
		for height := 1; height <= blockCount; height++ {
			vector := slices.Repeat([]uint64{uint64(height)}, len(collection.Dependencies))
			fields := &wire.Header{
				Term: 1, TimestampNs: int64(height), Sections: []*wire.SectionSummary{{TransactionCount: 1}, {}},
				DependencyHeights: vector, DependencyPositions: slices.Clone(vector),
			}
			edit(collection.Name, height, fields)
			header = f.directory.NewHeader(header, fields)
			f.logs[collection.Name] = append(f.logs[collection.Name], f.certifyHeader(header, wire.VoteKind_VOTE_KIND_FINALIZE))
		}
	}
	return f
}

func (f *fixture) certifyHeader(header *ledger.Header, kind wire.VoteKind) *wire.Block {
	collection := f.directory.FindCollection(ledger.CollectionID(header.Collection))
	ballot := consensus.Ballot{Kind: kind, Round: consensus.Round{Term: header.Term, Height: header.Height}, Hash: header.Hash}
	certificate := ballot.BuildVotes()
	for _, node := range f.consortium.Nodes {
		if id := ledger.NodeID(node.Node); id.Role() == ledger.RoleOrderer && id.Index() > 0 && collection.HasMember(id.Cluster().Company) {
			signer, err := f.directory.Suite.NewSigner(node.SigningSeed)
			require.NoError(f.t, err)
			certificate.Signatures = append(certificate.Signatures, &wire.Signature{Signer: node.Node, Signature: signer.Sign(ballot.Frame(collection.ID))})
		}
	}
	return &wire.Block{Header: header.Encoded, Certificate: certificate}
}

// verifyPages audits a on a simulated clock.
func (f *fixture) verifyPages(lastHeight uint64, fetchPage PageFetcher) (result Result, err error) {
	synctest.Test(f.t, func(t *testing.T) { result, err = VerifyLog(t.Context(), f.directory, 1, "a", lastHeight, fetchPage) })
	return result, err
}

// verifyLog audits a, whose orderer 0 serves firstLog and whose other orderers are honest.
func (f *fixture) verifyLog(firstLog []*wire.Block, lastHeight uint64) (Result, error) {
	return f.verifyPages(lastHeight, func(_ context.Context, orderer ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
		log := f.logs[collection]
		if orderer.Index() == 0 && collection == "a" {
			log = firstLog
		}
		log = log[min(int(firstHeight)-1, len(log)):]
		return log[:min(len(log), pageBlockCount)], nil
	})
}

func TestLyingOrdererIsNamedAndCannotShortenTheLog(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	honest, collection := f.logs["a"], f.directory.FindCollection(f.directory.ComputeCollectionID("a"))
	expected, err := f.verifyLog(honest, 0)
	if err != nil || expected.Position != blockCount || expected.DependencyHeights["all"] != blockCount || len(expected.Findings) > 0 {
		t.Fatalf("the honest log has the result %+v and the error %v", expected, err)
	}
	parent, err := f.directory.ParseHeader(collection, honest[4].Header)
	require.NoError(t, err)
	fork := f.directory.NewHeader(parent, &wire.Header{
		Term: 1, TimestampNs: 99, Sections: []*wire.SectionSummary{{}, {}}, DependencyHeights: parent.DependencyHeights, DependencyPositions: parent.DependencyPositions,
	})
	editCertificate := func(edit func(*wire.Votes)) []*wire.Block {
		certificate := &wire.Votes{}
		require.NoError(t, certificate.UnmarshalVT(wire.Encode(honest[5].Certificate)))
		edit(certificate)
		return []*wire.Block{{Header: honest[5].Header, Certificate: certificate}}
	}
	for _, test := range []struct {
		tail    []*wire.Block
		finding string
	}{
		{nil, ""},
		{[]*wire.Block{f.certifyHeader(fork, wire.VoteKind_VOTE_KIND_NOTARIZE)}, ""},
		{honest[6:], "does not follow its parent"},
		{[]*wire.Block{{Header: honest[5].Header}}, "unknown vote kind"},
		{[]*wire.Block{{Header: fork.Encoded, Certificate: honest[5].Certificate}}, "of another block"},
		{editCertificate(func(v *wire.Votes) { v.Signatures = v.Signatures[1:] }), "lacks a quorum"},
		{editCertificate(func(v *wire.Votes) { v.Signatures[0] = v.Signatures[1] }), "repeated"},
		{editCertificate(func(v *wire.Votes) { v.Signatures[0].Signature[0]++ }), "invalid signature"},
	} {
		result, err := f.verifyLog(slices.Concat(honest[:5], test.tail), 0)
		findings := strings.Join(result.Findings, "\n")
		if err != nil || result.Hash != expected.Hash || !strings.Contains(findings, test.finding) || strings.HasPrefix(findings, "a-s0-orderer0, in a: block 6") != (test.finding != "") {
			t.Errorf("result %+v and error %v, expected the whole log and the finding %q", result, err, test.finding)
		}
	}
	if result, err := f.verifyLog(honest, 5); err != nil || result.Hash != fmt.Sprintf("%x", parent.Hash[:]) {
		t.Errorf("an audit through block 5 has the result %+v and the error %v", result, err)
	}
	if _, err := f.verifyLog(honest, blockCount+1); err == nil {
		t.Error("an audit past the end of the log passed")
	}
}

func TestCertifiedInvalidVectorFailsTheAudit(t *testing.T) {
	for expected, edit := range map[string]func(collection string, header *wire.Header){
		"which no orderer has shown to be committed": func(collection string, header *wire.Header) {
			if collection == "a" {
				header.DependencyHeights[0]++
			}
		},
		"does not end the named block": func(collection string, header *wire.Header) {
			if collection == "a" {
				header.DependencyPositions[0]++
			}
		},
		"is lower than that of the block of a+b": func(collection string, header *wire.Header) {
			if collection == "a+b" {
				header.DependencyHeights[0]++
			}
		},
	} {
		f := newFixture(t, func(collection string, height int, header *wire.Header) {
			if height == blockCount {
				edit(collection, header)
			}
		})
		if result, err := f.verifyLog(f.logs["a"], 0); err == nil || !strings.Contains(err.Error(), expected) || result.Height != blockCount-1 {
			t.Errorf("height %d and error %v, expected %d and %q", result.Height, err, blockCount-1, expected)
		}
	}
}

func TestAuditIncludesBufferedCommit(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	for _, lastHeight := range []uint64{0, blockCount} {
		var startTime time.Time
		result, err := f.verifyPages(lastHeight, func(_ context.Context, _ ledger.NodeID, collection string, firstHeight uint64) ([]*wire.Block, error) {
			log := f.logs[collection]
			if startTime.IsZero() {
				startTime = time.Now()
			}
			if collection == "a" && time.Since(startTime) < time.Second {
				log = log[:len(log)-1]
			}
			log = log[min(int(firstHeight)-1, len(log)):]
			return log[:min(len(log), pageBlockCount)], nil
		})
		if err != nil || result.Height != blockCount {
			t.Errorf("lastHeight %d: the result is %+v and the error %v, expected height %d", lastHeight, result, err, blockCount)
		}
	}
}

func TestAuditWithoutAnAnswerFails(t *testing.T) {
	f := newFixture(t, func(string, int, *wire.Header) {})
	result, err := f.verifyPages(0, func(context.Context, ledger.NodeID, string, uint64) ([]*wire.Block, error) {
		return nil, errors.New("connection refused")
	})
	if require.ErrorIs(t, err, errNoAnswer); len(result.Findings) != 4 {
		t.Errorf("findings %q, expected one for each orderer", result.Findings)
	}
}

// Company c lacks a+b, but is no member of a until after the block that adds it.
func TestBlockThatAddsMemberNeedsClosedVector(t *testing.T) {
	f := newFixture(t, func(collection string, height int, header *wire.Header) {
		if collection == "a+b" && height == 2 {
			header.DependencyHeights[0]++
		}
	})
	a := &auditor{directory: f.directory, company: 1, fetchPage: f.servePages([4]int{1, 1, 1, 1})}
	log, dependencies := a.newChain(f.directory.FindCollection(f.directory.ComputeCollectionID("a"))), map[ledger.CollectionID]*chain{}
	for _, id := range log.collection.Supersets {
		dependencies[id] = a.newChain(f.directory.FindCollection(id))
	}
	log.advance(t.Context())
	previous := log.current
	log.advance(t.Context())
	log.current.Membership = &wire.Membership{AddedMembers: []*wire.AddedMember{{Company: 3, Height: 2}}}
	if err := checkVector(t.Context(), log, previous, dependencies); err == nil || !strings.Contains(err.Error(), "is lower than") {
		t.Errorf("the error is %v, expected a vector that is too low", err)
	}
}
