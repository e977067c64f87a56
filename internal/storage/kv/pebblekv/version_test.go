package pebblekv

import (
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestPebbleHasTheVersionWhoseInternalsWereChecked(t *testing.T) {
	const checkedRequirement = "github.com/cockroachdb/pebble/v2 v2.1.7\n"
	if !strings.Contains(string(require.Value(os.ReadFile("../../../../go.mod"))), checkedRequirement) {
		t.Errorf("go.mod lacks %q. Before updating that constant, check what this package assumes about Pebble's internals: "+
			"the compaction scheduler's constructor, the texts of a panic and of a table's size mismatch, "+
			"the block trailer, the blocks that ValidateBlockChecksums omits, and that OPTIONS files may be deleted", checkedRequirement)
	}
}
