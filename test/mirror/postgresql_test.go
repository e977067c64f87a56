package mirror

import (
	"database/sql"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"syscall"
	"testing"

	_ "github.com/jackc/pgx/v5/stdlib"
	_ "modernc.org/sqlite"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

// nobodyID runs PostgreSQL for root, which it refuses.
const nobodyID = 65534

// startDatabase returns the location of an empty database of driver, and a connection to it.
func startDatabase(t testing.TB, driver string) (string, *sql.DB) {
	location := filepath.Join(t.TempDir(), "a mirror?.db")
	name := "file:" + filepath.Dir(location) + "/a%20mirror%3F.db?_pragma=busy_timeout(60000)"
	if driver == "pgx" {
		location = startPostgreSQL(t)
		name = location
	}
	database := require.Value(sql.Open(driver, name))
	t.Cleanup(func() { _ = database.Close() })
	if driver == "pgx" {
		harness.WaitUntil(t, database.Ping)
	}
	return location, database
}

func startPostgreSQL(t testing.TB) (url string) {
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
