package provision_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestAdditionOfRotatedCompanyNamesItsEpochAndNeedsFormat5(t *testing.T) {
	consortium := provisionRivals(t)
	member, manifest := consortium.GetMember(supplier), proto.CloneOf(consortium.GetMember(makerB).Manifest)
	manifest.LaterAuthorities = []*wire.Authority{{}}
	collection := member.Directory.FindCollection(member.Parameters.ComputeCollectionID("orders-a"))
	encoded := require.Value(member.BuildAddition(collection, manifest)).EncodeChange(collection.ID, &wire.Change{KeyEpoch: 1, PublicKey: []byte{1}})
	change, genesis := require.Value(ledger.ParseChange(wire.Encode(encoded))), ledger.NewGenesisHeader(collection)
	if epoch := change.GetAddition().AuthorityEpoch; epoch != 1 || !change.IsApplicable(genesis) {
		t.Errorf("the addition has authority epoch %d, expected an applicable one with epoch 1", epoch)
	}
	if genesis.FormatVersion = ledger.Format4.Encode(); change.IsApplicable(genesis) {
		t.Error("the addition applies in format 4, whose headers have no authority epochs")
	}
}
