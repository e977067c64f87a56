package operations

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// The supplier approves no retention, so the maker's segments mix pruned blocks with blocks that stay.
func TestOperationsRetention(t *testing.T) {
	w := harness.NewWorkload(twoCompanies)
	for index := range w.Phases[0].Mix {
		if entry := &w.Phases[0].Mix[index]; entry.Collections[0] == "maker" {
			entry.Weight *= 30
		}
	}
	c := startConsortiumWith(t, w)
	observer, outdated, restored := c.FindNode("maker-s0-orderer0"), c.FindNode("maker-s0-orderer1"), c.FindNode("maker-s0-orderer2")
	c.runCommand("node backup --config %s --output %s", outdated.GetConfigPath(), c.getPath("early"))
	expectFailure(t, "such as 30d", "collection", "retain", "--dir", c.GetCompanyDirectory("maker"), "--collection", "maker", "--log", "3m")
	for _, name := range []string{"maker", "maker", "maker+supplier"} {
		c.runAs("maker", "collection retain --collection %s --log 2s", name)
	}
	firstSegments := listSegments(observer)
	c.updateNodes("maker")
	harness.WaitUntil(t, func() error {
		if c.GetCollectionStatuses(observer)["maker"].FirstHeight == 1 {
			return fmt.Errorf("%s has pruned nothing", observer.Name)
		}
		return nil
	})
	c.KillNodes(observer)
	c.StartNodes(observer)
	harness.WaitUntil(t, func() error {
		if segments := listSegments(observer); slices.Contains(segments, firstSegments[0]) {
			return fmt.Errorf("%s still has its first segment among %q", observer.Name, segments)
		}
		return nil
	})
	if shared := c.GetCollectionStatuses(observer)["maker+supplier"]; shared.FirstHeight != 1 {
		t.Errorf("the shared collection has the status %+v, expected its whole log", shared)
	}

	// A backup from before the horizon is abandoned for an anchor, and a pruned one is restored.
	c.runCommand("node backup --config %s --output %s", observer.GetConfigPath(), c.getPath("pruned"))
	for node, name := range map[local.Node]string{outdated: "early", restored: "pruned"} {
		c.KillNodes(node)
		expectFailure(t, "has a retention", "node", "replay", "--config", node.GetConfigPath())
		harness.EraseDisk(t, node.GetDataDirectory())
		c.runCommand("node restore --config %s %s", node.GetConfigPath(), c.getPath(name))
		c.StartNodes(node)
	}
	if others := c.ReadLog(restored) + c.ReadLog(observer); !strings.Contains(c.ReadLog(outdated), "which continues at block") ||
		strings.Contains(others, "which continues at block") || strings.Contains(others+c.ReadLog(outdated), "corrupt") {
		t.Errorf("expected that only %s continues at an anchor, and that no store is discarded", outdated.Name)
	}
	c.finishAndCheck(observer, outdated, restored)
	if private, shared := c.auditLog("maker"), c.auditLog("maker+supplier", "--company=maker"); private.FirstHeight == 1 || shared.FirstHeight != 1 {
		t.Errorf("the audits start at the blocks %d and %d, expected the private horizon and 1", private.FirstHeight, shared.FirstHeight)
	}
}

func listSegments(node local.Node) []string {
	return require.Value(filepath.Glob(filepath.Join(node.GetDataDirectory(), "batches-*")))
}
