package apply

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/storage/records"
)

// This test is mainly for the race detector: one job stores a block while the next block's job indexes its writes.
func TestWritesOfFormat1AreEncodedWhileTheyAreIndexed(t *testing.T) {
	run := &Run{environment: contract.Environment{Rules: ledger.Format1.GetRules()}}
	for position := uint64(1); position <= 100; position++ {
		run.addWrite(records.NamespaceUser, []byte{byte(position % 7)}, position, nil)
	}
	expected, encoded := run.GetEncodedWrites(), make(chan []byte)
	go func() { encoded <- run.GetEncodedWrites() }()
	value, _ := Loader{}.includeWrites(run).findUnstoredWrite(records.NamespaceUser, []byte{0})
	if actual := <-encoded; !bytes.Equal(actual, expected) || value.Position != 98 {
		t.Errorf("the writes are %x and the last position is %d, expected %x and 98", actual, value.Position, expected)
	}
}
