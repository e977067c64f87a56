package ledger

// buildFormat1Rules returns the rules of v0.1.0. They are released, and must not change.
func buildFormat1Rules() Rules {
	return Rules{HeaderNumbers: HeaderNumbers{MaxBlockBytes: 4 << 20, MaxTransactionsPerBlock: 16384, MaxBlocksPerCheckpoint: 256}}
}
