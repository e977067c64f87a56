package company

import (
	"fmt"
	"testing"
	"time"

	"pinegate.example/cordon/internal/ledger"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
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
