package client

import "fmt"

// GetPrivateCollection returns the name of the collection whose only member is the client's company.
// That is the company's name, unless the consortium file renames it.
func (c *Client) GetPrivateCollection() (string, error) {
	for name, collection := range c.engine.getCatalog().collections {
		if len(collection.Committee) == 1 && collection.HasMember(c.engine.company.ID) {
			return name, nil
		}
	}
	return "", fmt.Errorf("%w: the profile lacks the private collection of %s", ErrUnknownCollection, c.GetCompany())
}
