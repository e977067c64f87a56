package query

import (
	"errors"
	"fmt"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// MaxGetKeys bounds the keys of a get.
const MaxGetKeys = 256

// Validate checks query against the limits.
func Validate(query *wire.Query) error {
	switch kind := query.Kind.(type) {
	case *wire.Query_Get:
		keys := kind.Get.GetKeys()
		if len(keys) > MaxGetKeys {
			return fmt.Errorf("%d keys exceed %d", len(keys), MaxGetKeys)
		}
		if index := slices.IndexFunc(keys, func(key []byte) bool { return checkKey(key) != nil }); index >= 0 {
			return checkKey(keys[index])
		}
		return nil
	case *wire.Query_Scan:
		// The start may be the successor of a key, which is one byte longer.
		return errors.Join(checkPrefix(kind.Scan.GetPrefix()), checkSize("start key", kind.Scan.GetStart(), 0, ledger.MaxKeyBytes+1))
	case *wire.Query_History:
		return checkKey(kind.History.GetKey())
	case *wire.Query_Feed:
		return checkPrefix(kind.Feed.GetPrefix())
	case *wire.Query_Outcome:
		if query.Collection != 0 || query.Position != nil {
			return errors.New("an outcome query has neither a dependency nor a position")
		}
		return checkSize("idempotency key", kind.Outcome.GetIdempotencyKey(), 1, ledger.MaxIdempotencyKeyBytes)
	default:
		return errors.New("unknown kind of query")
	}
}

func checkKey(key []byte) error { return checkSize("key", key, 1, ledger.MaxKeyBytes) }

func checkPrefix(prefix []byte) error { return checkSize("prefix", prefix, 0, ledger.MaxKeyBytes) }

func checkSize(name string, data []byte, minBytes, maxBytes int) error {
	if len(data) < minBytes || len(data) > maxBytes {
		return fmt.Errorf("%s of %d bytes is outside %d..%d", name, len(data), minBytes, maxBytes)
	}
	return nil
}
