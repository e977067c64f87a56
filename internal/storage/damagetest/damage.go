package damagetest

import (
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

// Damage is one way to damage a file.
type Damage struct {
	Name  string
	Apply func(path string) error
}

// Deletion removes the file.
var Deletion = Damage{"deleted", os.Remove}

// NewBitFlip flips one bit at percent of the file's size. It leaves an empty file unchanged.
func NewBitFlip(percent int) Damage {
	return newRewrite(fmt.Sprintf("flipped_at_%d_percent", percent), func(content []byte) []byte {
		if len(content) > 0 {
			content[(len(content)-1)*percent/100] ^= 1
		}
		return content
	})
}

// NewTruncation keeps percent of the file.
func NewTruncation(percent int) Damage {
	return newRewrite(fmt.Sprintf("truncated_to_%d_percent", percent), func(content []byte) []byte {
		return content[:len(content)*percent/100]
	})
}

// newRewrite replaces the file, which leaves its other hard links intact.
func newRewrite(name string, edit func([]byte) []byte) Damage {
	return Damage{name, func(path string) error {
		content, err := os.ReadFile(path)
		if err != nil {
			return err
		}
		if err := os.Remove(path); err != nil {
			return err
		}
		return os.WriteFile(path, edit(content), 0o600) //nolint:gosec // The test chose the path.
	}}
}

// ListDamages returns a deletion, and bit flips and truncations throughout a file.
func ListDamages() []Damage {
	damages := []Damage{Deletion, NewTruncation(0), NewTruncation(50), NewTruncation(99)}
	for percent := 0; percent <= 100; percent += 10 {
		damages = append(damages, NewBitFlip(percent))
	}
	return damages
}

// ListFiles returns the relative paths of all regular files below directory, in ascending order.
func ListFiles(directory string) (paths []string, err error) {
	err = fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, filepath.FromSlash(path))
		}
		return err
	})
	return paths, err
}

var numberPattern = regexp.MustCompile(`\b[0-9a-f]*[0-9][0-9a-f]*\b`)

// GetFileKind returns path with each decimal or hexadecimal number replaced by N.
func GetFileKind(path string) string { return numberPattern.ReplaceAllString(path, "N") }
