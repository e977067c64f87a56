// Command recordingnode is an honest node that takes the arguments of "cordon node". It logs
// at the debug level, and appends every message that it sends or receives to the
// file "messages" beside its configuration, each after its length as a varint.
package main

import (
	"context"
	"log"
	"log/slog"
	"os"
	"path/filepath"

	"google.golang.org/protobuf/encoding/protowire"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/executor"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/storage/kv"
	"pinegate.example/cordon/internal/storage/records"
	"pinegate.example/cordon/internal/wire"
)

// recorder wraps a machine, and is that machine's Env.
type recorder struct {
	node.Machine
	node.Env
	file *os.File
}

func (r *recorder) recordMessage(message *wire.Message) {
	if _, err := r.file.Write(protowire.AppendBytes(nil, wire.Encode(message))); err != nil {
		r.Fail(err)
	}
}

func (r *recorder) Send(message *wire.Message, to ...ledger.NodeID) {
	r.recordMessage(message)
	r.Env.Send(message, to...)
}

func (r *recorder) HandleMessage(from ledger.NodeID, message *wire.Message) {
	r.recordMessage(message)
	r.Machine.HandleMessage(from, message)
}

// GetStore passes an executor's records to the daemon, which needs them for a backup.
func (r *recorder) GetStore() *records.Store {
	if wrapped, isExecutor := r.Machine.(*executor.Executor); isExecutor {
		return wrapped.GetStore()
	}
	return nil
}

func main() {
	configPath := os.Args[len(os.Args)-1]
	file, err := os.OpenFile(filepath.Join(filepath.Dir(configPath), "messages"), os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		log.Fatal(err)
	}
	newMachine := func(env node.Env, config *wire.NodeConfig, directory *ledger.Directory, store kv.Store) (_ node.Machine, err error) {
		r := &recorder{Env: env, file: file}
		r.Machine, err = daemon.NewMachine(r, config, directory, store)
		return r, err
	}
	if err := daemon.Run(context.Background(), daemon.Options{ConfigPath: configPath, LogLevel: slog.LevelDebug, NewMachine: newMachine}); err != nil {
		log.Fatal(err)
	}
}
