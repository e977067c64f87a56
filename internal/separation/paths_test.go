package separation

import (
	"net"
	"net/netip"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestOnlyPartnerAddressInVirtualNetworkPreventsNoStart(t *testing.T) {
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	for _, test := range []struct{ isOfPartner, isVirtual, isStarting, isWarning bool }{
		{true, true, true, true}, {false, true, true, false}, {true, false, true, false}, {true, true, false, false},
	} {
		m, result := &machine{isVirtual: test.isVirtual, isStarting: test.isStarting}, &Result{}
		probed := target{address: netip.MustParseAddrPort(listener.Addr().String()), isOfPartner: test.isOfPartner}
		require.NoError(t, m.checkForbiddenPaths(t.Context(), result, []target{probed}, time.Minute))
		if len(result.Warnings)+len(result.Findings) != 1 || (len(result.Warnings) == 1) != test.isWarning {
			t.Errorf("the result for %+v is %+v", test, result)
		}
	}
}
