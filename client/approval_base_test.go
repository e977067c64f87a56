package client

import (
	"crypto/rand"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/provision"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/submission"
	"pinegate.example/cordon/internal/wire"
)

func openAdministrator(cluster *simulatedCluster) *Client {
	env := provision.Environment{Random: rand.Reader, Now: time.Now(), Suite: cluster.Directory.Suite}
	spec := provision.ClientSpec{Name: "administrator", AdministersContracts: true}
	profile := require.Value(cluster.Consortium.Members[0].BuildClientProfile(env, spec, cluster.Consortium.GetAddress))
	return require.Value(newClient(cluster.client.engine, profile))
}

func TestApprovalNamesThePositionAtWhichItBegan(t *testing.T) {
	runSimulated(t, func(t *testing.T, cluster *simulatedCluster) {
		var basePosition uint64
		cluster.Intercept = func(opened *submission.Opened) wire.Reason {
			basePosition = opened.Transactions[0].Approval.GetBasePosition()
			return wire.Reason_REASON_UNSPECIFIED
		}
		expected := require.Value(cluster.client.Submit(t.Context(), increment)).ID.Position + 1
		// The mock executor returns no contract entry.
		_, err := openAdministrator(cluster).ApproveContract(t.Context(), "maker", Contract{Name: "rules", Source: []byte("#")})
		require.ErrorIs(t, err, errUnexpectedResult)
		if basePosition != expected {
			t.Errorf("the approval has the base position %d, expected %d", basePosition, expected)
		}
	})
}

func TestSourceOfFormat1IsAcceptedOnlyIfInstalled(t *testing.T) {
	approved := Contract{Name: "rules", Source: []byte("def f():\n \tpass")}
	for _, isInstalled := range []bool{false, true} {
		if _, err := compileProposal(approved, func() bool { return isInstalled }); (err == nil) != isInstalled {
			t.Errorf("with isInstalled=%t, got the error %v", isInstalled, err)
		}
	}
}
