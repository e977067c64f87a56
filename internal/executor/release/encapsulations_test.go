package release

import (
	"bytes"
	"testing"

	"pinegate.example/cordon/internal/crypto/seal"
)

// An executor lists the encapsulations of streamed batches first, and its peers may have been streamed other batches.
func TestStoredEncapsulationsDoNotDependOnTheirOrder(t *testing.T) {
	var b Builder
	var first, second Record
	b.setEncapsulations(&first, []seal.Encapsulation{{1}, {2}, {3}})
	b.setEncapsulations(&second, []seal.Encapsulation{{3}, {1}, {2}})
	if len(first.Encapsulations) != 3*len(seal.Encapsulation{}) || !bytes.Equal(first.Encapsulations, second.Encapsulations) {
		t.Errorf("the records have the encapsulations %x and %x, expected the same three", first.Encapsulations, second.Encapsulations)
	}
}
