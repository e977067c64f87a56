package importer

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"pinegate.example/cordon/internal/require"
)

func TestRepeatedKeyInPipeNamesBothLines(t *testing.T) {
	reader, writer, err := os.Pipe()
	require.NoError(t, err)
	defer reader.Close()
	require.Value(writer.WriteString("key,value\nb,1\na,2\nb,4\n"))
	require.NoError(t, writer.Close())
	files := &Files{Paths: []string{fmt.Sprint("/dev/fd/", reader.Fd())}}
	require.Value(readRecords(files))
	if err := files.LocateDuplicate([]byte("b")); !strings.Contains(err.Error(), "line 4: it has the same key as line 2") {
		t.Errorf("the error is %q, expected one that names the lines 4 and 2", err)
	}
}
