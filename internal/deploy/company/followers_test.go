package company

import (
	"crypto/rand"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/envelope"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/deploy/wiring"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/supplement"
	"pinegate.example/cordon/internal/transport"
	"pinegate.example/cordon/internal/wire"
)

// findSupplement returns what an orderer with set has for file.
func findSupplement(set *wire.SupplementSet, file profileFile) *wire.Supplement {
	for _, cohort := range set.Cohorts {
		for entry := range slices.Chunk(cohort.Clients, len(file.fingerprint)+len(cohort.ScopeIndexes)*crypto.SignatureSize) {
			if transport.Fingerprint(entry) == file.fingerprint {
				return &wire.Supplement{Moves: set.Moves, Collections: set.Collections, ScopeIndexes: cohort.ScopeIndexes, Signatures: entry[len(file.fingerprint):]}
			}
		}
	}
	return &wire.Supplement{Moves: set.Moves}
}

// issueBeforeSharedCollections calls issue while d has only its private collection, and returns the supplements with all of them.
func issueBeforeSharedCollections(d *Directory, issue func()) *wire.SupplementSet {
	all := d.state.Collections
	d.state.Collections = map[string]*collectionState{"a": proposePrivateCollection(d)}
	issue()
	private := d.state.Collections["a"]
	d.state.Collections = all
	d.state.Collections["a"] = private
	d.state.Revision++
	return require.Value(d.buildSupplements(require.Value(d.join())))
}

// proposePrivateCollection returns the collection of company a with a descriptor that lists no dependency.
func proposePrivateCollection(d *Directory) *collectionState {
	private, descriptor := *d.state.Collections["a"], &wire.Descriptor{}
	_ = descriptor.UnmarshalVT(private.Agreement.Descriptor.EncodedDescriptor) // The directory has verified it.
	descriptor.Dependencies = nil
	encoded := wire.Encode(descriptor)
	signature := require.Value(d.signAsAuthority(d.company.Parameters.FrameDescriptor(encoded)))
	private.Agreement.Descriptor = &wire.SignedDescriptor{EncodedDescriptor: encoded, Signatures: [][]byte{signature}}
	return &private
}

func TestSupplementAddsOnlyItsOwnClientsCredentials(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	var reader, writer profileFile
	set := issueBeforeSharedCollections(d, func() {
		reader = c.issueProfile(d, provision.ClientSpec{Name: "reader", Follows: true, ReadOnly: true, Roles: []string{"clerk", "nurse"}, Readable: []string{"*:lot/"}})
		writer = c.issueProfile(d, provision.ClientSpec{Name: "writer", Follows: true})
	})
	own, issued := findSupplement(set, reader), supplement.NewProfile(reader.ClientProfile)
	merged, hasChanged, err := issued.Merge(own)
	c.requireNoError(err)
	reissued := c.reissueProfile(d, reader)
	if !hasChanged || len(merged.Credentials) != 3 || len(reissued.Credentials) != 3 || slices.ContainsFunc(merged.Credentials, func(signed *wire.SignedCredential) bool {
		return !slices.ContainsFunc(reissued.Credentials, func(other *wire.SignedCredential) bool { return proto.Equal(signed, other) })
	}) {
		t.Fatalf("the merged profile has the credentials %v, expected the 3 of a reissued one", merged.Credentials)
	}
	if cohorts := require.Value(d.buildSupplements(require.Value(d.join()))).Cohorts; len(cohorts) != 1 || len(cohorts[0].Clients) != 16+3*crypto.SignatureSize {
		t.Errorf("after the reissue the cohorts are %v, expected only the other client's credentials", cohorts)
	}
	for name, alter := range map[string]func(*wire.Supplement){
		"another client's":  func(s *wire.Supplement) { s.Signatures = findSupplement(set, writer).Signatures },
		"altered directory": func(s *wire.Supplement) { s.Collections.Content = append(s.Collections.Content, 0x18, 1) },
		"altered moves":     func(s *wire.Supplement) { s.Moves.Content = append(s.Moves.Content, 0x08, 9) },
		"exchanged parts":   func(s *wire.Supplement) { s.Moves = s.Collections },
		"short signatures":  func(s *wire.Supplement) { s.Signatures = s.Signatures[1:] },
		"unknown scope":     func(s *wire.Supplement) { s.ScopeIndexes[0] = 3 },
		"repeated scope": func(s *wire.Supplement) {
			s.ScopeIndexes[1], s.Signatures = s.ScopeIndexes[0], slices.Concat(s.Signatures[:64], s.Signatures[:64], s.Signatures[128:])
		},
	} {
		altered := proto.CloneOf(own)
		alter(altered)
		if _, _, err := issued.Merge(altered); err == nil {
			t.Errorf("%s: the supplement was accepted", name)
		}
	}

	// A renewal at the same path does not take the stored supplement.
	c.requireNoError(merged.SaveFile(reader.path))
	if len(issued.LoadFile(reader.path).Credentials) != 3 || len(supplement.NewProfile(writer.ClientProfile).LoadFile(reader.path).Credentials) != 1 {
		t.Error("the stored supplement is not exactly that of its own profile")
	}
}

func TestOnlyValidFollowersGetCredentials(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	files := map[string]profileFile{}
	set := issueBeforeSharedCollections(d, func() {
		for _, name := range []string{"expired", "valid", "revoked", "renewed", "fixed"} {
			files[name] = c.issueProfile(d, provision.ClientSpec{Name: name, Follows: name != "fixed"})
			d.env.Now = d.env.Now.Add(11 * time.Minute)
		}
		files["renewal"] = c.issueProfile(d, provision.ClientSpec{Name: "renewed"})
		require.Value(d.RevokeClients([]string{"revoked"}, nil, filepath.Join(t.TempDir(), "revocation")))
		d.env.Now = d.env.Now.Add(6 * time.Minute)
	})
	for name, file := range files {
		if hasCredentials := findSupplement(set, file).Collections != nil; hasCredentials != (name == "valid" || name == "renewed") {
			t.Errorf("client %s: hasCredentials is %t", name, hasCredentials)
		}
	}
	for _, name := range []string{"renewal", "fixed"} {
		if count := len(c.reissueProfile(d, files[name]).Credentials); count != 1 {
			t.Errorf("the reissued profile of %s has %d credentials, expected 1", name, count)
		}
	}

	copyPath := filepath.Join(t.TempDir(), "copy")
	c.requireNoError(os.CopyFS(copyPath, os.DirFS(d.path)))
	original := d.path
	d.path = copyPath
	if set := require.Value(d.buildSupplements(require.Value(d.join()))); set.Collections != nil || !strings.Contains(strings.Join(d.ListWarnings(), ""), "resume-clients") {
		t.Errorf("a copy of the directory signed %d cohorts, with the warnings %q", len(set.Cohorts), d.ListWarnings())
	}
	if count := len(c.reissueProfile(d, files["valid"]).Credentials); count != 1 {
		t.Errorf("a copy of the directory reissued %d credentials, expected 1", count)
	}
	d.path = original
}

func TestProfileLearnsMovedOrderer(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	file := c.issueProfile(d, provision.ClientSpec{Name: "app", Scopes: []provision.Scope{{Collection: "a"}}})
	moveOrderer := func(port int) *wire.Supplement {
		path := filepath.Join(t.TempDir(), "inventory.yaml")
		c.requireNoError(os.WriteFile(path, fmt.Appendf(nil, "nodes: {a-s0-orderer1: {port: %d}}", port), 0o600))
		require.Value(d.WriteManifest(require.Value(wiring.LoadInventory(path)), c.exchange))
		d.state.Revision++
		return findSupplement(require.Value(d.buildSupplements(require.Value(d.join()))), file)
	}
	earlier, later := moveOrderer(7500), moveOrderer(7600)
	profile := supplement.NewProfile(file.ClientProfile)
	for _, answer := range []*wire.Supplement{later, earlier} {
		var err error
		profile, _, err = profile.Merge(answer)
		c.requireNoError(err)
		if added := profile.Orderers[len(file.Orderers):]; len(added) != 1 || added[0].Node != file.Orderers[1].Node || !strings.HasSuffix(added[0].Address, ":7600") || answer.Collections != nil {
			t.Errorf("the profile has the orderers %v, expected its earlier ones and the last move", profile.Orderers)
		}
	}
}

// BenchmarkUpdateWithFollowers writes the updates of one cluster with 1,000 collections and 10,000 followers.
func BenchmarkUpdateWithFollowers(b *testing.B) {
	spec := provision.Spec{ShardCount: 1, OrdererFaults: 1, ExecutorFaults: 1, FilterFaults: 1}
	for index := range 46 {
		spec.Companies = append(spec.Companies, fmt.Sprint("c", index))
		for other := 1; other < index && len(spec.Collections) < 954; other++ {
			spec.Collections = append(spec.Collections, provision.Collection{Name: fmt.Sprint("deal", index, "-", other), Members: []string{"c0", spec.Companies[other], spec.Companies[index]}})
		}
	}
	for _, partner := range spec.Companies[1:] {
		spec.Collections = append(spec.Collections, provision.Collection{Name: "c0+" + partner, Members: []string{"c0", partner}})
	}
	spec.AddPrivateCollections()
	root := b.TempDir()
	require.NoError(b, SaveConsortium(root, spec, provisiontest.NewConsortium(crypto.NewSuite(), spec), provisiontest.GetUnusedAddress, true))
	d := require.Value(Open(filepath.Join(root, "c0")))
	defer d.Close()
	profile := require.Value(require.Value(d.join()).BuildClientProfile(d.env, provision.ClientSpec{Name: "app", Follows: true}, d.findOrdererAddress))
	for _, missingCount := range []int{0, 1, 25, 999} {
		partial := &wire.ClientProfile{Credentials: profile.Credentials[missingCount:]}
		record := IssuedClient{FormatVersion: formatVersion, Following: require.Value(d.saveFollowing(partial)), ExpiresAt: d.env.Now.Add(time.Hour)}
		paths, _ := filepath.Glob(filepath.Join(d.path, clientsDirectoryName, "*.json"))
		for _, path := range paths {
			require.NoError(b, os.Remove(path))
		}
		for range 10_000 {
			record.Name = rand.Text()
			record.Key = hex.EncodeToString([]byte(record.Name + "------"))
			require.NoError(b, os.WriteFile(filepath.Join(d.path, clientsDirectoryName, record.Key+".json"), require.Value(json.Marshal(record)), 0o600))
		}
		b.Run(fmt.Sprint(missingCount, " of ", len(profile.Credentials), " collections missing"), func(b *testing.B) {
			for b.Loop() {
				output := filepath.Join(b.TempDir(), "updates")
				require.Value(d.WriteUpdates(UpdateOptions{OutputDirectory: output}))
				b.ReportMetric(float64(require.Value(os.Stat(filepath.Join(output, "c0-s0-orderer0", envelope.FileName))).Size())/1e6, "MB/orderer")
			}
		})
	}
}
