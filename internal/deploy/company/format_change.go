package company

import (
	"path/filepath"

	"pinegate.example/cordon/internal/storage/durable"
)

// UpgradeCollections starts the format change, which is a key rotation, in each collection that has an earlier format
// and this company as its first member. Every member can therefore call it, and no two propose a key for one epoch.
func (d *Directory) UpgradeCollections(exchangeDirectory string) ([]KeyRotation, error) {
	member, err := d.join()
	if err != nil {
		return nil, err
	}
	var names []string
	for _, collection := range member.Directory.Collections {
		if !collection.IsFormatApproved() && collection.Committee[0].Company == member.GetID() {
			names = append(names, collection.Name)
		}
	}
	if len(names) == 0 {
		return nil, nil
	}
	return d.RotateKeys(exchangeDirectory, names)
}

// HasKeyMessage reports whether exchangeDirectory has a message from sender for AcceptKeys.
func (d *Directory) HasKeyMessage(exchangeDirectory, sender string) bool {
	return !durable.IsAbsent(filepath.Join(exchangeDirectory, formatMessageName(keyRound, sender, d.getName())))
}
