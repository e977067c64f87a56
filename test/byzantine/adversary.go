package byzantine

import (
	"slices"
	"testing"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/test/byzantine/control"
	"pinegate.example/cordon/test/harness"
)

const faultyNodePackage = "pinegate.example/cordon/test/byzantine/faultynode"

// Adversary controls the nodes of a deployment that run faultynode.
type Adversary struct {
	t          testing.TB
	deployment *harness.Deployment
}

// NewAdversary makes nodes run faultynode from their next start.
func NewAdversary(t testing.TB, d *harness.Deployment, nodes ...local.Node) *Adversary {
	t.Helper()
	for _, node := range nodes {
		d.StartOptions.NodeExecutables[node.Name] = harness.BuildExecutable(t, faultyNodePackage)
	}
	return &Adversary{t, d}
}

// SetVariant switches nodes to the named variant, to "honest" or to a fixed delay
// such as "delay-5ms", and waits until they have switched.
func (a *Adversary) SetVariant(name string, nodes ...local.Node) {
	a.t.Helper()
	for _, node := range nodes {
		if err := control.WriteVariantName(node.GetConfigPath(), name); err != nil {
			a.t.Fatal(err)
		}
	}
	for _, node := range nodes {
		harness.WaitUntil(a.t, func() error {
			log := a.deployment.ReadLog(node)
			if a.deployment.GetPID(node) == 0 {
				a.t.Fatalf("%s has exited; its log ends with:\n%s", node.Name, log[max(0, len(log)-4096):])
			}
			return control.CheckSelected(log, name)
		})
	}
}

// ForceLanes makes orderers send every batch that can travel in a lane through it, from their next start.
func (a *Adversary) ForceLanes(orderers ...local.Node) {
	a.t.Helper()
	for _, orderer := range orderers {
		if err := control.ForceLanes(orderer.GetConfigPath()); err != nil {
			a.t.Fatal(err)
		}
	}
}

// HasActed reports whether one of nodes has deviated from the protocol as the named variant.
func (a *Adversary) HasActed(name string, nodes ...local.Node) bool {
	return slices.ContainsFunc(nodes, func(node local.Node) bool { return control.HasActed(a.deployment.ReadLog(node), name) })
}
