//go:build !linux

package files

// EvictPages does nothing on this system.
func EvictPages(File, int64) {}
