package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"pinegate.example/cordon/internal/bench/workload"
	"pinegate.example/cordon/internal/boundedfile"
	"pinegate.example/cordon/internal/deploy/local"
)

const (
	// preparedStateName holds the scaled workload that was prepared, without its phases.
	preparedStateName = "bench.json"
	// usedMarkerName exists once a run has started its first phase.
	usedMarkerName = "bench.used"
)

func savePreparedState(directory string, w *workload.Workload) error {
	state := *w
	state.Phases = nil
	content, err := json.Marshal(state)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(directory, preparedStateName), content, 0o600)
}

// maxPreparedStateBytes allows for the defaults and the indentation that encoding adds to a workload.
const maxPreparedStateBytes = 16 * workload.MaxFileBytes

// checkPreparedState requires the topology and the records that w expects.
func checkPreparedState(deployment *local.Deployment, w *workload.Workload) error {
	path := filepath.Join(deployment.Directory, preparedStateName)
	content, err := boundedfile.Read(path, maxPreparedStateBytes)
	if errors.Is(err, fs.ErrNotExist) {
		return fmt.Errorf("%s was not created by \"cordon bench prepare\": %s is missing", deployment.Directory, preparedStateName)
	}
	var prepared workload.Workload
	if err == nil {
		err = json.Unmarshal(content, &prepared)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if err := compareState(&prepared, w); err != nil {
		return fmt.Errorf("%s does not match the workload: %w", deployment.Directory, err)
	}
	return nil
}

func compareState(prepared, w *workload.Workload) error {
	switch {
	case prepared.ShardCount != w.ShardCount:
		return fmt.Errorf("it has %d shards, expected %d", prepared.ShardCount, w.ShardCount)
	case !isSameSet(prepared.Companies, w.Companies):
		return fmt.Errorf("it has the companies %v, expected %v", prepared.Companies, w.Companies)
	case len(prepared.Collections) != len(w.Collections):
		return fmt.Errorf("it has %d collections, expected %d", len(prepared.Collections), len(w.Collections))
	case prepared.InitialBalance != w.InitialBalance:
		return fmt.Errorf("it has initial_balance %d, expected %d", prepared.InitialBalance, w.InitialBalance)
	case prepared.CountClients(0) < w.CountClients(0):
		return fmt.Errorf("it has %d clients, expected %d", prepared.ClientCount, w.ClientCount)
	}
	for _, expected := range w.Collections {
		index := prepared.FindCollection(expected.Name)
		if index < 0 || !isSameSet(prepared.Collections[index].Members, expected.Members) {
			return fmt.Errorf("it has no collection %q with the members %v", expected.Name, expected.Members)
		}
		switch actual := prepared.Collections[index]; {
		case actual.RecordCount != expected.RecordCount:
			return fmt.Errorf("collection %q has %d records, expected %d; give prepare and run the same --record-scale",
				expected.Name, actual.RecordCount, expected.RecordCount)
		case actual.DocumentBytes != expected.DocumentBytes:
			return fmt.Errorf("collection %q has document_bytes %d, expected %d", expected.Name, actual.DocumentBytes, expected.DocumentBytes)
		}
	}
	return nil
}

func isSameSet(a, b []string) bool {
	return slices.Equal(slices.Sorted(slices.Values(a)), slices.Sorted(slices.Values(b)))
}

// getUsedMarkerName returns a name that the parts of one run share.
func getUsedMarkerName(options RunOptions) string {
	if options.Part.Count == 0 {
		return usedMarkerName
	}
	return fmt.Sprintf("%s-%d", usedMarkerName, options.StartTime.UnixNano())
}

func checkUnused(deployment *local.Deployment, options RunOptions) error {
	entries, err := os.ReadDir(deployment.Directory)
	if err != nil || !slices.ContainsFunc(entries, func(entry fs.DirEntry) bool {
		return strings.HasPrefix(entry.Name(), usedMarkerName) && (options.Part.Count == 0 || entry.Name() != getUsedMarkerName(options))
	}) {
		return err
	}
	return fmt.Errorf("%s is not freshly prepared: an earlier run changed its records, so a new history would fail the check; "+
		"prepare a new directory, or pass --allow-used to measure without checking", deployment.Directory)
}

// markUsed fails if a concurrent run without parts marked the deployment first.
func markUsed(deployment *local.Deployment, options RunOptions) error {
	file, err := os.OpenFile(filepath.Join(deployment.Directory, getUsedMarkerName(options)), os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if errors.Is(err, fs.ErrExist) && (options.AllowUsed || options.Part.Count > 0) {
		return nil
	} else if err != nil {
		return fmt.Errorf("mark the deployment as used: %w", err)
	}
	return file.Close()
}
