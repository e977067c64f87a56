package config

import (
	"fmt"

	"pinegate.example/cordon/internal/wire"
)

// LoadStoreReport reads the report of a backup or of a stopped node.
func LoadStoreReport(path string) (*wire.StoreReport, error) {
	report := &wire.StoreReport{}
	if err := readFile(path, report); err != nil {
		return nil, fmt.Errorf("load report %s: %w", path, err)
	}
	return report, nil
}

// SaveStoreReport sets the format version of report, and writes it to path.
func SaveStoreReport(path string, report *wire.StoreReport) error {
	report.FormatVersion = FormatVersion
	return writeFile(path, report)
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
