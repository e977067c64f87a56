package commands

import (
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/deploy/local"
	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/test/harness"
)

func TestNodesWorkWithoutLogReader(t *testing.T) {
	d := harness.Prepare(t, harness.NewWorkload(harness.Topology{Companies: []string{"a"}, ShardCount: 1}))
	executable, nodes := harness.BuildExecutable(t, "pinegate.example/cordon/cmd/cordon"), d.SelectNodes(func(local.Node) bool { return true })
	var commands []*exec.Cmd
	for index, node := range nodes {
		reader, writer, err := os.Pipe()
		require.NoError(t, err)
		t.Cleanup(func() { _, _ = reader.Close(), writer.Close() })
		if isBroken := index%2 == 0; isBroken {
			require.NoError(t, reader.Close())
		} else {
			require.NoError(t, writer.SetWriteDeadline(time.Now().Add(200*time.Millisecond)))
			_, err := writer.Write(make([]byte, 4<<20))
			require.ErrorIs(t, err, os.ErrDeadlineExceeded)
		}
		command := exec.CommandContext(t.Context(), executable, "node", "--config", node.GetConfigPath())
		command.Stderr = writer
		require.NoError(t, command.Start())
		commands = append(commands, command)
	}
	harness.WaitUntil(t, func() error {
		for _, node := range nodes {
			if _, err := d.FetchStatus(node); err != nil {
				return err
			}
		}
		return nil
	})
	d.WaitUntilReady(nodes...)
	for _, command := range commands {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	}
}
