package main

func init() {
	mutations = append(mutations, []mutation{
		{"A reservation shows only a size class", "client/reservation.go",
			"seal.ComputePaddedSize(byteCount + byteCount/8 + 4)", "byteCount + byteCount/8 + 4"},
		{"A slow collection raises only its own delay", "internal/filter/deadline/delays.go",
			"own.value <= t.shared.value && !isFarTooLate &&", "!isFarTooLate || true ||"},
	}...)
}
