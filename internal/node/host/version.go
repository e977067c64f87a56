package host

import (
	"runtime/debug"
	"sync"
)

// GetProgramVersion returns the tag or pseudo-version that the Go toolchain recorded in the binary.
var GetProgramVersion = sync.OnceValue(func() string {
	if info, ok := debug.ReadBuildInfo(); ok && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
})
