package daemon

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"pinegate.example/cordon/internal/node"
)

// An idle node neither writes nor votes, so its progress shows no fault of its disk, its clock or its links. It therefore tests them
// periodically, and is not ready while a test fails. No test sends a message to or through a filter.

const (
	diskProbePeriod   = 5 * time.Second
	diskProbeFileName = "DISK-PROBE"
)

// checkedMachine is a machine whose status includes the result of its disk probes.
type checkedMachine struct {
	node.Machine
	env       node.Env
	probeDisk func() error
	timer     node.Timer
	// lag compares probeCount, the number of finished probes, with that of the started ones.
	lag        *node.LagMonitor
	probeCount uint64
	probeError error
}

// AddIdleChecks returns machine with the periodic tests. probeDisk makes a write durable, and runs off the event loop.
// The simulator adds the tests only on request, since their events would dominate its idle hours.
func AddIdleChecks(env node.Env, machine node.Machine, probeDisk func() error) node.Machine {
	if checker, isChecker := machine.(node.PeerChecker); isChecker {
		checker.EnablePeerChecks()
	}
	m := &checkedMachine{Machine: machine, env: env, probeDisk: probeDisk, lag: node.NewLagMonitor(env, node.ContributionTimeout)}
	m.timer = node.NewPeriodicTimer(env, m.startProbe)
	return m
}

// Start implements node.Machine.
func (m *checkedMachine) Start() {
	m.startProbe()
	m.Machine.Start()
}

func (m *checkedMachine) startProbe() {
	m.lag.NoteProgress(m.probeCount, m.probeCount+1)
	var err error
	m.env.RunAsync(func() { err = m.probeDisk() }, func() {
		// A full disk has its own alert, and the node's reserves may still let it work.
		if m.probeError = err; isDiskFull(err) {
			m.probeError = nil
		}
		m.probeCount++
		m.lag.NoteProgress(m.probeCount, m.probeCount)
		m.timer.Reset(diskProbePeriod)
	})
}

// GetStatus implements node.Machine.
func (m *checkedMachine) GetStatus() node.Status {
	status := m.Machine.GetStatus()
	if m.lag.IsLagging() {
		status.SetUnreadyCause(node.DescribeStalledDisk())
	} else if m.probeError != nil {
		status.SetUnreadyCause(fmt.Sprintf("its disk fails a write: %v", m.probeError))
	}
	return status
}

// diskProbe is a file in the data directory's file system. It has no name, so no copy, backup or repair sees it.
type diskProbe struct {
	file *os.File
	// creationError is set if file is nil.
	creationError error
}

func createDiskProbe(dataDirectory string) diskProbe {
	file, err := os.OpenFile(filepath.Join(dataDirectory, diskProbeFileName), os.O_WRONLY|os.O_CREATE, 0o600)
	if err == nil {
		_ = os.Remove(file.Name()) // The next start uses a leftover file again.
	}
	return diskProbe{file, err}
}

// syncProbeFile is a variable for tests.
var syncProbeFile = (*os.File).Sync

func (p diskProbe) writeAndSync() error {
	if p.file == nil {
		return p.creationError
	}
	_, err := p.file.WriteAt([]byte{1}, 0)
	return errors.Join(err, syncProbeFile(p.file))
}

func (p diskProbe) closeFile() {
	if p.file != nil {
		_ = p.file.Close()
	}
}
