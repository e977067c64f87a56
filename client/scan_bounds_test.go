package client

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/ledger"
)

// Such a bound excludes every key of the prefix, or none.
func TestScanBoundWithoutThePrefixIsInvalid(t *testing.T) {
	runLedger(t, ledger.CurrentFormat, func(t *testing.T, l *simulatedLedger) {
		c := l.openClient()
		for bound, isValid := range map[string]bool{"stock/2028": true, "2028": false, "z": false, "stock": false} {
			for _, selection := range []Query{{Collection: "a", Start: bound}, {Collection: "a", End: bound, IsReversed: true}} {
				if _, err := c.GetScanPage(t.Context(), selection, "stock/"); isValid && err != nil || !isValid && !errors.Is(err, ErrInvalidQuery) {
					t.Errorf("the scan %+v has the error %v", selection, err)
				}
			}
		}
	})
}
