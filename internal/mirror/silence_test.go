package mirror

import (
	"context"
	"database/sql"
	"net"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/mirror/postgrestest"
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

func TestOnlyStalledBackendEndsTheWait(t *testing.T) {
	require.SkipIfShort(t)
	location := postgrestest.StartServer(t)
	other := require.Value(sql.Open("pgx", location))
	defer other.Close()
	for deadline := time.Now().Add(time.Minute); other.Ping() != nil && time.Now().Before(deadline); {
		time.Sleep(20 * time.Millisecond)
	}
	require.NoError(t, require.Value(OpenDatabase(t.Context(), location)).Close())
	require.Value(other.Exec("INSERT INTO cordon_progress VALUES ('', '', 0, NULL)"))
	defer func(timeout time.Duration) { silenceTimeout = timeout }(silenceTimeout)
	silenceTimeout = 2 * time.Second
	d := require.Value(OpenDatabase(t.Context(), location))
	defer d.Close()
	commitBatch := func() error {
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		return d.watch.runWatched(ctx, func(ctx context.Context) error { return d.commitBatch(ctx, newBatch(Source{}), progress{}, progress{}) })
	}

	holder := require.Value(other.Begin())
	require.Value(holder.Exec("LOCK cordon_progress"))
	time.AfterFunc(3*silenceTimeout, func() { _ = holder.Rollback() })
	require.NoError(t, commitBatch())

	backendID := int(d.watch.backendID.Load())
	require.NoError(t, syscall.Kill(backendID, syscall.SIGSTOP))
	defer func() { require.NoError(t, syscall.Kill(backendID, syscall.SIGCONT)) }()
	require.ErrorIs(t, commitBatch(), ErrStalledBackend)
}
