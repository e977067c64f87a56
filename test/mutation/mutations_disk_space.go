package main

// These checks keep the disk space that a repair or a recovery needs.
func init() {
	const reserve, space = "internal/daemon/repair_reserve.go", "internal/executor/statesync/space.go"
	mutations = append(mutations, []mutation{
		{"Disk space: lost bodies are holes", "internal/storage/files/disk.go",
			"err := f.file.Truncate(f.size.Load() + byteCount)", "_, err := f.file.WriteAt(make([]byte, byteCount), f.size.Load())"},
		disable("Disk space: no reserve during a recovery", reserve, "durable.IsAbsent(string(getRepairReserve(dataDirectory)))"),
		disable("Disk space: a new reserve does not fill the disk", reserve, "freeBytes < 2*missingBytes"),
		disable("Disk space: a snapshot waits for the other collections", space, "waited < maxCostWait"),
		disable("Disk space: the history is reserved", space, "!s.isReservingSpace"),
	}...)
}
