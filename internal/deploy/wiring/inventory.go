package wiring

import (
	"fmt"
	"math"
	"net/netip"
	"regexp"
	"sync"

	"go.yaml.in/yaml/v3"

	"pinegate.example/cordon/internal/deploy/yamlfile"
)

// Names appear in file names, network configuration and diagrams. The patterns are compiled
// on first use, since their repetitions would add a millisecond to the start of every command.
var (
	getNamePattern          = compileLazily(`^[a-zA-Z0-9][a-zA-Z0-9_.:-]{0,252}$`)
	getInterfaceNamePattern = compileLazily(`^[a-zA-Z][a-zA-Z0-9_.-]{0,14}$`)
)

func compileLazily(pattern string) func() *regexp.Regexp {
	return sync.OnceValue(func() *regexp.Regexp { return regexp.MustCompile(pattern) })
}

// Inventory is a parsed inventory file. The zero value leaves everything to the defaults.
type Inventory struct {
	fileName  string
	content   []byte
	isVirtual bool
	port      int
	// operatorPort of zero leaves the nodes without an operator listener.
	operatorPort int
	// machines serves, in order, the nodes that have no entry in nodes.
	machines []nodeEntry
	// zones, instead of machines, holds the machines of each zone. The plan chooses their nodes.
	zones    [][]nodeEntry
	nodes    []nodeEntry
	segments []segmentEntry
}

type nodeEntry struct {
	line          int
	node, machine string
	zone          string
	port          int
	address       netip.Addr
	// interfaces is indexed by outerSide and innerSide.
	interfaces [2]interfaceEntry
}

type interfaceEntry struct {
	name    string
	address netip.Addr
}

type segmentEntry struct {
	line             int
	name, switchName string
	subnet           netip.Prefix
}

// GetContent returns the bytes that the inventory was parsed from.
func (i *Inventory) GetContent() []byte { return i.content }

// LoadInventory reads the inventory file at path.
func LoadInventory(path string) (*Inventory, error) {
	content, err := yamlfile.Read(path)
	if err != nil {
		return nil, fmt.Errorf("read inventory: %w", err)
	}
	return ParseInventory(path, content)
}

// ParseInventory decodes content. fileName appears only in errors. BuildPlan
// finds the mistakes that depend on the topology.
func ParseInventory(fileName string, content []byte) (*Inventory, error) {
	inventory := &Inventory{fileName: fileName, content: content}
	root, err := yamlfile.Decode(content, "machines or nodes")
	if err == nil {
		err = yamlfile.ParseFields(root, map[string]yamlfile.FieldParser{
			"network":       inventory.parseNetwork,
			"port":          parsePortInto(&inventory.port),
			"operator_port": parsePortInto(&inventory.operatorPort),
			"machines":      inventory.parseMachines,
			"nodes": func(_ string, value *yaml.Node) error {
				return yamlfile.ParseMap("node", value, inventory.parseNode)
			},
			"zones": func(_ string, value *yaml.Node) error {
				return yamlfile.ParseMap("zone", value, inventory.parseZone)
			},
			"segments": func(_ string, value *yaml.Node) error {
				return yamlfile.ParseMap("segment", value, inventory.parseSegment)
			},
		})
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", fileName, err)
	}
	return inventory, nil
}

func (i *Inventory) parseNetwork(field string, value *yaml.Node) error {
	if i.isVirtual = value.Value == "virtual"; !i.isVirtual && value.Value != "physical" {
		return yamlfile.NewLineError(value, `%s is %q, expected "physical" or "virtual"`, field, value.Value)
	}
	return nil
}

func (i *Inventory) parseMachines(field string, list *yaml.Node) error {
	return yamlfile.ParseList(field, list, func(item *yaml.Node) error {
		entry, err := parseMachine(item)
		i.machines = append(i.machines, entry)
		return err
	})
}

func (i *Inventory) parseZone(key, list *yaml.Node) error {
	var zone string
	if err := parseMatchInto(&zone, getNamePattern())("zone", key); err != nil {
		return err
	}
	var machines []nodeEntry
	err := yamlfile.ParseList("zone "+zone, list, func(item *yaml.Node) error {
		entry, err := parseMachine(item)
		if err == nil && entry.zone != "" && entry.zone != zone {
			err = yamlfile.NewLineError(item, "a machine of zone %s is listed under zone %s", entry.zone, zone)
		}
		entry.zone = zone
		machines = append(machines, entry)
		return err
	})
	if i.zones = append(i.zones, machines); err == nil && len(machines) == 0 {
		return yamlfile.NewLineError(key, "zone %s has no machine", zone)
	}
	return err
}

func (i *Inventory) parseNode(key, value *yaml.Node) error {
	entry, err := parseMachine(value)
	entry.node, entry.line = key.Value, key.Line
	i.nodes = append(i.nodes, entry)
	return err
}

// parseMachine accepts a mapping, or a scalar that is an address or else a machine name.
func parseMachine(value *yaml.Node) (entry nodeEntry, err error) {
	entry.line = value.Line
	parseMachineName := parseMatchInto(&entry.machine, getNamePattern())
	if value.Kind == yaml.ScalarNode {
		if _, err := netip.ParseAddr(value.Value); err == nil {
			err = parseAddressInto(&entry.address)("address", value)
			return entry, err
		}
		err = parseMachineName("machine", value)
		return entry, err
	}
	err = yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{
		"machine": parseMachineName,
		"zone":    parseMatchInto(&entry.zone, getNamePattern()),
		"address": parseAddressInto(&entry.address),
		"port":    parsePortInto(&entry.port),
		"outer":   parseInterfaceInto(&entry.interfaces[outerSide]),
		"inner":   parseInterfaceInto(&entry.interfaces[innerSide]),
	})
	return entry, err
}

func (i *Inventory) parseSegment(key, value *yaml.Node) error {
	entry := segmentEntry{line: key.Line, name: key.Value}
	err := yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{
		"switch": parseMatchInto(&entry.switchName, getNamePattern()),
		"subnet": func(field string, value *yaml.Node) (err error) {
			if entry.subnet, err = netip.ParsePrefix(value.Value); err != nil || entry.subnet != entry.subnet.Masked() {
				return yamlfile.NewLineError(value, "%s is %q, expected a network address and prefix length such as 10.1.2.0/24", field, value.Value)
			}
			return nil
		},
	})
	i.segments = append(i.segments, entry)
	return err
}

func parseInterfaceInto(entry *interfaceEntry) yamlfile.FieldParser {
	return func(_ string, value *yaml.Node) error {
		return yamlfile.ParseFields(value, map[string]yamlfile.FieldParser{
			"interface": parseMatchInto(&entry.name, getInterfaceNamePattern()),
			"address":   parseAddressInto(&entry.address),
		})
	}
}

func parseMatchInto(name *string, pattern *regexp.Regexp) yamlfile.FieldParser {
	return func(field string, value *yaml.Node) error {
		if *name = value.Value; !pattern.MatchString(*name) {
			return yamlfile.NewLineError(value, "%s name %.80q is invalid: expected a match of %s", field, *name, pattern)
		}
		return nil
	}
}

func parseAddressInto(address *netip.Addr) yamlfile.FieldParser {
	return func(field string, value *yaml.Node) (err error) {
		if *address, err = netip.ParseAddr(value.Value); err != nil || !isHostAddress(*address) {
			return yamlfile.NewLineError(value, "%s is %.80q, expected a unicast IP address without a port or prefix length", field, value.Value)
		}
		return nil
	}
}

// isHostAddress excludes unspecified, multicast and link-local addresses, and second spellings of an address.
func isHostAddress(address netip.Addr) bool {
	return (address.IsGlobalUnicast() || address.IsLoopback()) && address.Zone() == "" && !address.Is4In6()
}

func parsePortInto(port *int) yamlfile.FieldParser {
	return func(field string, value *yaml.Node) error {
		if err := yamlfile.ParseCountInto(port)(field, value); err != nil || *port < 1 || *port > math.MaxUint16 {
			return yamlfile.NewLineError(value, "%s is %.80q, expected 1 to %d", field, value.Value, math.MaxUint16)
		}
		return nil
	}
}

// newError locates a mistake. Line zero means that it arises from a default.
func (i *Inventory) newError(line int, format string, arguments ...any) error {
	err := fmt.Errorf(format, arguments...)
	if line > 0 {
		err = fmt.Errorf("line %d: %w", line, err)
	}
	if i.fileName != "" {
		err = fmt.Errorf("%s: %w", i.fileName, err)
	}
	return err
}
