package main

func init() {
	mutations = append(mutations, []mutation{
		{"A reservation shows only a size class", "client/reservation.go",
			"seal.ComputePaddedSize(byteCount + byteCount/8 + 4)", "byteCount + byteCount/8 + 4"},
		{"A punctual collection does not queue", "internal/filter/deadline/queue.go",
			"!deadline.AcceptedAt.Before(q.collections[index].overloadedUntil)", "false"},
	}...)
}
