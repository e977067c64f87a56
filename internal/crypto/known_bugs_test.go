package crypto

import (
	"errors"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestKnownBugRetiredSharesStillSign(t *testing.T) {
	message, retired := []byte("release"), newTestCluster(t, 2, 3)
	dealings, subShares := dealShares(retired.keys, 0b011)
	groupKey, shareKeys, err := CombineDealings(dealings, len(subShares))
	require.NoError(t, err)
	current := require.Value(NewSuite().NewThresholdVerifier(groupKey, shareKeys))
	var violation error
	if current.Verify(message, require.Value(retired.Combine(retired.signShares(message)[:2]))) {
		violation = errors.New("g+1 shares from before a resharing form a valid signature")
	}
	require.ExpectFailure(t, violation, `g\+1 shares from before a resharing form a valid signature`)
}
