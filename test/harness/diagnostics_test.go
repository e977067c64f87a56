package harness

import (
	"testing"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/node/host"
)

func TestLargestLagIsFoundInAnyCollection(t *testing.T) {
	buildStatus := func(privateHeight, sharedHeight uint64) *host.Status {
		status := &host.Status{}
		status.Collections = []node.CollectionStatus{{Name: "a", Height: privateHeight}, {Name: "a+b", Height: sharedHeight}}
		return status
	}
	statuses := []*host.Status{nil, buildStatus(8, 100), buildStatus(10, 60), buildStatus(10, 99)}
	if index, blockCount := findLargestLag(statuses); index != 2 || blockCount != 40 {
		t.Errorf("status %d lags by %d blocks, expected status 2 and 40 blocks", index, blockCount)
	}
}
