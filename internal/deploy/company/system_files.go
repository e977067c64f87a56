package company

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/ledger"
)

// serviceUnit has no address filter: the separation is the network's job, and a
// filter would hide a miswiring from the startup checks.
const serviceUnit = `[Unit]
Description=Cordon node %s
Wants=network-online.target
After=network-online.target
RequiresMountsFor=/var/lib/cordon
StartLimitIntervalSec=0

[Service]
# Root owns config.json and its sticky directory, so the node can neither modify nor replace that file.
# ReadOnlyPaths would not protect it, because its mount ends when an update replaces the file.
ExecStartPre=+/bin/chown --no-dereference root:cordon /var/lib/cordon /var/lib/cordon/config.json
ExecStartPre=+/bin/chmod 1770 /var/lib/cordon
ExecStartPre=+/bin/chmod 0640 /var/lib/cordon/config.json
# The prefix + gives this check the raw socket that the node is denied.
ExecStartPre=+/usr/local/bin/cordon net verify --config /var/lib/cordon/config.json --checks link-layer%s
ExecStart=/usr/local/bin/cordon node --config /var/lib/cordon/config.json
ExecReload=/bin/kill -HUP $MAINPID
Restart=always
RestartSec=1
User=cordon
ReadWritePaths=/var/lib/cordon
UMask=0077
LimitNOFILE=1048576
# A core dump or swapped page would hold keys and records.
LimitCORE=0
MemorySwapMax=0
CapabilityBoundingSet=
NoNewPrivileges=yes
ProtectSystem=strict
ProtectHome=yes
PrivateTmp=yes
PrivateDevices=yes
ProtectClock=yes
ProtectControlGroups=yes
ProtectHostname=yes
ProtectKernelLogs=yes
ProtectKernelModules=yes
ProtectKernelTunables=yes
ProtectProc=invisible
RestrictAddressFamilies=AF_INET AF_INET6 AF_UNIX AF_NETLINK AF_PACKET
RestrictNamespaces=yes
RestrictRealtime=yes
RestrictSUIDSGID=yes
LockPersonality=yes
MemoryDenyWriteExecute=yes
SystemCallArchitectures=native
SystemCallFilter=@system-service
SystemCallErrorNumber=EPERM

[Install]
WantedBy=multi-user.target
`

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
func writeSystemFiles(path string, machine *wiring.Machine, isVirtual bool, approvedFormat ledger.Format) error {
	startFlag := ""
	if approvedFormat >= ledger.Format3 {
		startFlag = " --at-start" // Until then, the node may return to v0.2.0, which lacks this flag.
	}
	contentByName := map[string]string{
		"systemd/system/cordon.service": fmt.Sprintf(serviceUnit, machine.NodeName, startFlag),
		"sysusers.d/cordon.conf":        "u cordon - \"Cordon node\" /var/lib/cordon\n",
		"sysctl.d/99-zz-cordon.conf":    kernelSettings,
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
