package main

import (
	"os"
	"strings"

	"pinegate.example/cordon/internal/node/host"
)

func init() {
	// A flag after "node" means the daemon, and none of its subcommands.
	if len(os.Args) > 2 && os.Args[1] == "node" && strings.HasPrefix(os.Args[2], "-") {
		host.SlowMonitorThread()
	}
}
