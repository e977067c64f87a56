package files

import "syscall"

// errnoCorruptMetadata is what ext4 and XFS return for an inconsistent structure.
const errnoCorruptMetadata = syscall.EUCLEAN

// getCountedBlockBytes returns the unit of the block counts. Bsize is only the preferred size of a transfer.
func getCountedBlockBytes(fileSystem *syscall.Statfs_t) uint64 { return uint64(fileSystem.Frsize) }
