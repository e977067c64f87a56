package compatibility

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/company"
	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/keyring"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

const abandonedName = "abandoned"

// "cordon dev up" calls UpgradeFormat. The maker is the first member, and so sends the keys.
func TestAbandonedCollectionDoesNotBlockFormatChange(t *testing.T) {
	for name, test := range map[string]struct {
		holder          string
		isSharedRotated bool
	}{
		"the sender lacks it":               {holder: "supplier"},
		"the recipient lacks it":            {holder: "maker"},
		"the message has only that one key": {holder: "maker", isSharedRotated: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := openFixture(t, "testdata/v0.1.0.zip")
			f.addAbandonedCollection(t, test.holder)
			if test.isSharedRotated {
				f.rotateSharedKey(t)
			}
			for _, expected := range []bool{true, false} {
				if isUpgraded, err := f.UpgradeFormat(t.Context()); err != nil || isUpgraded != expected {
					t.Fatalf("UpgradeFormat = %t, %v; expected %t", isUpgraded, err, expected)
				}
			}
			for _, node := range f.SelectNodes(func(node local.Node) bool { return node.ID.Role() == ledger.RoleOrderer }) {
				_, directory := readNodeDirectory(node)
				for _, collection := range directory.Collections {
					if collection.Name != abandonedName && !collection.IsFormatApproved() {
						t.Errorf("%s lacks the format change of collection %q", node.Name, collection.Name)
					}
				}
			}
		})
	}
}

func readNodeDirectory(node local.Node) (*wire.NodeConfig, *ledger.Directory) {
	nodeConfig, _, err := config.ReadUnverifiedNodeConfig(node.GetConfigPath())
	return require.Value(nodeConfig, err), require.Value(ledger.NewDirectory(nodeConfig.Directory, crypto.NewSuite()))
}

func (f fixture) rotateSharedKey(t *testing.T) {
	maker, supplier := require.Value(company.Open(f.GetCompanyDirectory("maker"))), require.Value(company.Open(f.GetCompanyDirectory("supplier")))
	defer maker.Close()
	defer supplier.Close()
	exchangeDirectory := t.TempDir()
	require.Value(maker.RotateKeys(exchangeDirectory, []string{"all"}))
	require.Value(supplier.AcceptKeys(exchangeDirectory, "maker"))
}

func (f fixture) getStatePath(name string) string {
	return filepath.Join(f.GetCompanyDirectory(name), "company.json")
}

// signAbandonedDescriptor returns the descriptor of the collection all, which has format 1, under abandonedName.
func (f fixture) signAbandonedDescriptor(t *testing.T) *wire.SignedDescriptor {
	_, directory := readNodeDirectory(f.Nodes[0])
	signed := &wire.SignedDescriptor{}
	for _, name := range f.Spec.Companies {
		var state struct {
			AuthoritySeed []byte `json:"authority_seed"`
			Collections   map[string]struct{ Agreement provision.Agreement }
		}
		require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(f.getStatePath(name))), &state))
		descriptor := &wire.Descriptor{}
		require.NoError(t, descriptor.UnmarshalVT(state.Collections["all"].Agreement.Descriptor.EncodedDescriptor))
		descriptor.Name = abandonedName
		signed.EncodedDescriptor = wire.Encode(descriptor)
		authority := require.Value(directory.Suite.NewSigner(state.AuthoritySeed))
		signed.Signatures = append(signed.Signatures, authority.Sign(directory.FrameDescriptor(signed.EncodedDescriptor)))
	}
	return signed
}

// addAbandonedCollection gives only the directory and the nodes of holder a further collection of both companies.
func (f fixture) addAbandonedCollection(t *testing.T, holder string) {
	signed := f.signAbandonedDescriptor(t)
	var state map[string]any
	require.NoError(t, json.Unmarshal(require.Value(os.ReadFile(f.getStatePath(holder))), &state))
	spec := state["spec"].(map[string]any)
	spec["Collections"] = append(spec["Collections"].([]any), provision.Collection{Name: abandonedName, Members: f.Spec.Companies, IsAbandoned: true})
	state["collections"].(map[string]any)[abandonedName] = map[string]any{"is_accepted": true, "agreement": provision.Agreement{Descriptor: signed}}
	require.NoError(t, os.WriteFile(f.getStatePath(holder), require.Value(json.Marshal(state)), 0o600))
	for _, node := range f.SelectNodes(func(node local.Node) bool { return node.Company == holder }) {
		nodeConfig, directory := readNodeDirectory(node)
		nodeConfig.Directory.Collections = append(nodeConfig.Directory.Collections, signed)
		if shared := keyring.FindSecret(nodeConfig.CollectionSecrets, uint64(directory.ComputeCollectionID("all")), 0); shared != nil {
			secret := &wire.CollectionSecret{Collection: uint64(directory.ComputeCollectionID(abandonedName)), Secret: shared.Secret}
			nodeConfig.CollectionSecrets = append(nodeConfig.CollectionSecrets, secret)
		}
		require.NoError(t, config.RewriteNodeConfig(node.GetConfigPath(), nodeConfig))
	}
}
