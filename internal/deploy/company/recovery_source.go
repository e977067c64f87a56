package company

import (
	"bytes"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

type configFile struct {
	*wire.NodeConfig
	path string
}

// readRecoverySource returns the configuration on which the orderers at paths agree. If paths also has filters with a
// later revision, as after FinishReshare, which writes no update for orderers, the result has their revision and manifest.
func (d *Directory) readRecoverySource(paths []string) (*wire.NodeConfig, error) {
	filesByRole := map[ledger.Role][]configFile{}
	for _, path := range paths {
		nodeConfig, err := config.ReadNodeConfig(path)
		if err != nil {
			return nil, err
		}
		node := ledger.NodeID(nodeConfig.Node)
		if node.Role() != ledger.RoleOrderer && node.Role() != ledger.RoleFilter || node.Cluster().Company != d.company.GetID() {
			return nil, fmt.Errorf("%s is not the configuration of an orderer or a filter of this company", path)
		}
		filesByRole[node.Role()] = append(filesByRole[node.Role()], configFile{nodeConfig, path})
	}
	source, err := selectAgreedConfig(filesByRole[ledger.RoleOrderer], "orderers", d.company.Parameters.OrdererFaults)
	if err != nil || len(filesByRole[ledger.RoleFilter]) == 0 {
		return source, err
	}
	filter, err := selectAgreedConfig(filesByRole[ledger.RoleFilter], "filters", d.company.Parameters.FilterFaults)
	if err != nil || filter.Revision <= source.Revision {
		return source, err
	}
	sourceIndex := slices.IndexFunc(source.Directory.GetCompanies(), d.isOwnManifest)
	filterIndex := slices.IndexFunc(filter.Directory.GetCompanies(), d.isOwnManifest)
	if sourceIndex < 0 || filterIndex < 0 {
		return nil, errors.New("the configurations are not all from this company directory")
	}
	if len(filter.Directory.Collections) != len(source.Directory.Collections) {
		return nil, errors.New("the filters and the orderers differ in their collections; apply the orderers' remaining updates")
	}
	manifest := filter.Directory.Companies[filterIndex]
	for _, keys := range manifest.Clusters {
		keys.PreviousShareKeys = nil
	}
	source.Revision, source.Directory.Companies[sourceIndex] = filter.Revision, manifest
	return source, nil
}

func (d *Directory) isOwnManifest(manifest *wire.Company) bool {
	return manifest.Id == d.company.Manifest.Id && bytes.Equal(manifest.AuthorityKey, d.company.Manifest.AuthorityKey)
}

// selectAgreedConfig returns one of the configurations of over faultBound nodes of one cluster, which include an honest one.
func selectAgreedConfig(files []configFile, roleName string, faultBound int) (*wire.NodeConfig, error) {
	nodes := map[uint32]bool{}
	for _, file := range files {
		first := files[0]
		if ledger.NodeID(file.Node).Cluster() != ledger.NodeID(first.Node).Cluster() {
			return nil, fmt.Errorf("%s and %s are of different shards", first.path, file.path)
		}
		if file.Revision != first.Revision || !proto.Equal(file.Directory, first.Directory) {
			return nil, fmt.Errorf("%s and %s differ in their revision, collections or keys", first.path, file.path)
		}
		nodes[file.Node] = true
	}
	if len(nodes) <= faultBound {
		return nil, fmt.Errorf("got the configurations of %d %s, expected at least %d", len(nodes), roleName, faultBound+1)
	}
	return files[0].NodeConfig, nil
}
