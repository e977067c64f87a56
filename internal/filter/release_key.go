package filter

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/node"
	"pinegate.example/cordon/internal/wire"
)

// adoptReleaseKey restarts the filter if an outer neighbor announces a later release key.
//
// A filter has one key for as long as it runs, because a choice between two valid signatures of one statement would
// carry a bit outward. For the same reason, it ignores the announcements of its inner neighbors. The restart discards
// the releases under the earlier key, and the neighbors send them again under the later one.
func (f *Filter) adoptReleaseKey(announcement *wire.ReleaseKeyAnnouncement) error {
	key, err := f.directory.AdvanceReleaseKey(f.cluster, f.releaseKey, announcement)
	if key == f.releaseKey {
		return err
	}
	certificate := &wire.ReleaseKeyCertificate{}
	if err := certificate.UnmarshalVT(key.Certificate); err != nil {
		return err
	}
	config := proto.CloneOf(f.config)
	config.Directory.ReleaseKeys = ledger.ReplaceReleaseKey(config.Directory.ReleaseKeys, certificate)
	keys := ledger.FindEncodedClusterKeys(config.Directory, f.cluster)
	keys.ShareKeys, keys.ShareGeneration, keys.PreviousShareKeys = key.ShareKeys, key.Generation, nil
	directory, err := ledger.NewDirectory(config.Directory, f.directory.Suite)
	if err == nil {
		f.env.Fail(&node.RestartError{Config: config, Directory: directory, Reason: fmt.Sprintf("the release key has generation %d", key.Generation)})
	}
	return err
}
