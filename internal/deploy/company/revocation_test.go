package company

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/config"
	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
)

// foundCompany returns the open directory of company a, after the agreement on its collections.
func foundCompany(t *testing.T) (ceremony, *Directory) {
	c := startCeremony(t)
	for _, step := range []func(*Directory) error{c.propose, c.sign, c.accept} {
		c.requireNoError(c.runStep("abc", step))
	}
	d := require.Value(Open(filepath.Join(c.root, "a")))
	t.Cleanup(d.Close)
	return c, d
}

func (c ceremony) issueIdentity(d *Directory, name string) *submission.Identity {
	path := filepath.Join(c.TempDir(), "profile.json")
	c.requireNoError(d.IssueClient(provision.ClientSpec{Name: name, Lifetime: time.Hour}, path))
	profile := require.Value(config.LoadClientProfile(path))
	return require.Value(submission.NewIdentity(crypto.NewSuite(), profile.SigningSeed, profile.Credentials))
}

// A later collection's log has no earlier revocation, so it must accept no earlier client.
func TestIssuedClientHasNoCredentialForLaterCollection(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	identity := c.issueIdentity(d, "orders")
	for _, collection := range require.Value(d.join()).Directory.Collections {
		if !identity.HasCredential(collection) {
			t.Errorf("no credential for %q", collection.Name)
		}
	}
	if identity.HasCredential(&ledger.Collection{ID: d.company.Parameters.ComputeCollectionID("a+c")}) {
		t.Error("a credential covers a collection that does not exist yet")
	}
}

func TestRevocationSelectsByNameOrKey(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	identities := []*submission.Identity{c.issueIdentity(d, "orders"), c.issueIdentity(d, "orders"), c.issueIdentity(d, "sales")}
	salesKey, unrecordedKey := require.Value(d.ListClients())[2].Key, strings.Repeat("ab", crypto.PublicKeySize)
	for _, test := range []struct {
		names, keys []string
		expected    []bool
	}{
		{[]string{"orders"}, nil, []bool{true, true, false}},
		{nil, []string{strings.ToUpper(salesKey), unrecordedKey}, []bool{false, false, true}},
		{[]string{"orders", "sales"}, []string{salesKey}, []bool{true, true, true}},
	} {
		path := filepath.Join(t.TempDir(), "revocation.json")
		require.Value(d.RevokeClients(test.names, test.keys, path))
		file := require.Value(config.LoadRevocations(path))
		revocation := require.Value(contract.ParseRevocation(file.Revocations[0]))
		names, isComplete := submission.ListRevocationCollections(file, require.Value(d.join()).Directory.Collections)
		for index, identity := range identities {
			if identity.IsNamedIn(revocation) != test.expected[index] || !isComplete || !slices.Equal(names, []string{"a", "a+b", "all"}) {
				t.Errorf("%v %v: client %d is wrongly selected, or the collections are %v", test.names, test.keys, index, names)
			}
		}
		_, err := d.RevokeClients(test.names, test.keys, path)
		c.requireError(err, "already exists")
	}
	for expected, arguments := range map[string][2][]string{
		"no client is named": {{"orders", "order"}, nil}, "hexadecimal digits": {nil, {"../company"}}, "no name or key": {nil, nil},
	} {
		_, err := d.RevokeClients(arguments[0], arguments[1], filepath.Join(c.root, "unused.json"))
		c.requireError(err, expected)
	}
	if clients := require.Value(d.ListClients()); len(clients) != 4 || slices.ContainsFunc(clients, func(client IssuedClient) bool { return client.RevokedAt.IsZero() }) {
		t.Errorf("the directory lists %+v, expected 4 revoked clients", clients)
	}
}

func TestRevocationFileNamesNoCollection(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	c.issueIdentity(d, "orders")
	path := filepath.Join(t.TempDir(), "revocation.json")
	require.Value(d.RevokeClients([]string{"orders"}, nil, path))
	if strings.Contains(string(require.Value(os.ReadFile(path))), `"a+b"`) {
		t.Error("the revocation file names collection a+b")
	}
	file, collections := require.Value(config.LoadRevocations(path)), require.Value(d.join()).Directory.Collections
	if names, isComplete := submission.ListRevocationCollections(file, collections[1:]); isComplete || len(names) != 2 {
		t.Errorf("a profile with 2 of 3 collections finds %q, complete: %t", names, isComplete)
	}
	if names, isComplete := submission.ListRevocationCollections(file, append(collections, &ledger.Collection{Name: "later"})); !isComplete || len(names) != 3 {
		t.Errorf("a profile with a later collection finds %q, complete: %t", names, isComplete)
	}
}

func TestRevocationRefusesMistypedKey(t *testing.T) {
	t.Parallel()
	c, d := foundCompany(t)
	c.issueIdentity(d, "orders")
	key, path := require.Value(d.ListClients())[0].Key, filepath.Join(t.TempDir(), "revocation.json")
	for _, mistyped := range []string{"0" + key[1:], "1" + key[1:], key[:63] + "0", key[1:] + "0"} {
		if mistyped != key {
			_, err := d.RevokeClients(nil, []string{mistyped}, path)
			c.requireError(err, "resembles")
		}
	}
	if clients := require.Value(d.ListClients()); len(clients) != 1 || !clients[0].RevokedAt.IsZero() {
		t.Errorf("the directory lists %+v, expected one valid client", clients)
	}
}
