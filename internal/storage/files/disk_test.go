package files

import (
	"bytes"
	"io/fs"
	"os"
	"syscall"
	"testing"
	"time"

	"pinegate.example/cordon/internal/require"
)

func TestRewriteFromWritesTheSameBytes(t *testing.T) {
	directory, content := NewDiskDirectory(t.TempDir()), bytes.Repeat([]byte("0123456"), copyBufferBytes/3)
	file, path, oldTime := require.Value(directory.Create("log")), directory.getPath("log"), time.Unix(1e9, 0)
	require.NoError(t, file.Append(content))
	require.NoError(t, os.Chtimes(path, oldTime, oldTime))
	require.NoError(t, file.RewriteFrom(int64(len(content))+1))
	require.NoError(t, file.RewriteFrom(5))
	if !bytes.Equal(require.Value(os.ReadFile(path)), content) {
		t.Error("the content has changed")
	}
	if require.Value(os.Stat(path)).ModTime().Equal(oldTime) {
		t.Error("the file was not written")
	}
}

func TestDiskDamageIncludesFileSystemMetadata(t *testing.T) {
	for _, errno := range []syscall.Errno{syscall.EIO, syscall.EBADMSG, errnoCorruptMetadata, syscall.ENOSPC} {
		expected := errno != syscall.ENOSPC
		if actual := IsDiskDamage(&fs.PathError{Err: errno}); actual != expected {
			t.Errorf("IsDiskDamage(%v) = %t, expected %t", errno, actual, expected)
		}
	}
}
