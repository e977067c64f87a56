package durable

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
)

// SyncPath makes one file or directory durable.
func SyncPath(path string) error {
	file, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}

// ReplaceFile atomically replaces path with a synced file of the given content and
// mode. The replacement itself is durable after a SyncPath of path's directory.
func ReplaceFile(path string, content []byte, mode fs.FileMode) error {
	return ReplaceFileWith(path, mode, func(file io.Writer) error {
		_, err := file.Write(content)
		return err
	})
}

// ReplaceFileAfter is ReplaceFile that calls beforeRename once content is synced. If that fails, path is unchanged.
func ReplaceFileAfter(path string, content []byte, mode fs.FileMode, beforeRename func() error) error {
	// The temporary file is in the cleaned directory, which can exist although the rename cannot resolve path.
	directory, _ := filepath.Split(path)
	if _, err := os.Stat(directory + "."); err != nil {
		return err
	}
	return installFile(path, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chmod(mode))
	}, func(file *temporaryFile) error {
		if err := file.linkHiddenName(); err != nil {
			return err
		}
		if err := beforeRename(); err != nil {
			return err
		}
		return file.replaceTarget()
	})
}

// ReplaceFileWith is ReplaceFile for the output of write. If write fails, path is unchanged.
func ReplaceFileWith(path string, mode fs.FileMode, write func(io.Writer) error) error {
	return ReplaceOpenFile(path, func(file *os.File) error { return errors.Join(write(file), file.Chmod(mode)) })
}

// RewriteFile atomically and durably replaces the content of the existing file at path. The new file has the owner,
// group and mode of the old one before it gets its name, so no crash leaves a file that its user cannot read.
func RewriteFile(path string, content []byte) error {
	path, err := filepath.EvalSymlinks(path)
	if err != nil {
		return err
	}
	info, err := os.Stat(path)
	if err != nil {
		return err
	}
	owner := info.Sys().(*syscall.Stat_t)
	err = ReplaceOpenFile(path, func(file *os.File) error {
		_, err := file.Write(content)
		return errors.Join(err, file.Chown(int(owner.Uid), int(owner.Gid)), file.Chmod(info.Mode().Perm()))
	})
	if err != nil {
		return err
	}
	return SyncPath(filepath.Dir(path))
}

// ReplaceOpenFile is ReplaceFileWith for a prepare function that needs the new file itself, which has mode 0600.
func ReplaceOpenFile(path string, prepare func(*os.File) error) error {
	return installFile(path, prepare, (*temporaryFile).replaceTarget)
}

// installFile calls install, which gives the file its name, once the output of prepare is synced.
func installFile(path string, prepare func(*os.File) error, install func(*temporaryFile) error) error {
	file, err := createTemporaryFile(path)
	if err != nil {
		return err
	}
	if err = errors.Join(prepare(file.File), file.Sync()); err == nil {
		err = install(file)
	}
	return errors.Join(err, file.removeAndClose())
}
