package company

import (
	"cmp"
	"encoding/json"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// plainCollectionState has the fields of collectionState, without its JSON methods.
type plainCollectionState collectionState

// storedCollectionState is the encoding of v0.3.0 and v0.4.0, which kept the dropped keys apart.
type storedCollectionState struct {
	plainCollectionState
	DroppedKeys []*wire.CollectionSecret `json:"dropped_keys,omitempty"`
}

// UnmarshalJSON implements json.Unmarshaler.
func (c *collectionState) UnmarshalJSON(content []byte) error {
	var stored storedCollectionState
	err := json.Unmarshal(content, &stored)
	*c = collectionState(stored.plainCollectionState)
	c.Agreement.RotatedSecrets = append(c.Agreement.RotatedSecrets, stored.DroppedKeys...)
	slices.SortStableFunc(c.Agreement.RotatedSecrets, func(a, b *wire.CollectionSecret) int { return cmp.Compare(a.GetKeyEpoch(), b.GetKeyEpoch()) })
	return err
}
