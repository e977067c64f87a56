package records

import (
	"os"
	"testing"

	"pinegate.example/cordon/internal/require"
	"pinegate.example/cordon/internal/storage/files"
	"pinegate.example/cordon/internal/storage/kv/memorykv"
)

// diskCopy is a backend that closes its files when its test ends. A Store leaves that to the garbage collector, so
// hundreds of Stores would otherwise exhaust the file descriptors.
type diskCopy struct {
	filesOnDisk
	openFiles map[string]files.File
}

// copyDisk returns a copy of entries and of the files in directoryPath.
func copyDisk(t *testing.T, entries *memorykv.Store, directoryPath string) diskCopy {
	copied := diskCopy{filesOnDisk{entries.Clone(), t.TempDir()}, map[string]files.File{}}
	t.Cleanup(func() {
		for _, file := range copied.openFiles {
			_ = file.Close() // The Store may have closed it.
		}
	})
	require.NoError(t, os.CopyFS(copied.path, os.DirFS(directoryPath)))
	return copied
}

func (c diskCopy) GetFiles() files.Directory {
	return closingDirectory{c.filesOnDisk.GetFiles(), c.openFiles}
}

type closingDirectory struct {
	files.Directory
	openFiles map[string]files.File
}

// Open closes the file's previous handle, which belongs to a failed attempt to open the collection.
func (d closingDirectory) Open(name string) (files.File, error) {
	if previous := d.openFiles[name]; previous != nil {
		_ = previous.Close() // Nothing was written.
	}
	file, err := d.Directory.Open(name)
	if err == nil {
		d.openFiles[name] = file
	}
	return file, err
}
