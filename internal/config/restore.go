package config

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// LoadStoreReport reads the report of a backup or of a stopped node. v0.4.0 wrote some fields
// of an executor's collections as an encoded CollectionReport in Header, which otherwise only an orderer uses.
func LoadStoreReport(path string) (*wire.StoreReport, error) {
	report := &wire.StoreReport{}
	err := readFile(path, report)
	for _, collection := range listExecutorCollections(report) {
		if encoded := collection.Header; err == nil {
			collection.Header = nil
			err = proto.UnmarshalOptions{Merge: true}.Unmarshal(encoded, collection)
		}
	}
	if err != nil {
		return nil, fmt.Errorf("load report %s: %w", path, err)
	}
	return report, nil
}

// SaveStoreReport writes report to path, with the format version.
func SaveStoreReport(path string, report *wire.StoreReport) error {
	report = proto.CloneOf(report)
	report.FormatVersion = FormatVersion
	return writeFile(path, report)
}

func listExecutorCollections(report *wire.StoreReport) []*wire.CollectionReport {
	if ledger.NodeID(report.Node).Role() != ledger.RoleExecutor {
		return nil
	}
	return report.Collections
}

// LoadRestorePlan reads a node's plan.
func LoadRestorePlan(path string) (*wire.RestorePlan, error) {
	plan := &wire.RestorePlan{}
	if err := readFile(path, plan); err != nil {
		return nil, fmt.Errorf("load restore plan %s: %w", path, err)
	}
	return plan, nil
}

// SaveRestorePlan sets the format version of plan, and writes it to path.
func SaveRestorePlan(path string, plan *wire.RestorePlan) error {
	plan.FormatVersion = FormatVersion
	return writeFile(path, plan)
}
