package monitor

import (
	"bytes"
	"crypto/x509"
	_ "embed"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"text/template"

	"google.golang.org/protobuf/encoding/protojson"

	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

//go:embed assets/alerts.yml
var alertRules string

//go:embed assets/dashboard.json
var dashboard []byte

//go:embed prometheus.yml.tmpl
var prometheusTemplate string

// The other files of an operator's directory. prometheusTemplate names the first four too.
const (
	authorityName   = "ca.pem"
	certificateName = "certificate.pem"
	keyName         = "key.pem"
	targetsName     = "targets.json"
	directoryName   = "directory.json"
)

// operatorHostName stands for the holder of the operator certificate in problems and alerts.
const operatorHostName = "this operator host"

// operatorExpiryRule ends alerts.yml. It gives the rules for the nodes' certificates that of the operator too.
const operatorExpiryRule = `      - record: cordon_certificate_expiry_timestamp_seconds
        expr: vector(%d)
        labels: {node: %s}
`

// Target is a node's operator listener.
type Target struct {
	Node             ledger.NodeID
	Company, Address string
	// ServerName is the DNS name that Prometheus requires in the node's certificate.
	ServerName string
}

// targetGroup is an entry of a Prometheus file_sd list. Prometheus drops the labels that start with "__".
type targetGroup struct {
	Targets [1]string `json:"targets"`
	Labels  struct {
		ID      ledger.NodeID `json:"__meta_node_id,string"`
		Node    string        `json:"node"`
		Company string        `json:"company"`
		Role    string        `json:"role"`
		Shard   string        `json:"shard"`
	} `json:"labels"`
}

// WriteProfile creates directory, with all that an operator host needs to monitor targets.
func WriteProfile(directory string, authorities [][]byte, identity *wire.TlsIdentity, targets []Target) error {
	groups := make([]targetGroup, len(targets))
	for index, target := range targets {
		labels := &groups[index].Labels
		labels.ID, labels.Node, labels.Company = target.Node, target.Node.FormatName(target.Company), target.Company
		labels.Role, labels.Shard = target.Node.Role().String(), strconv.Itoa(target.Node.Cluster().Shard)
		groups[index].Targets[0] = target.Address
	}
	encodedGroups, err := json.MarshalIndent(groups, "", "  ")
	var prometheusConfig bytes.Buffer
	if err := errors.Join(err, template.Must(template.New("").Parse(prometheusTemplate)).Execute(&prometheusConfig, targets)); err != nil {
		return err
	}
	certificate, err := x509.ParseCertificate(identity.Certificate)
	if err != nil {
		return err
	}
	if err := os.Mkdir(directory, 0o700); err != nil {
		return err
	}
	var encodedAuthorities []byte
	for _, authority := range authorities {
		encodedAuthorities = append(encodedAuthorities, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: authority})...)
	}
	for name, content := range map[string][]byte{
		"alerts.yml":     fmt.Appendf([]byte(alertRules), operatorExpiryRule, certificate.NotAfter.Unix(), operatorHostName),
		"dashboard.json": dashboard,
		authorityName:    encodedAuthorities,
		certificateName:  pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: identity.Certificate}),
		keyName:          pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: identity.PrivateKey}),
		"prometheus.yml": prometheusConfig.Bytes(),
		targetsName:      append(encodedGroups, '\n'),
	} {
		err = errors.Join(err, os.WriteFile(filepath.Join(directory, name), content, 0o600))
	}
	return err
}

const maxJSONFileBytes = 64 << 20

// LoadProfile returns the nodes of the directory that WriteProfile created.
func LoadProfile(directory string) ([]Source, error) {
	identity, err := boundedfile.LoadKeyPair(filepath.Join(directory, certificateName), filepath.Join(directory, keyName))
	if err != nil {
		return nil, fmt.Errorf("%s is not a directory from \"cordon operator issue\": %w", directory, err)
	}
	authority := x509.NewCertPool()
	content, err := boundedfile.Read(filepath.Join(directory, authorityName), boundedfile.MaxPEMBytes)
	if err != nil || !authority.AppendCertsFromPEM(content) {
		return nil, errors.Join(fmt.Errorf("%s has no certificate in %s", directory, authorityName), err)
	}
	var groups []targetGroup
	content, err = boundedfile.Read(filepath.Join(directory, targetsName), maxJSONFileBytes)
	if err == nil {
		err = json.Unmarshal(content, &groups)
	}
	if err == nil && len(groups) == 0 {
		err = errors.New("it lists no node")
	}
	if err != nil {
		return nil, fmt.Errorf("read %s of %s: %w", targetsName, directory, err)
	}
	generations, err := loadCertificateGenerations(directory)
	if err != nil {
		return nil, err
	}
	sources := make([]Source, len(groups))
	for index, group := range groups {
		client := &http.Client{
			Transport:     &http.Transport{TLSClientConfig: transport.NewOperatorConfig(identity, authority, group.Labels.ID, generations...), DisableKeepAlives: true},
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		}
		sources[index] = Source{group.Labels.ID, group.Labels.Company, client, "https://" + group.Targets[0], identity.Leaf.NotAfter}
	}
	return sources, nil
}

// loadCertificateGenerations returns none for an inner tier, whose operator host has no file of LoadDirectory.
func loadCertificateGenerations(directory string) (generations []*wire.CertificateGeneration, _ error) {
	content, err := LoadDirectory(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, company := range content.GetCompanies() {
		generations = append(generations, ledger.ListOwnGenerations(company)...)
	}
	return generations, err
}

// LoadDirectory returns the collections and public keys in the directory of an orderers' operator host.
func LoadDirectory(directory string) (*wire.Directory, error) {
	content, err := boundedfile.Read(filepath.Join(directory, directoryName), maxJSONFileBytes)
	if err != nil {
		return nil, fmt.Errorf("%s must come from \"cordon operator issue --tier orderers\": %w", directory, err)
	}
	decoded := &wire.Directory{}
	return decoded, protojson.Unmarshal(content, decoded)
}

// WriteDirectory adds the file of LoadDirectory to a directory from WriteProfile.
func WriteDirectory(directory string, content *wire.Directory) error {
	encoded, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(content)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, directoryName), encoded, 0o600)
}
