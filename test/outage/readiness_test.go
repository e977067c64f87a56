package outage

import (
	"fmt"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/test/harness"
)

func TestNodeWithoutRequiredLinksIsNotReady(t *testing.T) {
	d := harness.Start(t, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 2}))
	for _, test := range []struct{ observer, killed string }{
		{"s0-orderer0", "s0-row0-filter0 s0-row0-filter1"},
		{"s0-orderer0", "s0-orderer1 s0-orderer2"},
		{"s0-row0-filter0", "s0-orderer0 s0-orderer1 s0-orderer2 s0-orderer3"},
		{"s0-row0-filter0", "s0-row1-filter0 s0-row1-filter1"},
		{"s0-row1-filter0", "s0-row0-filter0 s0-row0-filter1"},
		{"s0-row1-filter0", "s0-executor0 s0-executor1"},
		{"s0-executor0", "s0-row1-filter0 s0-row1-filter1"},
		{"s0-executor0", "s1-executor0 s1-executor1"},
	} {
		observer, killed := d.FindNode("a-"+test.observer), []local.Node{}
		for name := range strings.FieldsSeq(test.killed) {
			killed = append(killed, d.FindNode("a-"+name))
		}
		d.KillNodes(killed[1:]...)
		d.WaitUntilReady(observer)
		d.KillNodes(killed[0])
		harness.WaitUntil(t, func() error {
			if status, err := d.FetchStatus(observer); err != nil || status.Ready {
				return fmt.Errorf("%s is ready without %s, or has the error %w", observer.Name, test.killed, err)
			}
			return nil
		})
		d.StartNodes(killed...)
		d.WaitUntilReady(d.Nodes...)
	}
}
