//go:build linux

package isolation

import (
	"testing"

	"pinegate.example/cordon/internal/separation"
	"pinegate.example/cordon/internal/wire"
)

// The filter takes an orderer's address, so its kernel answers the executors' probes although the wiring is correct.
func TestNeighborsARPAnswerPreventsNoRestart(t *testing.T) {
	r, started, verified, unverified := startRehearsal(t), maker.Executor(0), maker.Executor(1), maker.Executor(2)
	unitFlags, forged := []string{"--checks", "link-layer", "--at-start"}, findings{separation.CheckLinkLayer: "is forbidden but answers on eth0"}
	r.startAlone(started)
	r.KillNodes(r.GetNode(started))
	r.expectFindings(verified, nil, unitFlags...)
	r.runProgram(r.getName(maker.Filter(1, 0)), "add-address", "eth1", r.listAddresses(maker.Orderer(0))[0]+"/32")

	r.startAlone(started)
	r.expectFindings(verified, nil, unitFlags...)
	r.expectFindings(verified, forged, "--checks", "link-layer")
	r.expectFindings(unverified, forged, unitFlags...)
	r.expectRefusal(unverified, forged[separation.CheckLinkLayer])
	r.editConfig(verified, func(c *wire.NodeConfig) { c.Wiring.Interfaces[0].Segment = "another" })
	r.expectRefusal(verified, forged[separation.CheckLinkLayer])
}
