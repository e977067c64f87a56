package compatibility

import (
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/durable"
)

// Without the supplier's approval, the maker's updated nodes would accept no transaction in the collection all.
func TestUpgradeFromFormat1IsRefusedUntilEveryMemberHasBegun(t *testing.T) {
	for _, hasSupplierLeft := range []bool{false, true} {
		t.Run(map[bool]string{false: "late member", true: "departed member"}[hasSupplierLeft], func(t *testing.T) {
			f, exchangeDirectory := extractFixture(t, "testdata/v0.1.0.zip"), t.TempDir()
			maker, supplier := require.Value(company.Open(f.GetCompanyDirectory("maker"))), require.Value(company.Open(f.GetCompanyDirectory("supplier")))
			defer maker.Close()
			defer supplier.Close()
			options := company.UpdateOptions{OutputDirectory: filepath.Join(t.TempDir(), "updates")}
			requireRefusal := func(expected string) {
				t.Helper()
				if _, err := maker.WriteUpdates(options); err == nil || !strings.Contains(err.Error(), expected) || !durable.IsAbsent(options.OutputDirectory) {
					t.Fatalf("the error is %v, expected %q and no updates", err, expected)
				}
			}
			// A repeated acceptance must not begin the upgrade.
			if _, err := maker.Accept(exchangeDirectory); err == nil || supplier.HasKeyMessage(exchangeDirectory, "maker") {
				t.Fatalf("Accept returned %v, expected an error and no key message", err)
			}
			requireRefusal(`collection "maker" lacks its format change`)
			require.Value(maker.UpgradeCollections(exchangeDirectory))
			requireRefusal(`collection "all" needs the approval of "supplier"`)
			if hasSupplierLeft {
				spec := f.Spec
				spec.Collections = slices.Clone(spec.Collections)
				for index, collection := range spec.Collections {
					spec.Collections[index].IsAbandoned = len(collection.Members) > 1
				}
				require.NoError(t, maker.ReplaceCollections(spec))
			} else {
				require.Value(supplier.UpgradeCollections(exchangeDirectory))
			}
			require.Value(maker.WriteUpdates(options))
		})
	}
}
