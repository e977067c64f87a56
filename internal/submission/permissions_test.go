package submission_test

import (
	"slices"
	"testing"
	"time"

	"pinegate.example/cordon/internal/contract"
	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// admitWithPermissions seals transaction as a modified client would, after editSignature has changed its credential.
func (f *fixture) admitWithPermissions(permissions *wire.Permissions, editSignature func([]byte) []byte, transaction *contract.Transaction, format ledger.Format) wire.Reason {
	seed, publicKey, err := crypto.GenerateSigningKey(f.random)
	credential := &wire.Credential{
		Company: uint32(maker), PublicKey: require.Value(publicKey, err), NotAfter: 1 << 40, Collection: uint64(f.private.ID), Role: "clerk", AdministersContracts: true,
	}
	submission.SetPermissions(credential, permissions)
	signed := submission.IssueCredential(require.Value(f.Directory.Suite.NewSigner(f.consortium.GetMember(maker).AuthoritySeed)), credential)
	signed.Signature = editSignature(signed.Signature)
	draft := f.newDraft(transaction)
	draft.Cluster.Shard, draft.IsCrossShard = transaction.Locate(f.Directory.ShardCount)
	sealed := require.Value(require.Value(submission.NewIdentity(f.Directory.Suite, seed, []*wire.SignedCredential{signed})).Seal(f.session, draft))
	header := newHeader()
	header.FormatVersion = format.Encode()
	return f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded))).Admit(0, header)
}

func TestUserCannotExceedItsCredential(t *testing.T) {
	f, write := newFixture(t), buildIncrement("k")
	approval := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Approval: &wire.Approval{Contract: "c"}})))
	messageScan := require.Value(contract.Parse(wire.Encode(&wire.Transaction{
		IdempotencyKey: []byte("k"), Inspection: &wire.Inspection{}, Query: &wire.Query{Kind: &wire.Query_Scan{Scan: &wire.ScanQuery{Prefix: []byte("mo")}}},
	})))
	sending := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{{Kind: &wire.Operation_Call{
		Call: &wire.Call{Contract: "c", Version: 1, Function: "f", Arguments: []byte("0"), Keys: [][]byte{[]byte("mo1")}, Collections: []uint64{2}, Written: []bool{true}},
	}}}})))
	scan := require.Value(contract.Parse(wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Query: messageScan.Query})))
	foreignGrant := &wire.Permissions{HasPrefixLimit: true, Grants: []*wire.Grant{{Collection: uint64(f.private.ID) + 2, AllowsWrites: true}}}
	grant := func(prefix string) []*wire.Grant { return []*wire.Grant{{Prefix: []byte(prefix), AllowsWrites: true}} }
	addUser := func(name, role, prefix string) func([]byte) []byte {
		return func(signature []byte) []byte {
			return wire.AppendEncoded(signature, &wire.User{Name: name, Roles: []string{role}, Grants: grant(prefix)})
		}
	}
	keep, removeMarker := slices.Clone[[]byte], func(signature []byte) []byte { return signature[:crypto.SignatureSize] }
	delegation, limited := &wire.Permissions{ServesUsers: true}, &wire.Permissions{ServesUsers: true, HasPrefixLimit: true, Grants: grant("other")}
	for name, test := range map[string]struct {
		permissions   *wire.Permissions
		editSignature func([]byte) []byte
		transaction   *contract.Transaction
		expected      wire.Reason
	}{
		"the user's prefix":          {delegation, addUser("ana", "clerk", "count"), write, admitted},
		"beyond the user's prefix":   {delegation, addUser("ana", "clerk", "counters"), write, unauthorized},
		"beyond the credential's":    {limited, addUser("ana", "clerk", ""), write, unauthorized},
		"a read-only prefix":         {&wire.Permissions{HasPrefixLimit: true, Grants: []*wire.Grant{{}}}, keep, write, unauthorized},
		"without the user":           {limited, keep, write, unauthorized},
		"without the marker":         {limited, removeMarker, write, unauthorized},
		"another role":               {delegation, addUser("ana", "doctor", ""), write, unauthorized},
		"a role in the name":         {delegation, addUser("ana\x00doctor", "clerk", ""), write, unauthorized},
		"no delegation":              {&wire.Permissions{FurtherRoles: []string{"doctor"}}, addUser("ana", "clerk", ""), write, unauthorized},
		"the client's approval":      {delegation, keep, approval, admitted},
		"a user's approval":          {delegation, addUser("ana", "clerk", ""), approval, unauthorized},
		"another collection's grant": {foreignGrant, keep, write, unauthorized},
		"a scan of the prefix":       {delegation, addUser("ana", "clerk", "m"), scan, admitted},
		"a scan beyond the prefix":   {limited, keep, scan, unauthorized},
		"sending, with a prefix":     {limited, keep, sending, admitted},
		"sending, as a reader":       {&wire.Permissions{HasPrefixLimit: true, Grants: []*wire.Grant{{}}}, keep, sending, unauthorized},
		"messages, with all keys":    {delegation, addUser("ana", "clerk", ""), messageScan, admitted},
		"messages, with prefix m":    {delegation, addUser("ana", "clerk", "m"), messageScan, unauthorized},
	} {
		if actual := f.admitWithPermissions(test.permissions, test.editSignature, test.transaction, ledger.Format3); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
		}
		if actual := f.admitWithPermissions(test.permissions, test.editSignature, test.transaction, ledger.Format2); actual != unauthorized {
			t.Errorf("%s: got %s in format 2, expected %s", name, actual, unauthorized)
		}
	}
}

func TestQueryOfContractsNeedsFormat5AndAGrant(t *testing.T) {
	parseGet := func(keys ...[]byte) (*contract.Transaction, error) {
		return contract.Parse(wire.Encode(&wire.Transaction{
			IdempotencyKey: []byte("k"), Inspection: &wire.Inspection{}, Query: &wire.Query{Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: keys}}},
		}))
	}
	manifestKey, sourceKey := []byte(contract.ManifestKey), []byte(contract.FormatSourceKey(make([]byte, 32)))
	for _, otherKey := range []string{"mo1", "cc", string(sourceKey[:32]), "x" + string(sourceKey[1:])} {
		if _, err := parseGet(manifestKey, []byte(otherKey)); err == nil {
			t.Errorf("a get of the system record %q is well-formed", otherKey)
		}
	}
	f, get := newFixture(t), require.Value(parseGet(manifestKey, sourceKey))
	for _, test := range []struct {
		grant    *wire.Grant
		format   ledger.Format
		expected wire.Reason
	}{
		{&wire.Grant{Prefix: []byte("unit/")}, ledger.Format5, admitted},
		{&wire.Grant{}, ledger.Format4, wire.Reason_REASON_MALFORMED},
		{&wire.Grant{Collection: uint64(f.private.ID) + 2}, ledger.Format5, unauthorized},
	} {
		permissions := &wire.Permissions{HasPrefixLimit: true, Grants: []*wire.Grant{test.grant}}
		if actual := f.admitWithPermissions(permissions, slices.Clone[[]byte], get, test.format); actual != test.expected {
			t.Errorf("grant %v in format %d: got %s, expected %s", test.grant, test.format, actual, test.expected)
		}
	}
}

func TestQueryOfDependencyContractsNeedsCredentialForIt(t *testing.T) {
	f := newFixture(t)
	var own wire.SignedCredential
	var fields wire.Credential
	require.NoError(t, own.UnmarshalVT(f.identity.EncodeCredential(f.pair, time.Now())))
	require.NoError(t, fields.UnmarshalVT(own.Credential))
	issueCredential := func(issuer ledger.CompanyID, company uint32, notAfter int64) []byte {
		authority := require.Value(f.Directory.Suite.NewSigner(f.consortium.GetMember(issuer).AuthoritySeed))
		return wire.Encode(submission.IssueCredential(authority, &wire.Credential{Company: company, PublicKey: fields.PublicKey, Collection: fields.Collection, NotAfter: notAfter}))
	}
	for name, test := range map[string]struct {
		credential []byte
		expected   wire.Reason
	}{
		"its own":              {wire.Encode(&own), admitted},
		"none":                 {nil, unauthorized},
		"another collection's": {f.identity.EncodeCredential(f.all, time.Now()), unauthorized},
		"another client's":     {f.newIdentity(maker, &wire.Credential{}).EncodeCredential(f.pair, time.Now()), unauthorized},
		"an expired one":       {issueCredential(maker, fields.Company, 1), unauthorized},
		"a forged one":         {issueCredential(maker+1, fields.Company, fields.NotAfter), unauthorized},
		"another company's":    {issueCredential(maker+1, fields.Company+1, fields.NotAfter), unauthorized},
	} {
		draft := f.newDraft(require.Value(contract.Parse(wire.Encode(&wire.Transaction{
			IdempotencyKey: []byte("k"), Inspection: contract.NewContractInspection(test.credential),
			Query: &wire.Query{Collection: uint64(f.pair.ID), Kind: &wire.Query_Get{Get: &wire.GetQuery{Keys: [][]byte{[]byte(contract.ManifestKey)}}}},
		}))))
		draft.Cluster.Shard, draft.Minimums = 0, []*wire.MinimumPosition{{Collection: uint64(f.pair.ID)}}
		header := newHeader()
		header.FormatVersion, header.Dependencies = ledger.Format5.Encode(), f.private.Dependencies
		sealed := require.Value(f.identity.Seal(f.session, draft))
		if actual := f.Openers[f.private.ID].Open(require.Value(ledger.ParseSubmission(f.private, sealed.Encoded))).Admit(0, header); actual != test.expected {
			t.Errorf("with the credential %q: got %s, expected %s", name, actual, test.expected)
		}
	}
}

func TestOnlyAnIssuedPurgerPurges(t *testing.T) {
	f, purger := newFixture(t), &wire.Permissions{ServesUsers: true, FurtherRoles: []string{"purger"}}
	encoded := wire.Encode(&wire.Transaction{IdempotencyKey: []byte("k"), Operations: []*wire.Operation{contract.NewPurge([]byte("patient"))}})
	for name, test := range map[string]struct {
		permissions *wire.Permissions
		user        *wire.User
		expected    wire.Reason
	}{
		"a purger":          {purger, &wire.User{}, admitted},
		"a clerk":           {&wire.Permissions{ServesUsers: true}, &wire.User{}, unauthorized},
		"a user":            {purger, &wire.User{Name: "ana", Roles: []string{"purger"}, Grants: []*wire.Grant{{AllowsWrites: true}}}, unauthorized},
		"beyond the prefix": {&wire.Permissions{FurtherRoles: []string{"purger"}, HasPrefixLimit: true}, &wire.User{}, unauthorized},
	} {
		addUser := func(signature []byte) []byte { return wire.AppendEncoded(signature, test.user) }
		if actual := f.admitWithPermissions(test.permissions, addUser, require.Value(contract.Parse(encoded)), ledger.Format3); actual != test.expected {
			t.Errorf("%s: got %s, expected %s", name, actual, test.expected)
		}
	}
	if _, err := contract.ParseFormat1(encoded); err == nil {
		t.Error("format 1 accepts a purge")
	}
}
