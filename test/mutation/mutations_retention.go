package main

func init() {
	const table = "internal/orderer/retention/table.go"
	mutations = append(mutations, []mutation{
		{"Retention: every shard", table, "min(height, t.GetShardHeight(shard))", "min(height, t.GetShardHeight(shard*0))"},
		{"Retention: every member", table, "min(horizon, t.GetMemberHeight(seat))", "max(horizon, t.GetMemberHeight(seat))"},
		{"Retention: an honest partner", table, "seat, t.parameters.OrdererFaults+1,", "seat, 1,"},
		{"Retention: an honest horizon", table, "cluster, t.parameters.OrdererFaults+1,", "cluster, 1,"},
	}...)
}
