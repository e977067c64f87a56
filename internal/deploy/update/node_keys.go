package update

import (
	"errors"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// CheckNodeKeys returns the error with which a node with current would refuse update because its signing key or share is retired.
func CheckNodeKeys(current *wire.NodeConfig, update *wire.NodeUpdate) error {
	update = proto.CloneOf(update)
	extractExecutorApprovals(update)
	directory, err := ledger.NewDirectory(update.Config.Directory, crypto.NewSuite())
	if err != nil {
		return err
	}
	merged := proto.CloneOf(current)
	if err := recoverShare(merged, directory, update); err != nil {
		return err
	}
	merged.Directory = update.Config.Directory
	return errors.Join(reshare.SwitchShare(merged), checkSigningKey(merged, directory))
}
