package ledger

import "errors"

// ErrReplayDiverged stops a node whose cluster has executed the log again with another result.
var ErrReplayDiverged = errors.New(`the state differs from the one that "cordon node replay" discarded; ` +
	"keep the data directories, and repeat the replay with the program that first executed the log")
