package harness

import (
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

const (
	wallClockVariable = "CORDON_TEST_WALL_CLOCK"
	// wallClockRead is the first statement of time.Now.
	wallClockRead = "sec, nsec, mono := runtimeNow()\n"
	// wallClockSource is an additional file of the package time.
	wallClockSource = `package time

import (
	"sync/atomic"
	"syscall"
	"unsafe"
)

var wallOffsetSeconds = func() *atomic.Int64 {
	path, _ := syscall.Getenv("` + wallClockVariable + `")
	descriptor, _ := syscall.Open(path, syscall.O_RDONLY|syscall.O_CLOEXEC, 0)
	content, err := syscall.Mmap(descriptor, 0, 8, syscall.PROT_READ, syscall.MAP_SHARED)
	if err != nil {
		panic(err)
	}
	return (*atomic.Int64)(unsafe.Pointer(&content[0]))
}()
`
)

// WallClock is the wall clock of the processes that run Executable with Environment. Their monotonic clocks are unchanged.
type WallClock struct {
	// Executable is the cordon command, built with a package time that adds the offset in a file.
	Executable  string
	Environment []string

	t          testing.TB
	offsetFile *os.File
}

// NewWallClock returns a clock with the offset zero. It compiles every package again, and needs a GOROOT outside the module cache.
func NewWallClock(t testing.TB) *WallClock {
	t.Helper()
	directory, goRoot := t.TempDir(), require.Value(exec.Command("go", "env", "GOROOT").Output())
	packageDirectory := filepath.Join(strings.TrimSpace(string(goRoot)), "src", "time")
	original := string(require.Value(os.ReadFile(filepath.Join(packageDirectory, "time.go"))))
	if count := strings.Count(original, wallClockRead); count != 1 {
		t.Fatalf("%s/time.go has %d occurrences of %q, expected 1", packageDirectory, count, wallClockRead)
	}
	writeFile := func(name, content string) (path string) {
		path = filepath.Join(directory, name)
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		return path
	}
	overlay := require.Value(json.Marshal(map[string]map[string]string{"Replace": {
		filepath.Join(packageDirectory, "time.go"):        writeFile("time.go", strings.Replace(original, wallClockRead, wallClockRead+"sec += wallOffsetSeconds.Load()\n", 1)),
		filepath.Join(packageDirectory, "wall_offset.go"): writeFile("wall_offset.go", wallClockSource),
	}}))
	c := &WallClock{Executable: filepath.Join(directory, "cordon"), t: t, offsetFile: require.Value(os.Create(filepath.Join(directory, "offset")))}
	t.Cleanup(func() { require.NoError(t, c.offsetFile.Close()) })
	c.Environment = []string{fmt.Sprint(wallClockVariable, "=", c.offsetFile.Name())}
	c.SetOffset(0)
	build := exec.Command("go", "build", "-buildvcs=false", "-overlay", writeFile("overlay.json", string(overlay)), "-o", c.Executable, CordonPackage)
	if output, err := build.CombinedOutput(); err != nil {
		t.Fatalf("build %s with an overlay of the package time: %v\n%s", CordonPackage, err, output)
	}
	return c
}

// SetOffset sets the clock to the machine's time plus the whole seconds of offset.
func (c *WallClock) SetOffset(offset time.Duration) {
	c.t.Helper()
	_, err := c.offsetFile.WriteAt(binary.NativeEndian.AppendUint64(nil, uint64(offset/time.Second)), 0)
	require.NoError(c.t, err)
}

// StartCommand starts a cordon command that has this clock.
func (c *WallClock) StartCommand(arguments ...string) *Command {
	c.t.Helper()
	return StartProgram(c.t, c.Executable, c.Environment, arguments...)
}

// RestartWithClock kills every node, and starts it with clock.
func (d *Deployment) RestartWithClock(clock *WallClock) {
	d.t.Helper()
	d.KillNodes(d.Nodes...)
	d.StartOptions.Executable, d.StartOptions.Environment = clock.Executable, clock.Environment
	clear(d.StartOptions.NodeExecutables)
	d.StartNodes(d.Nodes...)
}
