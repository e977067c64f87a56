package main

func init() {
	mutations = append(mutations, []mutation{
		{"A reservation shows only a size class", "client/reservation.go",
			"seal.ComputePaddedSize(byteCount + byteCount/8 + 4)", "byteCount + byteCount/8 + 4"},
		{"A partner's slow collections raise only their own delays", "internal/filter/deadline/estimator.go",
			"return !c.groups.hasGroup(group.groupIndex)", "return true"},
	}...)
}
