package local_test

import (
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestNewDeploymentNeedsNoFormatChange(t *testing.T) {
	if require.Value(prepareSmallDeployment(t).UpgradeFormat(t.Context())) {
		t.Error("UpgradeFormat changed a deployment of the current format")
	}
}
