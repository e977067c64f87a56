package local

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strconv"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/durable"
)

const (
	manifestName           = "deployment.json"
	manifestFormatVersion  = 1
	nodesDirectoryName     = "nodes"
	clientsDirectoryName   = "clients"
	companiesDirectoryName = "companies"
)

// ErrNoDeployment is returned by Open for a directory that Prepare has not completed.
var ErrNoDeployment = errors.New("no deployment")

// Deployment is a prepared directory.
type Deployment struct {
	// Directory is absolute.
	Directory string
	Spec      provision.Spec
	// Nodes is ordered by company, shard and depth.
	Nodes []Node
}

// Node is one node of a Deployment.
type Node struct {
	ID            ledger.NodeID
	Name, Company string
	// Directory holds all of the node's files.
	Directory string
}

// manifest is the content of deployment.json. It holds no path, so a stopped deployment can be moved.
type manifest struct {
	FormatVersion int            `json:"format_version"`
	Spec          provision.Spec `json:"spec"`
}

const maxManifestBytes = 64 << 20

// Open reads the deployment in directory.
func Open(directory string) (*Deployment, error) {
	directory, err := filepath.Abs(directory)
	if err != nil {
		return nil, err
	}
	path := filepath.Join(directory, manifestName)
	content, err := boundedfile.Read(path, maxManifestBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w in %s; create one with \"cordon dev up\" or \"cordon bench prepare\"", ErrNoDeployment, directory)
	}
	var decoded manifest
	if err == nil {
		err = json.Unmarshal(content, &decoded)
	}
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	if decoded.FormatVersion != manifestFormatVersion {
		return nil, fmt.Errorf("%s has format_version %d, expected %d", path, decoded.FormatVersion, manifestFormatVersion)
	}
	if err := decoded.Spec.Validate(); err != nil {
		return nil, fmt.Errorf("read %s: %w", path, err)
	}
	return newDeployment(directory, decoded.Spec), nil
}

// newDeployment lists the nodes in the order of provision.Consortium.Nodes.
func newDeployment(directory string, spec provision.Spec) *Deployment {
	d := &Deployment{Directory: directory, Spec: spec}
	for _, company := range spec.Companies {
		for _, id := range spec.GetParameters(nil).ListCompanyNodes(spec.GetCompanyID(company)) {
			name := id.FormatName(company)
			d.Nodes = append(d.Nodes, Node{ID: id, Name: name, Company: company, Directory: filepath.Join(directory, nodesDirectoryName, name)})
		}
	}
	return d
}

func (d *Deployment) saveManifest() error {
	content, err := json.Marshal(manifest{FormatVersion: manifestFormatVersion, Spec: d.Spec})
	if err != nil {
		return err
	}
	return durable.ReplaceFile(filepath.Join(d.Directory, manifestName), content, 0o600)
}

// FindNode returns the node with the given name.
func (d *Deployment) FindNode(name string) (Node, error) {
	for _, node := range d.Nodes {
		if node.Name == name {
			return node, nil
		}
	}
	return Node{}, fmt.Errorf("no node %q in %s; \"cordon dev status\" lists the nodes", name, d.Directory)
}

// FindNodes returns the nodes with the given names, without repetitions.
func (d *Deployment) FindNodes(names ...string) ([]Node, error) {
	var nodes []Node
	for _, name := range slices.Compact(slices.Sorted(slices.Values(names))) {
		node, err := d.FindNode(name)
		if err != nil {
			return nil, err
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}

// GetClientProfilePath returns the path of a company's client profile. Indexes start at 0.
func (d *Deployment) GetClientProfilePath(company string, index int) string {
	return filepath.Join(d.Directory, clientsDirectoryName, company, strconv.Itoa(index)+".json")
}

// GetCompanyDirectory returns the directory on which a company's provisioning commands work.
func (d *Deployment) GetCompanyDirectory(company string) string {
	return filepath.Join(d.Directory, companiesDirectoryName, company)
}

// GetConfigPath returns the path of the node's keys and configuration.
func (n Node) GetConfigPath() string { return filepath.Join(n.Directory, "config.json") }

// GetLogPath returns the path of the node's log.
func (n Node) GetLogPath() string { return filepath.Join(n.Directory, "node.log") }

// GetDataDirectory returns the directory of the node's store.
func (n Node) GetDataDirectory() string {
	return filepath.Join(n.Directory, provision.DataDirectoryName)
}

// GetAdminSocketPath returns the path of the node's administration socket.
func (n Node) GetAdminSocketPath() string {
	return filepath.Join(n.Directory, provision.AdminSocketName)
}
