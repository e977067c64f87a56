package company

import (
	"cmp"
	"encoding/json"
	"slices"

	"pinegate.example/cordon/internal/wire"
)

// plainCollectionState has the fields of collectionState, without its JSON methods.
type plainCollectionState collectionState

// storedCollectionState keeps the dropped keys apart, because after a rollback, v0.2.0 would demand them from every executor.
type storedCollectionState struct {
	plainCollectionState
	DroppedKeys []*wire.CollectionSecret `json:"dropped_keys,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (c *collectionState) MarshalJSON() ([]byte, error) {
	stored := storedCollectionState{plainCollectionState: plainCollectionState(*c)}
	stored.Agreement.RotatedSecrets = nil
	for _, secret := range c.Agreement.RotatedSecrets {
		if secret.IsAbandoned {
			stored.DroppedKeys, stored.ReservedKeyEpoch = append(stored.DroppedKeys, secret), max(stored.ReservedKeyEpoch, secret.KeyEpoch)
		} else {
			stored.Agreement.RotatedSecrets = append(stored.Agreement.RotatedSecrets, secret)
		}
	}
	return json.Marshal(stored)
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
