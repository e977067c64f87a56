// Package contracts holds the business rules of the vaccine supply chain, and says where each is installed.
package contracts

import (
	"embed"
	"strings"

	"pinegate.example/cordon/client"
)

//go:embed allocation.star checks.star events.star inventory.star lots.star orders.star shipping.star
var sources embed.FS

// ListNames returns the contracts of a collection of consortium.yaml.
func ListNames(collection string) []string {
	switch {
	case collection == "all":
		return []string{"events", "lots"}
	case collection == "allocation":
		return []string{"events", "allocation"}
	case strings.Contains(collection, "+supplier-"):
		return []string{"events", "orders"}
	case strings.Contains(collection, "+"):
		return []string{"events", "shipping"}
	default:
		return []string{"events", "inventory"}
	}
}

// ReadSource returns the source of the contract name, with its libraries.
func ReadSource(name string) ([]byte, error) { return client.ReadContractSource(sources, name+".star") }
