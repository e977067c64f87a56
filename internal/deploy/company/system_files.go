package company

import (
	"embed"
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/deploy/wiring"
)

// systemFiles are those that every machine has. The Debian package installs them too.
//
//go:embed system
var systemFiles embed.FS

const kernelSettings = `net.ipv4.ip_forward = 0
net.ipv6.conf.all.forwarding = 0
net.ipv4.conf.all.rp_filter = 1
net.ipv4.conf.default.rp_filter = 1
net.ipv4.conf.*.rp_filter = 1
`

// interfaceSettings is for systemd-networkd. It sets no gateway.
const interfaceSettings = `# Segment %s, on switch %s.
[Match]
Name=%s

[Network]
Address=%s/%d
DHCP=no
LinkLocalAddressing=no
IPv6AcceptRA=no
LLMNR=no
`

// writeSystemFiles writes under path what belongs in the machine's /etc. A virtual
// network's provider configures the interface.
func writeSystemFiles(path string, machine *wiring.Machine, isVirtual bool) error {
	contentByName := map[string]string{"sysctl.d/99-zz-cordon.conf": kernelSettings}
	for _, name := range []string{"systemd/system/cordon.service", "systemd/system/cordon-updater.service", "sysusers.d/cordon.conf"} {
		content, err := systemFiles.ReadFile("system/" + name)
		if err != nil {
			return err
		}
		contentByName[name] = string(content)
	}
	for _, attachment := range machine.Interfaces {
		if !isVirtual {
			contentByName["systemd/network/05-cordon-"+attachment.Name+".network"] = fmt.Sprintf(interfaceSettings,
				attachment.Segment, attachment.Switch, attachment.Name, attachment.Address, attachment.Subnet.Bits())
		}
	}
	for name, content := range contentByName {
		filePath := filepath.Join(path, name)
		if err := errors.Join(os.MkdirAll(filepath.Dir(filePath), 0o700), os.WriteFile(filePath, []byte(content), 0o600)); err != nil {
			return err
		}
	}
	return nil
}
