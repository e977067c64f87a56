// Package postgrestest runs PostgreSQL for tests.
package postgrestest

import (
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	"pinegate.example/cordon/internal/require"
)

// nobodyID runs PostgreSQL for root, which it refuses.
const nobodyID = 65534

// StartServer starts a server that ends with the test. It may not accept connections yet.
func StartServer(t testing.TB) (url string) {
	server, err := exec.LookPath("postgres")
	if err != nil {
		require.SkipUnlessCI(t, "postgres is not on the PATH")
	}
	binaryDirectory, directory := filepath.Dir(require.Value(filepath.EvalSymlinks(server))), require.Value(os.MkdirTemp("/tmp", "cordon-postgresql"))
	t.Cleanup(func() { _ = os.RemoveAll(directory) })
	attributes := &syscall.SysProcAttr{}
	if os.Geteuid() == 0 {
		attributes.Credential = &syscall.Credential{Uid: nobodyID, Gid: nobodyID}
		require.NoError(t, os.Chown(directory, nobodyID, nobodyID))
	}
	buildCommand := func(name string, arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), filepath.Join(binaryDirectory, name), append([]string{"-D", directory}, arguments...)...)
		command.Dir, command.SysProcAttr = directory, attributes
		command.Cancel = func() error { return command.Process.Signal(syscall.SIGQUIT) }
		return command
	}
	if output, err := buildCommand("initdb", "--no-sync", "--no-locale", "--encoding=UTF8", "--auth=trust", "--username=mirror").CombinedOutput(); err != nil {
		t.Fatalf("initdb: %v: %s", err, output)
	}
	listener := require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, listener.Close())
	command := buildCommand("postgres", "-h", "127.0.0.1", "-p", strconv.Itoa(listener.Addr().(*net.TCPAddr).Port), "-k", "")
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has stopped it.
	return "postgres://mirror@" + listener.Addr().String() + "/postgres"
}
