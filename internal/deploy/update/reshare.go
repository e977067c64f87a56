package update

import (
	"context"
	"crypto/rand"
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
	transcript, err := reshare.VerifyFinished(directory, ledger.NodeID(nodeConfig.Node).Cluster().Company, encoded)
	if err != nil {
		return fmt.Errorf("verify its resharing transcript: %w", err)
	}
	return transcript.RecoverShare(nodeConfig, update.RecoverySalt)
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
	firstHeights, err := listFirstHeights(configPath)
	if err != nil {
		return err
	}
	return awaitReload(ctx, paths.AdminSocket, paths.Revision, before, newReloadTracker(omitUnstartedCollections(*before, firstHeights), ledger.RoleExecutor))
}
