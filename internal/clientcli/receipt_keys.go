package clientcli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"slices"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/wire"
)

// maxKeyFileBytes exceeds the keys of a company with the most shards and nodes.
const maxKeyFileBytes = 4 << 20

func (o *Options) loadProfile() (*wire.ClientProfile, error) {
	path, err := o.FindProfile()
	if err != nil {
		return nil, err
	}
	return config.LoadClientProfile(path)
}

// ExportKeys writes the key file that verifies the receipts of the profile's company:
// a wire.Directory with that company's public keys, no other company and no collection.
func ExportKeys(stdout, stderr io.Writer, options Options) error {
	profile, err := options.loadProfile()
	if err != nil {
		return err
	}
	companies := profile.GetDirectory().GetCompanies()
	index := slices.IndexFunc(companies, func(company *wire.Company) bool { return company.GetId() == profile.Company })
	if index < 0 {
		return fmt.Errorf("company %d is not in the profile's directory", profile.Company)
	}
	company := companies[index]
	keys := &wire.Directory{
		Parameters:  profile.Directory.Parameters,
		Companies:   []*wire.Company{{Id: company.Id, Name: company.Name, AuthorityKey: company.AuthorityKey, LaterAuthorities: company.LaterAuthorities, Clusters: company.Clusters}},
		ReleaseKeys: profile.Directory.ReleaseKeys,
	}
	content, err := protojson.MarshalOptions{Multiline: true, UseProtoNames: true}.Marshal(keys)
	if err != nil {
		return err
	}
	fmt.Fprintf(stderr, "public keys of %s, fingerprint %s\n", formatText(company.Name), computeFingerprint(keys))
	_, err = stdout.Write(append(content, '\n'))
	return err
}

// computeFingerprint covers the key file, however it is formatted. It omits the keys of single nodes, which
// verify no receipt and change when a node is replaced, and the later release keys, which the authority key certifies.
func computeFingerprint(keys *wire.Directory) string {
	keys = proto.CloneOf(keys)
	keys.ReleaseKeys = nil
	for shard, cluster := range keys.Companies[0].Clusters {
		keys.Companies[0].Clusters[shard] = &wire.ClusterKeys{ReleaseKey: cluster.GetReleaseKey()}
	}
	hash := ledger.ComputeHash("key-file", wire.Encode(keys))
	return hex.EncodeToString(hash[:])
}

func loadKeyFile(path string, stdin io.Reader) (directory *ledger.Directory, fingerprint string, err error) {
	content, err := readInput(path, stdin, maxKeyFileBytes)
	if err != nil {
		return nil, "", err
	}
	var keys wire.Directory
	// The decoder's error could quote a secret, if the file is a profile.
	if protojson.Unmarshal(trimByteOrderMark(content), &keys) != nil || len(keys.Companies) != 1 {
		err = errors.New(`it is not the output of "cordon receipt keys"`)
	} else {
		directory, err = ledger.NewDirectory(&keys, crypto.NewSuite())
	}
	if err != nil {
		return nil, "", fmt.Errorf("key file %s: %w", path, err)
	}
	return directory, computeFingerprint(&keys), nil
}
