package pebblekv

// ListSyncedFileNames returns the files of a store of which each Sync with new writes changes at least one.
// The store writes them only in place, and never links or renames them. They need not exist.
func ListSyncedFileNames() []string { return []string{logTailName, syncedPrefixesName} }
