package ledger

import "pinegate.example/cordon/internal/wire"

// GetKeyOwnership returns where a client must look for an earlier use of an idempotency key, from this block on.
func (h *Header) GetKeyOwnership() wire.KeyOwnership {
	switch {
	case !h.GetRules().OwnsIdempotencyKeys:
		return wire.KeyOwnership_KEY_OWNERSHIP_UNSPECIFIED
	case h.HasEarlierOutcomes():
		return wire.KeyOwnership_KEY_OWNERSHIP_PARTIAL
	default:
		return wire.KeyOwnership_KEY_OWNERSHIP_COMPLETE
	}
}
