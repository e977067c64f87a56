package isolation

import (
	"testing"

	"pinegate.example/cordon/internal/deploy/namespaces"
	"pinegate.example/cordon/internal/separation"
	"pinegate.example/cordon/internal/wire"
)

func TestPartnerWithTheSameInnerAddressIsNoFinding(t *testing.T) {
	r, orderer := startRehearsal(t), maker.Orderer(0)
	// The other orderer answers for its inner address on the consortium segment.
	r.runProgram(r.getName(maker.Orderer(1)), "add-address", "eth1", r.listAddresses(orderer)[1]+"/32")
	r.expectFindings(orderer, nil, "--checks", "link-layer")
}

func TestCableBetweenSegmentsOfNeighborsIsDetected(t *testing.T) {
	r, executor := startRehearsal(t), maker.Executor(0)
	// With one shard and no partner, every machine on these segments is a neighbor.
	r.editConfig(executor, func(c *wire.NodeConfig) { c.Wiring.ForbiddenEndpoints = nil })
	r.expectFindings(executor, nil)
	r.runProgram(namespaces.SwitchesName, "connect-switches", "maker-s0-link2", "maker-execution")
	r.expectFindings(executor, findings{separation.CheckLinkLayer: "this machine's eth1"})
}
