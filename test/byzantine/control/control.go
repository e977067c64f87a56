package control

import (
	"fmt"
	"os"
	"strings"
)

const (
	fileSuffix     = ".variant"
	lanesSuffix    = ".lanes"
	selectedPrefix = "faultynode: selected "
	actedPrefix    = "faultynode: acted as "
)

// WriteVariantName atomically names the variant of the node whose configuration is at configPath.
func WriteVariantName(configPath, name string) error {
	path := configPath + fileSuffix
	if err := os.WriteFile(path+".new", []byte(name), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// ReadVariantName returns the last name written, or "".
func ReadVariantName(configPath string) string {
	name, _ := os.ReadFile(configPath + fileSuffix) // The file is absent until the first write.
	return string(name)
}

// ForceLanes makes the orderer whose configuration is at configPath use lanes under any load, from its next start.
func ForceLanes(configPath string) error { return os.WriteFile(configPath+lanesSuffix, nil, 0o600) }

// AreLanesForced reports whether ForceLanes has run for configPath.
func AreLanesForced(configPath string) bool {
	_, err := os.Stat(configPath + lanesSuffix)
	return err == nil
}

// LogSelected records that the node has switched to the named variant.
func LogSelected(name string) { fmt.Fprintln(os.Stderr, selectedPrefix+name) }

// LogActed records that the named variant has deviated from the protocol.
func LogActed(name string) { fmt.Fprintln(os.Stderr, actedPrefix+name) }

// CheckSelected returns an error unless the last LogSelected line of log has name.
func CheckSelected(log, name string) error {
	if index := strings.LastIndex(log, selectedPrefix); index < 0 || !strings.HasPrefix(log[index:], selectedPrefix+name+"\n") {
		return fmt.Errorf("the node has not selected variant %q", name)
	}
	return nil
}

// HasActed reports whether log has a LogActed line with name.
func HasActed(log, name string) bool { return strings.Contains(log, actedPrefix+name+"\n") }
