package keyring

// IssuedKeysContext is the HPKE context of the elements of NodeUpdate.IssuedKeys.
const IssuedKeysContext = "issued-keys"
