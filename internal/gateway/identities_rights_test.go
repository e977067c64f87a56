package gateway

import (
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/wire"
)

// A reissue after a new collection adds a dependency, and must not end the requests in progress.
func TestFurtherDependencyKeepsRights(t *testing.T) {
	buildProfile := func(credential *wire.Credential) *openedProfile {
		return &openedProfile{rights: require.Value(listRights([]*wire.SignedCredential{{Credential: wire.Encode(credential)}}))}
	}
	earlier := buildProfile(&wire.Credential{Collection: 1, ReadableDependencies: []uint64{2}})
	for _, testCase := range []struct {
		later    *wire.Credential
		expected bool
	}{
		{&wire.Credential{Collection: 1, ReadableDependencies: []uint64{3, 2}, NotBefore: 1}, true},
		{&wire.Credential{Collection: 1, ReadableDependencies: []uint64{3}}, false},
		{&wire.Credential{Collection: 1, ReadableDependencies: []uint64{2}, ReadOnly: true}, false},
		{&wire.Credential{Collection: 4, ReadableDependencies: []uint64{2}}, false},
	} {
		if actual := buildProfile(testCase.later).hasRightsOf(earlier); actual != testCase.expected {
			t.Errorf("hasRightsOf is %t for %v, expected %t", actual, testCase.later, testCase.expected)
		}
	}
}
