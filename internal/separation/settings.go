package separation

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"runtime"
	"strconv"
	"strings"

	"pinegate.example/cordon/internal/deploy/wiring"
)

const settingsRoot = "/proc/sys/"

func checkOperatingSystem() error {
	if runtime.GOOS != "linux" {
		return fmt.Errorf("the separation checks need Linux, and this is %s; only development_mode runs here", runtime.GOOS)
	}
	return nil
}

// checkForwarding reads each interface's setting, which can be on while the global one is off.
func checkForwarding(result *Result) error {
	if _, err := os.Stat(settingsRoot + "net/ipv4/conf/all/forwarding"); err != nil {
		return err
	}
	for _, pattern := range []string{"net/ipv4/conf/*/forwarding", "net/ipv6/conf/*/forwarding", "net/ipv6/conf/*/force_forwarding"} {
		paths, err := filepath.Glob(settingsRoot + pattern)
		if err != nil {
			return err
		}
		var assignments []string
		for _, path := range paths {
			name := strings.TrimPrefix(path, settingsRoot)
			value, err := readSetting(name)
			if err != nil {
				return err
			}
			if result.ItemCount++; value != 0 {
				assignments = append(assignments, name+"=0")
			}
		}
		if len(assignments) > 0 {
			result.addFinding("IP forwarding is on, so this machine can join two segments; run \"sysctl -w %s\" and persist that in /etc/sysctl.d",
				strings.Join(assignments, " "))
		}
	}
	return nil
}

// checkReversePath requires strict source validation. Without it, a datagram with
// a source address on the other segment makes this kernel send an ICMP error there
// that quotes the datagram, which carries data past an honest filter.
func (m *machine) checkReversePath(result *Result) error {
	const strictMode = 1
	for _, planned := range m.interfaces {
		// Any orderer may send anything to the consortium segment anyway.
		if m.isVirtual || !planned.address.Is4() && planned.segment == wiring.ConsortiumSegment {
			continue
		}
		if !planned.address.Is4() {
			result.ItemCount++
			result.addFinding("%s has an IPv6 address, and Linux validates only IPv4 source addresses, so replies can carry data to the other segment; "+
				"give segment %s an IPv4 subnet in the inventory, and update the nodes", planned.name, planned.segment)
			continue
		}
		const globalName = "net/ipv4/conf/all/rp_filter"
		name := "net/ipv4/conf/" + planned.name + "/rp_filter"
		globalValue, globalErr := readSetting(globalName)
		value, err := readSetting(name)
		if errors.Is(err, fs.ErrNotExist) {
			return newMissingInterfaceError(planned)
		}
		if err := errors.Join(globalErr, err); err != nil {
			return err
		}
		// The kernel applies the larger of the two.
		if result.ItemCount++; max(globalValue, value) != strictMode {
			result.addFinding("%s accepts forged source addresses, so replies can carry data to the other segment; "+
				"run \"sysctl -w %s=1 %s=1\" and persist that in /etc/sysctl.d", planned.name, globalName, name)
		}
	}
	return nil
}

func newMissingInterfaceError(planned plannedInterface) error {
	return fmt.Errorf("planned interface %s of segment %s does not exist; rename the interface or change the inventory", planned.name, planned.segment)
}

func readSetting(name string) (int, error) {
	content, err := os.ReadFile(settingsRoot + name)
	if err != nil {
		return 0, err
	}
	return strconv.Atoi(strings.TrimSpace(string(content)))
}
