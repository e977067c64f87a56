package node

import (
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// RestartError is a cause for Env.Fail that replaces the machine and its connections instead of stopping the node.
// The new machine gets Config and Directory, which last until the node next loads its configuration file.
type RestartError struct {
	Config    *wire.NodeConfig
	Directory *ledger.Directory
	Reason    string
}

func (e *RestartError) Error() string { return "restart: " + e.Reason }
