package wiring_test

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
)

func formatZones(machineCounts ...int) string {
	content := []byte("zones:\n")
	for zone, machineCount := range machineCounts {
		content = fmt.Appendf(content, "  z%d:\n", zone)
		for index := range machineCount {
			content = fmt.Appendf(content, "    - host-%d-%d\n", zone, index)
		}
	}
	return string(content)
}

func renderZones(shardCount, faultBound int, content string) (string, error) {
	inventory, err := wiring.ParseInventory("inventory.yaml", []byte(content))
	if err != nil {
		return "", err
	}
	parameters := ledger.Parameters{ShardCount: shardCount, OrdererFaults: faultBound, ExecutorFaults: faultBound, FilterFaults: faultBound}
	plan, err := wiring.BuildPlan(parameters, []wiring.Company{{ID: 1, Name: "a"}}, inventory)
	if err != nil {
		return "", err
	}
	return string(require.Value(plan.Render("table"))), nil
}

func TestNodesAreSpreadSoThatNoZoneStopsCluster(t *testing.T) {
	for _, test := range []struct {
		shardCount, faultBound int
		machineCounts          []int
	}{{1, 1, []int{3, 3, 3, 2}}, {1, 1, []int{1, 2, 4, 4}}, {4, 1, []int{4, 8, 16, 16}}, {4, 1, []int{11, 11, 11, 11}}, {1, 2, []int{1, 4, 8, 8}}} {
		table := require.Value(renderZones(test.shardCount, test.faultBound, formatZones(test.machineCounts...)))
		if strings.Count(table, "no cluster") != len(test.machineCounts) {
			t.Errorf("%+v: a zone's loss stops a cluster:\n%s", test, table)
		}
	}
}

func TestPlanNamesClusterThatZoneStops(t *testing.T) {
	for content, expected := range map[string]string{
		formatZones(4, 4, 3): "a-s0, which loses 2 orderers and tolerates 1",
		"machines: [" + strings.Repeat("{zone: north}, ", 9) + "{zone: south}, {zone: South}]": "south  a-s0, which loses 2 executors and tolerates 1",
	} {
		if table := require.Value(renderZones(1, 1, content)); !strings.Contains(table, expected) {
			t.Errorf("the plan lacks %q:\n%s", expected, table)
		}
	}
}

func TestInconsistentZonesAreRefused(t *testing.T) {
	for content, expected := range map[string]string{
		formatZones(3, 3, 3, 3):                     "zones has 12 items, expected 11",
		formatZones(3, 3, 3, 2) + "machines: [one]": "either machines or zones",
		"nodes: {a-s0-orderer0: {zone: north}}":     "a-s0-orderer1 has no zone",
		"zones: {north: [{zone: south}]}":           "is listed under zone north",
		"zones: {north: []}":                        "no machine",
	} {
		if _, err := renderZones(1, 1, content); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("the error is %v, expected %q", err, expected)
		}
	}
}
