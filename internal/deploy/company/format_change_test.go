package company

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

// This program can issue a profile while the nodes still run v0.1.0, which stores outcomes under the profile's key.
func TestReissuedProfileListsKeysThatThisProgramIssued(t *testing.T) {
	c := startBundledCeremony(t)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		for index := range submission.MaxFormat1ClientIDs + 1 {
			require.NoError(t, d.saveClient(IssuedClient{
				Key: fmt.Sprintf("%02x", index), Name: "app", HasNamedOutcomes: true, IssuedAt: time.Unix(int64(index+1), 0),
			}))
		}
		member := require.Value(d.join())
		member.Directory.Collections[0].Format = ledger.Format1
		keys, err := d.listFormat1Keys(member, "app")
		if len(keys) != submission.MaxFormat1ClientIDs || keys[0][0] != 0 {
			t.Errorf("the keys are %x, expected the first %d", keys, submission.MaxFormat1ClientIDs)
		}
		return err
	}))
}

func TestOnlyKeyMessagesDifferFromThoseOfFormat1(t *testing.T) {
	c := startCeremony(t)
	c.requireNoError(c.runStep("a", func(d *Directory) error {
		for _, round := range []string{proposalRound, signatureRound, keyRound} {
			name := formatMessageName(round, "b", "a")
			format1Context := fmt.Sprintf("cordon v1 provisioning %x %s\x00", d.company.Parameters.ConsortiumID, name)
			if isSame := string(d.buildContext(name)) == format1Context; isSame == (round == keyRound) {
				t.Errorf("v0.1.0 and this program accept each other's %s message: %t", round, isSame)
			}
		}
		return nil
	}))
}

func TestAcceptChangesFormatOfCollectionSignedInFormat1(t *testing.T) {
	c := startBundledCeremony(t)
	setFormat1 := func(d *Directory) error {
		collection := d.state.Collections["a+c"]
		descriptor := require.Value(collection.decodeDescriptor())
		descriptor.FormatVersion = ledger.Format1.Encode()
		encoded := wire.Encode(descriptor)
		signature := require.Value(d.signAsAuthority(d.company.Parameters.FrameDescriptor(encoded)))
		collection.Agreement.Descriptor = &wire.SignedDescriptor{EncodedDescriptor: encoded, Signatures: [][]byte{signature}}
		c.requireNoError(d.saveState())
		return d.sendSignatures(c.exchange, false)
	}
	c.runSteps("ac", c.proposePair, c.sign, setFormat1)
	c.runSteps("a", c.accept)
	if err := c.runStep("c", c.sign); err != nil {
		t.Errorf("resend a signature of format 1: %v", err)
	}
	c.runSteps("c", c.accept)
	c.runSteps("ac", func(d *Directory) error {
		directory := require.Value(d.join()).Directory
		if !directory.FindCollection(directory.ComputeCollectionID("a+c")).IsFormatApproved() {
			t.Errorf("company %s has not approved the format change of a+c", d.getName())
		}
		return nil
	})
}
