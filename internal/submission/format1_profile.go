package submission

import (
	"errors"
	"slices"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// CheckProfileFormat returns an error if profile shows that it was issued before its company's upgrade from v0.1.0.
// A scoped one from after a key rotation does not show that. The orderers reject its certificate instead.
func CheckProfileFormat(profile *wire.ClientProfile) error {
	hasWildcard := slices.ContainsFunc(profile.Credentials, func(signed *wire.SignedCredential) bool {
		var c credential
		return c.UnmarshalVTUnsafe(signed.GetCredential()) == nil && c.hasWildcard()
	})
	descriptors := profile.GetDirectory().GetCollections()
	hasLaterFormat := slices.ContainsFunc(descriptors, func(signed *wire.SignedDescriptor) bool {
		var descriptor wire.Descriptor
		return descriptor.UnmarshalVTUnsafe(signed.GetEncodedDescriptor()) != nil || descriptor.FormatVersion != ledger.Format1.Encode()
	})
	if hasWildcard || len(descriptors) > 0 && !hasLaterFormat && len(profile.KeyRotations) == 0 && !profile.NeedsUpgradedClient {
		return errors.New(`it was issued before the upgrade from v0.1.0; replace it with "cordon client reissue", or run "cordon dev up"`)
	}
	return nil
}
