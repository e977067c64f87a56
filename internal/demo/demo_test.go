package demo_test

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/daemon"
	"pinegate.example/cordon/internal/demo"
	"pinegate.example/cordon/internal/require"
)

// TestMain lets the test binary serve as the node executable.
func TestMain(m *testing.M) {
	if len(os.Args) != 4 || os.Args[1] != "node" {
		os.Exit(m.Run())
	}
	fmt.Fprintln(os.Stderr, daemon.Run(context.Background(), daemon.Options{ConfigPath: os.Args[3]}))
	os.Exit(1)
}

// runDemo runs the demo, and checks that it leaves no file.
func runDemo(ctx context.Context, t *testing.T, output io.Writer) error {
	directory := t.TempDir()
	t.Setenv("TMPDIR", directory)
	err := demo.Run(ctx, output)
	if entries, _ := os.ReadDir(directory); len(entries) != 0 {
		t.Errorf("the demo left %s", entries[0].Name())
	}
	return err
}

func TestStoryIsVerified(t *testing.T) {
	require.SkipIfShort(t)
	var output strings.Builder
	if err := runDemo(t.Context(), t, &output); err != nil {
		t.Fatalf("%v\n%s", err, output.String())
	}
}

// interruptingWriter cancels the demo when its second step starts.
type interruptingWriter struct{ cancel context.CancelFunc }

func (w interruptingWriter) Write(text []byte) (int, error) {
	if strings.HasPrefix(string(text), "\n2.") {
		w.cancel()
	}
	return len(text), nil
}

func TestInterruptEndsTheStory(t *testing.T) {
	require.SkipIfShort(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	if err := runDemo(ctx, t, interruptingWriter{cancel}); fmt.Sprint(err) != "interrupted in step 2" {
		t.Errorf("Run returned %v, expected an interruption in step 2", err)
	}
}
