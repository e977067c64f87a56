package ledger_test

import (
	"testing"

	"pinegate.example/cordon/internal/crypto"
	"pinegate.example/cordon/internal/deploy/provision/provisiontest"
	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

func TestChangeNeedsTheAuthorityKeyOfItsBlock(t *testing.T) {
	f := getFixture()
	directory, keys := provisiontest.RotateAuthority(f.consortium.GetMember(1))
	partner := require.Value(f.Suite.NewSigner(f.consortium.GetMember(2).AuthoritySeed))
	buildChild := func(parent *ledger.Header, change *wire.Change, signers ...crypto.Signer) *ledger.Header {
		signed := f.signChange(change)
		for _, signer := range signers {
			signed.Signatures = append(signed.Signatures, signer.Sign(f.shared.FrameChange(signed.Change)))
		}
		return require.Value(f.ParseHeader(f.shared, f.buildEmptyChild(parent, 0, signed).Encoded))
	}
	genesis := ledger.NewGenesisHeader(f.shared)
	adoption := ledger.NewAdoption(f.shared.ID, []*wire.Company{{Id: 1, LaterAuthorities: []*wire.Authority{{}}}, {Id: 2}})
	retirement, rotation := ledger.NewRetirement(f.shared.ID, 1, 1), &wire.Change{KeyEpoch: 1, PublicKey: []byte{1}, FormatVersion: 2}
	closure := (&ledger.MembershipChange{Approvers: []ledger.CompanyID{1}, Closes: true}).EncodeChange(f.shared.ID, nil)
	adopted := buildChild(genesis, adoption, keys[1], partner)
	for name, test := range map[string]struct {
		parent   *ledger.Header
		change   *wire.Change
		signers  []crypto.Signer
		expected string
	}{
		"earlier key before the adoption":      {genesis, rotation, []crypto.Signer{keys[0], partner}, ""},
		"later key before the adoption":        {genesis, rotation, []crypto.Signer{keys[1], partner}, "invalid signature of maker"},
		"closure before the adoption":          {genesis, closure, keys[1:], ""},
		"adoption":                             {genesis, adoption, []crypto.Signer{keys[1], partner}, ""},
		"adoption by the earlier key":          {genesis, adoption, []crypto.Signer{keys[0], partner}, "invalid signature of maker"},
		"adoption without the partner":         {genesis, adoption, keys[1:], "has 1 signatures"},
		"repeated adoption":                    {adopted, adoption, []crypto.Signer{keys[1], partner}, "does not apply"},
		"retirement before the adoption":       {genesis, retirement, keys[1:], "does not apply"},
		"retirement":                           {adopted, retirement, keys[1:], ""},
		"retirement by the earlier key":        {adopted, retirement, keys[:1], "invalid signature of maker"},
		"later key after the adoption":         {adopted, rotation, []crypto.Signer{keys[1], partner}, ""},
		"earlier key after the adoption":       {adopted, rotation, []crypto.Signer{keys[0], partner}, "invalid signature of maker"},
		"earlier key's closure after adoption": {adopted, closure, keys[:1], "invalid signature of maker"},
	} {
		t.Run(name, func(t *testing.T) {
			header := buildChild(test.parent, test.change, test.signers...)
			err := f.CheckExtends(header, test.parent)
			if err == nil {
				err = directory.VerifyChange(1, header)
			}
			checkError(t, err, test.expected)
		})
	}

	retired := buildChild(adopted, retirement, keys[1]).GetAuthorityEpochs()
	if overlap := adopted.GetAuthorityEpochs(); !overlap.TrustsCredentials(1, 0) || !overlap.TrustsCredentials(1, 1) || retired.TrustsCredentials(1, 0) || !retired.TrustsCredentials(2, 0) {
		t.Errorf("the epochs are %v after the adoption, and %v after the retirement", overlap, retired)
	}
	if f.KnowsAuthorities(adopted) || !directory.KnowsAuthorities(adopted) {
		t.Error("KnowsAuthorities does not depend on the directory's keys")
	}
	dropped := f.buildEmptyChild(adopted, 0, nil)
	dropped.AuthorityEpochs = nil
	checkError(t, f.CheckExtends(dropped, adopted), "does not follow")
	if genesis.FormatVersion = ledger.Format4.Encode(); adopted.Change.IsApplicable(genesis) {
		t.Error("an adoption applies in format 4")
	}
}

func TestReplacedAuthorityCertifiesNoFurtherReleaseKey(t *testing.T) {
	member := getFixture().consortium.GetMember(1)
	kept := &wire.ClusterKeys{ReleaseKey: member.Manifest.Clusters[1].ReleaseKey, ShareGeneration: 1}
	directory, keys := provisiontest.RotateAuthority(member, ledger.ComputeReleaseKeyDigest(ledger.DescribeReleaseKey(makerShard0, kept)))
	other := &wire.ClusterKeys{ReleaseKey: member.Manifest.Clusters[0].ReleaseKey, ShareGeneration: 1}
	resolveKey := func(signer crypto.Signer, certified *wire.ClusterKeys) error {
		_, err := directory.ResolveReleaseKey(makerShard0, wire.Encode(ledger.CertifyReleaseKey(signer, makerShard0, certified)))
		return err
	}
	checkError(t, resolveKey(keys[0], kept), "")
	checkError(t, resolveKey(keys[1], other), "")
	checkError(t, resolveKey(keys[0], other), "lacks the signature")
}
