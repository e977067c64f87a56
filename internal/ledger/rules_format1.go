package ledger

// buildFormat1Rules returns the rules of v0.1.0. They are released, and must not change.
func buildFormat1Rules() Rules { return Rules{} }
