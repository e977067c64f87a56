package contract

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// The limits of formats 1 and 2. Format 1 has none for nested fields.
const (
	maxFormat2References   = 1024
	maxFormat2NestedFields = 9*maxFormat2References + 1
)

// IsTooWide reports whether t, which is within the present limits, is malformed in a block with rules.
func (t *Transaction) IsTooWide(rules *ledger.Rules) bool {
	if rules.AllowsWideTransactions {
		return false
	}
	return len(t.Keys) > ledger.MaxFormat2Keys || len(t.references) > maxFormat2References ||
		HasMoreFields(t.Encoded, maxFormat2References+1) ||
		rules.HasSessions && wire.ExceedsFieldLimit((*wire.Transaction)(nil), t.Encoded, maxFormat2NestedFields)
}

func (t *Transaction) countKeyBytes() (byteCount int) {
	for index := range t.Keys {
		byteCount += len(t.Keys[index].Name)
	}
	return byteCount
}
