package update

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/deploy/reshare"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// AdvanceReshare adds the steps of the executor at configPath to the transcript at transcriptPath, and
// returns the names of the executors that can take the next. A running executor that has got new shares of the
// collection keys loads them, because the replacement can decrypt only together with executors that have those.
func AdvanceReshare(ctx context.Context, configPath, transcriptPath string) (awaitedNames []string, err error) {
	nodeConfig, err := config.ReadNodeConfig(configPath)
	if err != nil {
		return nil, err
	}
	directory, err := ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite())
	if err != nil {
		return nil, err
	}
	encoded, err := config.LoadReshareTranscript(transcriptPath)
	if err != nil {
		return nil, err
	}
	earlierShare := nodeConfig.Reshare.GetNextShare()
	transcript, err := reshare.Verify(directory, ledger.NodeID(nodeConfig.Node).Cluster().Company, encoded)
	if err == nil {
		err = transcript.Advance(rand.Reader, nodeConfig)
	}
	if err != nil {
		return nil, fmt.Errorf("%s: %w", transcriptPath, err)
	}
	// The transcript must not claim a key or a share that a crash could lose.
	if err := config.RewriteNodeConfig(configPath, nodeConfig); err != nil {
		return nil, err
	}
	if err := config.SaveReshareTranscript(transcriptPath, encoded); err != nil {
		return nil, err
	}
	// An interrupted call may have stored the share without the reload.
	if len(earlierShare) > 0 || len(nodeConfig.Reshare.GetNextShare()) > 0 {
		err = reloadIfRunning(ctx, configPath)
	}
	return transcript.ListAwaitedNames(), err
}

// recoverShare applies NodeUpdate.ReshareTranscript, which may be empty, to nodeConfig.
func recoverShare(nodeConfig *wire.NodeConfig, directory *ledger.Directory, update *wire.NodeUpdate) error {
	content := update.ReshareTranscript
	if len(content) == 0 {
		return nil
	}
	encoded := &wire.ReshareTranscript{}
	if err := encoded.UnmarshalVT(content); err != nil {
		return fmt.Errorf("decode its resharing transcript: %w", err)
	}
	transcript, err := reshare.Verify(directory, ledger.NodeID(nodeConfig.Node).Cluster().Company, encoded)
	if err != nil {
		return fmt.Errorf("verify its resharing transcript: %w", err)
	}
	return transcript.RecoverShare(nodeConfig, update.RecoverySalt)
}

// checkShareSwitch keeps a running survivor from erasing its old share if it has skipped the update of finish-reshare.
// The filters may then lack theirs too, and accept only the old generation.
func checkShareSwitch(stored, merged *wire.NodeConfig, dataDirectory string) error {
	if bytes.Equal(stored.ReleaseShare, merged.ReleaseShare) || !bytes.Equal(stored.Reshare.GetNextShare(), merged.ReleaseShare) ||
		!retiresReplacedExecutor(stored, merged) {
		return nil
	}
	if pid, err := daemon.FindLockHolder(dataDirectory); err != nil || pid == 0 {
		return err
	}
	return errors.New("it erases the old share, which the filters may still need, and this executor lacks the update of " +
		"\"cordon company finish-reshare\"; apply those updates first or, if they are lost, update " +
		"this cluster's filters now, from row 0 inward, and then repeat this command with --after-loss")
}

// retiresReplacedExecutor reports whether merged, unlike stored, has the certificate generation of stored's resharing.
func retiresReplacedExecutor(stored, merged *wire.NodeConfig) bool {
	cluster, serial := ledger.NodeID(stored.Node).Cluster(), stored.Reshare.GetRequestSerial()
	for index := range ledger.FindEncodedClusterKeys(stored.Directory, cluster).GetShareKeys() {
		if executor := cluster.Executor(index); findGeneration(stored, executor) < serial && findGeneration(merged, executor) == serial {
			return true
		}
	}
	return false
}

func reloadIfRunning(ctx context.Context, configPath string) error {
	paths, err := config.LoadNodeConfig(configPath)
	if err != nil {
		return err
	}
	pid, err := daemon.FindLockHolder(paths.DataDirectory)
	if err != nil || pid == 0 {
		return err
	}
	before, err := startReload(ctx, pid, paths.AdminSocket)
	if err != nil {
		return err
	}
	return awaitReload(ctx, paths.AdminSocket, paths.Revision, before, ledger.RoleExecutor, nil)
}
