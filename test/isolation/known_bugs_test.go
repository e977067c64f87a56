//go:build linux

package isolation

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/separation"
)

// The filter takes an orderer's address, so its kernel answers the executor's probe although the wiring is correct.
func TestKnownBugNeighborsARPAnswerPreventsStart(t *testing.T) {
	r, executor := startRehearsal(t), maker.Executor(0)
	r.expectFindings(executor, nil, "--checks", "link-layer")
	r.runProgram(r.getName(maker.Filter(1, 0)), "add-address", "eth1", r.listAddresses(maker.Orderer(0))[0]+"/32")
	var violation error
	if finding := r.verifyMachine(executor, "--checks", "link-layer")[separation.CheckLinkLayer]; finding != "" {
		r.expectRefusal(executor, "is forbidden but answers on eth0")
		violation = errors.New("one faulty filter keeps an executor from starting: " + finding)
	}
	require.ExpectFailure(t, violation, "is forbidden but answers")
}
