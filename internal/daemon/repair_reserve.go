package daemon

import (
	"context"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/batchlog"
	"pinegate.example/cordon/internal/storage/durable"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/records"
)

// A repair keeps the damaged files, which may hold last copies, and writes a part of the store a second time. A node
// therefore keeps that much space allocated in its repair reserve, and deletes the reserve when a repair starts.
// An absent reserve is created only once the node is ready, so it takes no space from a recovery, even after a restart.

const (
	repairReserveName = "repair"
	// reserveStepBytes is the unit of the reserve's size.
	reserveStepBytes = 1 << 20
	// maxWriteAheadBytes is what a new key-value store may hold twice: in its tables, and in six recycled logs.
	maxWriteAheadBytes = 48 << 20
	// The pause after an update of the reserve is at least minReservePause, and reservePauseFactor times its duration.
	minReservePause, reservePauseFactor = time.Second, 200
	// maxReservePause bounds the effect of an update that waited for the disk or a core.
	maxReservePause = 10 * time.Second
)

func getRepairReserve(dataDirectory string) files.Reserve {
	return files.NewDiskDirectory(dataDirectory).GetReserve(repairReserveName)
}

// MeasureRepairBytes returns the free space that the largest repair of the store in dataDirectory needs.
func MeasureRepairBytes(dataDirectory string, checkpointBytes uint64) uint64 {
	var keyValueBytes, maxSegmentBytes uint64
	recordFileSizes := map[string]uint64{}
	for _, info := range listEntries(dataDirectory) {
		name, isStoreFile := files.ParseDiskName(info.Name())
		switch _, isSegment := batchlog.ParseSegmentName(name); {
		case isSegment:
			maxSegmentBytes = max(maxSegmentBytes, uint64(info.Size()))
		case isStoreFile:
			recordFileSizes[name] = uint64(info.Size())
		case !strings.HasSuffix(name, files.ReserveSuffix):
			keyValueBytes += uint64(info.Size())
		}
	}
	keyValueBytes += min(keyValueBytes, maxWriteAheadBytes)
	// A quarter more allows for compactions, and for the blocks that are ordered during the repair.
	byteCount := (keyValueBytes + maxSegmentBytes + records.ComputeRepairBytes(recordFileSizes, 2*checkpointBytes)) * 5 / 4
	return (byteCount/reserveStepBytes + 1) * reserveStepBytes
}

// resizeRepairReserve returns what the reserve lacks afterwards, and why. It takes at most half of the free space at once.
// The reserve thus follows a growing store until the disk is full, but does not fill the disk of a store that had none.
func resizeRepairReserve(dataDirectory string, checkpointBytes uint64) (missingBytes uint64, err error) {
	reserve, requiredBytes := getRepairReserve(dataDirectory), MeasureRepairBytes(dataDirectory, checkpointBytes)
	missingBytes = requiredBytes - min(requiredBytes, reserve.MeasureBytes())
	freeBytes, err := measureFreeBytes(dataDirectory)
	if err == nil && freeBytes < 2*missingBytes {
		err = fmt.Errorf("%d bytes are free, expected at least %d", freeBytes, 2*missingBytes)
	}
	if err == nil {
		err = reserve.Resize(requiredBytes)
	}
	// Some file systems, such as ZFS, report success without allocating anything.
	return requiredBytes - min(requiredBytes, reserve.MeasureBytes()), err
}

// freeSpaceForStart lets a store open on a full disk, since only that can find its damage. Opening writes the write-ahead
// logs to tables. Repeated starts take no more of the reserve than one.
func freeSpaceForStart(dataDirectory string, checkpointBytes uint64) error {
	logs := slices.DeleteFunc(listEntries(dataDirectory), func(info fs.FileInfo) bool { return !strings.HasSuffix(info.Name(), ".log") })
	startBytes := sumSizes(logs) + reserveStepBytes
	if freeBytes, err := measureFreeBytes(dataDirectory); err == nil && freeBytes < startBytes {
		reserve, requiredBytes := getRepairReserve(dataDirectory), MeasureRepairBytes(dataDirectory, checkpointBytes)
		return reserve.Resize(min(reserve.MeasureBytes(), requiredBytes-min(requiredBytes, startBytes)))
	}
	return nil
}

// maintainRepairReserve makes the reserve follow the store until ctx is done. ready is the result of watchReadiness.
func (d *daemon) maintainRepairReserve(ctx context.Context, dataDirectory string, checkpointBytes uint64, ready <-chan struct{}) {
	if durable.IsAbsent(string(getRepairReserve(dataDirectory))) {
		select {
		case <-ready:
		case <-ctx.Done():
			return
		}
	}
	for pause := time.Duration(0); sleepFor(ctx, pause); {
		start := time.Now()
		missingBytes, err := resizeRepairReserve(dataDirectory, checkpointBytes)
		if d.missingReserveBytes.Swap(missingBytes) == 0 && missingBytes > 0 {
			d.logger.Warn("cannot reserve the disk space for a repair", "missing_bytes", missingBytes, "cause", err)
		}
		pause = min(max(minReservePause, reservePauseFactor*time.Since(start)), maxReservePause)
	}
}

// watchReadiness runs on the event loop, and returns a channel that is closed once machine has been ready.
func watchReadiness(env node.Env, machine node.Machine) <-chan struct{} {
	ready := make(chan struct{})
	var timer node.Timer
	timer = env.NewTimer(func() {
		if machine.GetStatus().Ready {
			close(ready)
		} else {
			timer.Reset(minReservePause)
		}
	})
	timer.Reset(minReservePause)
	return ready
}

// releaseReserves only logs a failure, since the next step may fit anyway.
func (d *daemon) releaseReserves(names ...string) {
	for _, name := range names {
		if err := files.NewDiskDirectory(d.config.DataDirectory).GetReserve(name).Release(); err != nil {
			d.logger.Warn("cannot release reserved disk space", "cause", err)
		}
	}
}
