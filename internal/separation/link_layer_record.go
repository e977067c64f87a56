package separation

import (
	"bytes"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"syscall"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/storage/durable"
)

// A faulty neighbor can forge the ARP answer of a forbidden machine, and no probe can tell that from a wrong cable.
// The link-layer check therefore prevents a start only until the machine has passed it once with its current interfaces.

const maxRecordBytes = 4096

// applyLinkLayerRecord takes a result from a node's start. It records a passed link-layer check beside dataDirectory,
// and turns the findings of a failed one into warnings if that record exists.
func (m *machine) applyLinkLayerRecord(result *Result, dataDirectory string) {
	if result.Check != CheckLinkLayer || result.err != nil || result.ItemCount == 0 {
		return
	}
	path, expected := filepath.Clean(dataDirectory)+".link-layer", m.describeInterfaces()
	if hasRecord(path, expected) {
		result.Warnings, result.Findings = result.Findings, []string{}
	} else if len(result.Findings) == 0 {
		if err := errors.Join(durable.ReplaceFile(path, expected, 0o644), durable.SyncPath(filepath.Dir(path))); err != nil {
			result.Warnings = []string{"the next start must pass this check again: " + err.Error()}
		}
	}
}

// hasRecord ignores a file of another user than root and the caller, since the node can create files in that directory.
func hasRecord(path string, expected []byte) bool {
	info, err := os.Lstat(path)
	if err != nil || !info.Mode().IsRegular() {
		return false
	}
	if owner := int(info.Sys().(*syscall.Stat_t).Uid); owner != 0 && owner != os.Geteuid() {
		return false
	}
	recorded, err := boundedfile.Read(path, maxRecordBytes)
	return err == nil && bytes.Equal(recorded, expected)
}

// describeInterfaces includes the hardware addresses, so that a disk's record is invalid in another machine. It omits the
// forbidden addresses, which a partner can change. A new machine of the company runs its own check.
func (m *machine) describeInterfaces() (description []byte) {
	for _, planned := range m.interfaces {
		var hardwareAddress net.HardwareAddr
		if device, err := net.InterfaceByName(planned.name); err == nil {
			hardwareAddress = device.HardwareAddr
		}
		description = fmt.Appendln(description, planned.name, hardwareAddress, planned.address, planned.segment)
	}
	return description
}
