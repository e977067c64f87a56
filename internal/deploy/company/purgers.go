package company

import (
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// checkNewPurgers refuses to give a member of a shared collection the means to delete protected records. The company's own
// approval of format 4 does not suffice, since that member can withhold its approval.
func (d *Directory) checkNewPurgers(collection *ledger.Collection, versions *wire.VersionRetention) error {
	approved := collection.FindApprovedRetention().GetPurgingCompanies()
	isNew := func(company uint32) bool { return !slices.Contains(approved, company) }
	if len(collection.Committee) == 1 || !slices.ContainsFunc(versions.GetPurgingCompanies(), isNew) || d.findConfirmedFormat(collection).GetRules().ProtectsFromPurges {
		return nil
	}
	return fmt.Errorf("before format 4, a purger can also delete the records that contracts protect; upgrade %q, and pass the states of "+
		`a cluster's orderers to "cordon company confirm"; or accept that with --purge-protected`, collection.Name)
}

// findConfirmedFormat returns a format that collection has reached, by its first block or by the states of f+1 orderers of a cluster.
func (d *Directory) findConfirmedFormat(collection *ledger.Collection) ledger.Format {
	format, parameters := ledger.NewGenesisHeader(collection).GetFormat(), d.company.Parameters
	for shard := range parameters.ShardCount {
		formats := make([]ledger.Format, parameters.OrdererCount())
		for index := range formats {
			state, _ := d.findNodeState(ledger.ClusterID{Company: d.company.GetID(), Shard: shard}.Orderer(index))
			for _, confirmed := range state.Collections {
				if confirmed.ID == collection.ID {
					formats[index] = confirmed.Format
				}
			}
		}
		slices.Sort(formats)
		format = max(format, formats[len(formats)-1-parameters.OrdererFaults])
	}
	return format
}
