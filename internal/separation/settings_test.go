package separation

import (
	"net/netip"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestIPv6IsAFindingExceptOnTheConsortiumSegment(t *testing.T) {
	for segment, expected := range map[string]string{"consortium": "skip  reverse-path     0 examined", "a-s0-link1": "FAIL  reverse-path"} {
		m, result := &machine{interfaces: []plannedInterface{{name: "eth0", segment: segment, address: netip.MustParseAddr("fd00::1")}}}, Result{Check: CheckReversePath}
		require.NoError(t, m.checkReversePath(&result))
		var text strings.Builder
		if require.NoError(t, (&Report{Results: []Result{result}}).WriteText(&text)); !strings.Contains(text.String(), expected) {
			t.Errorf("the report for segment %s is %q, expected %q", segment, text.String(), expected)
		}
	}
}
