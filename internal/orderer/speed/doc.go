// Package speed measures the round trips from an orderer to the other orderers of its cluster.
//
// One measurement serves all collections. It runs only while they commit blocks, so an idle
// orderer sends nothing. About another cluster, it believes only what f+1 of that cluster's orderers report.
package speed
