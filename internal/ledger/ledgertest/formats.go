package ledgertest

import (
	"fmt"
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

// RunFromFormat runs test as one subtest for each format from first through ledger.CurrentFormat.
func RunFromFormat(t *testing.T, first ledger.Format, test func(*testing.T, ledger.Format)) {
	t.Helper()
	for format := first; format <= ledger.CurrentFormat; format++ {
		t.Run(fmt.Sprintf("format %d", format), func(t *testing.T) { test(t, format) })
	}
}
