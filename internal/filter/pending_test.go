package filter

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// Otherwise the neighbor whose copy is verified first could choose whether the filter must request the body.
func TestCertifiedReleaseTakesCopiesUntilItHasBody(t *testing.T) {
	window := newPacedWorld(t, 1, nil).getFilter(testCluster.Filter(0, 0)).collections[0].releases.pending
	statement, release := &ledger.Statement{}, &wire.Release{Body: []byte("body")}
	statement.Sequence, statement.ReplyCount = window.first, 1
	entry := window.addCopy(0, statement, nil, nil, nil)
	entry.certified = &certifiedRelease{statement: statement}
	if window.addCopy(1, statement, release.Body, nil, nil) != entry || string(entry.copies[1].body) != "body" {
		t.Fatal("a release that is certified without its body refused a copy with the body")
	}
	entry.certified.body = release.Body
	if window.addCopy(0, statement, release.Body, nil, nil) != nil {
		t.Error("a complete release took another copy")
	}
}
