package stream

import "pinegate.example/cordon/internal/ledger"

// The primary senders of a filter of row 0 are the orderers that write it each awaited block at once.
// They are the first healthy ones in the filter's order of preference. Each orderer decides that by itself.

// CountPrimarySenders returns a count that includes an honest orderer, and makes every orderer a primary sender of some filter.
func CountPrimarySenders(parameters ledger.Parameters) int {
	return max(parameters.OrdererFaults+1, (parameters.OrdererCount()+parameters.RowCount()-1)/parameters.RowCount())
}

// ListPreferredSenders returns the orderers of filter's cluster in its order of preference. The filters of a row prefer different
// orderers, and no consecutive ones, because consecutive voters and their followers deliver a block at about the same time.
func ListPreferredSenders(parameters ledger.Parameters, filter ledger.NodeID) (orderers []ledger.NodeID) {
	stride := min(parameters.RowCount(), parameters.OrdererCount())
	for offset := range stride {
		for index := (filter.Index() + offset) % stride; index < parameters.OrdererCount(); index += stride {
			orderers = append(orderers, filter.Cluster().Orderer(index))
		}
	}
	return orderers
}

// NewPrimarySenderCheck returns Deferrer.IsPrimarySender for the orderer self. isHealthy takes the other orderers of its cluster.
func NewPrimarySenderCheck(parameters ledger.Parameters, self ledger.NodeID, isHealthy func(ledger.NodeID) bool) func(ledger.NodeID) bool {
	var preferredByFilter [][]ledger.NodeID
	for _, filter := range parameters.ListInnerNeighbors(self) {
		preferredByFilter = append(preferredByFilter, ListPreferredSenders(parameters, filter))
	}
	return func(filter ledger.NodeID) bool {
		healthyCount := 0
		for _, orderer := range preferredByFilter[filter.Index()] {
			if orderer == self {
				break
			}
			if isHealthy(orderer) {
				healthyCount++
			}
		}
		return healthyCount < CountPrimarySenders(parameters)
	}
}
