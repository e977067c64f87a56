package mirror

import (
	"net"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestSilentServerEndsTheWaitWithItsCause(t *testing.T) {
	defer func(timeout time.Duration) { silenceTimeout = timeout }(silenceTimeout)
	silenceTimeout = 50 * time.Millisecond
	// The kernel completes the connections, which nothing reads.
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	_, err := OpenDatabase(t.Context(), "postgres://mirror@"+listener.Addr().String()+"/ledger")
	require.ErrorIs(t, err, ErrSilentServer)
}
