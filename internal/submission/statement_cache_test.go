package submission

import (
	"testing"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

func TestRememberedStatementServesOnlyItsBytesAndCluster(t *testing.T) {
	session := &Session{collection: &ledger.Collection{ID: 1}}
	for _, sequence := range []uint64{1, 1, 2} {
		encoded := wire.Encode(&wire.Statement{Collection: 1, Company: 1, Sequence: sequence})
		statement, err := session.parseStatement(ledger.ClusterID{Company: 1}, encoded)
		if err != nil || statement.Sequence != sequence {
			t.Errorf("statement %d was decoded as %v, with error %v", sequence, statement, err)
		}
		if _, err := session.parseStatement(ledger.ClusterID{Company: 1, Shard: 1}, encoded); err == nil {
			t.Errorf("statement %d of shard 0 was accepted from shard 1", sequence)
		}
	}
}
