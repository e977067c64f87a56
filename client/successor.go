package client

// OpenSuccessor is Open for a profile that replaces c's, such as a renewed one. Reads of the result
// see the positions in all of c's receipts, also later ones. c stays open.
func (c *Client) OpenSuccessor(profilePath string, opts ...Option) (*Client, error) {
	successor, err := Open(profilePath, opts...)
	if err != nil {
		return nil, err
	}
	for name, target := range c.engine.getCatalog().collections {
		if next := successor.engine.getCatalog().collections[name]; next != nil && next.GenesisHash == target.GenesisHash {
			own := c.getAccount(target)
			own.successor.Store(successor.getAccount(next))
			own.observePosition(own.position.Load())
		}
	}
	return successor, nil
}
