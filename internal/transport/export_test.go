package transport

// MaxSilentIntervals is maxSilentIntervals.
const MaxSilentIntervals = maxSilentIntervals

// CheckActivity ends a heartbeat interval early.
func (n *Network) CheckActivity() { n.checkActivity() }

// ExhaustKeys makes every connection reach maxConnectionBytes.
func (n *Network) ExhaustKeys() {
	for _, c := range n.connections {
		c.readBytes = maxConnectionBytes
	}
}
