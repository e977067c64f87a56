package wiring

import (
	"bytes"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"

	"pinegate.example/cordon/internal/ledger"
)

// Paths are one node's rules in a virtual network, by node name. A path is open in both directions or in neither.
type Paths struct {
	Node          string   `json:"node"`
	AllowsClients bool     `json:"allows_clients"`
	Allowed       []string `json:"allowed"`
	// NonAdjacent and OtherForbidden are the classes of wire.ForbiddenEndpoint.
	NonAdjacent    []string `json:"forbidden_non_adjacent"`
	OtherForbidden []string `json:"forbidden_other"`
}

// listPaths returns the paths of each machine of a virtual network.
func (p *Plan) listPaths() (list []Paths) {
	for _, machine := range p.Machines {
		paths := Paths{Node: machine.NodeName, AllowsClients: machine.Node.Role() == ledger.RoleOrderer,
			Allowed: []string{}, NonAdjacent: []string{}, OtherForbidden: []string{}}
		for _, other := range slices.Concat(p.Machines, p.PartnerOrderers) {
			if p.parameters.IsPathAllowed(machine.Node, other.Node) {
				paths.Allowed = append(paths.Allowed, other.NodeName)
			}
		}
		for _, endpoint := range p.ListForbiddenEndpoints(machine) {
			if name := p.FindMachine(ledger.NodeID(endpoint.Node)).NodeName; endpoint.IsNonAdjacentTier {
				paths.NonAdjacent = append(paths.NonAdjacent, name)
			} else {
				paths.OtherForbidden = append(paths.OtherForbidden, name)
			}
		}
		list = append(list, paths)
	}
	return list
}

// Render returns the plan in format: table, json or dot (Graphviz).
func (p *Plan) Render(format string) ([]byte, error) {
	switch format {
	case "table":
		return p.renderTable()
	case "json":
		document := struct {
			*Plan
			Paths []Paths `json:"paths,omitempty"`
		}{Plan: p}
		if p.IsVirtual {
			document.Paths = p.listPaths()
		}
		content, err := json.MarshalIndent(document, "", "  ")
		return append(content, '\n'), err
	case "dot":
		return p.renderGraph(), nil
	default:
		return nil, fmt.Errorf("format %q is not table, json or dot", format)
	}
}

func (p *Plan) renderTable() ([]byte, error) {
	var rows []byte
	if p.IsVirtual {
		rows = fmt.Appendln(rows, "NODE\tMACHINE\tADDRESS\tALLOWED (BLOCK ALL ELSE)")
		for index, paths := range p.listPaths() {
			machine := p.Machines[index]
			if paths.AllowsClients {
				paths.Allowed = append([]string{"clients"}, paths.Allowed...)
			}
			rows = fmt.Appendf(rows, "%s\t%s\t%s\t%s\n", machine.NodeName, machine.Name, machine.formatEndpoint(machine.Interfaces[outerSide]), strings.Join(paths.Allowed, " "))
		}
	} else {
		rows = fmt.Appendln(rows, "SEGMENT\tSWITCH\tSUBNET")
		for _, segment := range p.Segments {
			rows = fmt.Appendf(rows, "%s\t%s\t%s\n", segment.Name, segment.Switch, segment.Subnet)
		}
		rows = fmt.Appendln(rows, "\nNODE\tMACHINE\tINTERFACE\tADDRESS\tSWITCH")
		for _, machine := range p.Machines {
			for _, attachment := range machine.Interfaces {
				rows = fmt.Appendf(rows, "%s\t%s\t%s\t%s\t%s\n", machine.NodeName, machine.Name, attachment.Name, machine.formatEndpoint(attachment), attachment.Switch)
			}
		}
	}
	var table bytes.Buffer
	writer := tabwriter.NewWriter(&table, 0, 0, 2, ' ', 0)
	_, _ = writer.Write(p.appendZoneRows(rows)) // Writes to a bytes.Buffer do not fail.
	err := writer.Flush()
	return table.Bytes(), err
}

// renderGraph draws switches and cables or, in a virtual network, the tiers of each cluster and the paths between them.
func (p *Plan) renderGraph() []byte {
	graph := []byte("graph wiring {\n  rankdir=LR\n  node [shape=box]\n")
	for _, segment := range p.Segments {
		graph = fmt.Appendf(graph, "  %q [shape=ellipse label=%q]\n", "segment "+segment.Name, fmt.Sprintf("%s\nswitch %s\n%s", segment.Name, segment.Switch, segment.Subnet))
	}
	addEdge := func(from, to, label string) { graph = fmt.Appendf(graph, "  %q -- %q [label=%q]\n", from, to, label) }
	for _, machine := range p.Machines {
		outer := machine.Interfaces[outerSide]
		if !p.IsVirtual {
			inner := machine.Interfaces[innerSide]
			graph = fmt.Appendf(graph, "  %q [label=%q]\n", machine.NodeName, machine.NodeName+"\n"+machine.Name)
			addEdge("segment "+outer.Segment, machine.NodeName, fmt.Sprint(outer.Name, " ", outer.Address))
			addEdge(machine.NodeName, "segment "+inner.Segment, fmt.Sprint(inner.Name, " ", inner.Address))
			continue
		}
		graph = fmt.Appendf(graph, "  %q [label=%q]\n", machine.NodeName, machine.NodeName+"\n"+outer.Address.String())
		for _, neighbor := range p.parameters.ListInnerNeighbors(machine.Node) {
			addEdge(machine.NodeName, p.FindMachine(neighbor).NodeName, "")
		}
		if machine.Node.Role() == ledger.RoleOrderer {
			addEdge("clients and all orderers", machine.NodeName, "")
		} else if machine.Node.Role() == ledger.RoleExecutor {
			addEdge(machine.NodeName, fmt.Sprintf("all executors of company %d", machine.Node.Cluster().Company), "")
		}
	}
	return append(graph, "}\n"...)
}
