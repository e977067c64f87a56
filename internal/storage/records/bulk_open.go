package records

import (
	"slices"
	"strings"

	"pinegate.example/cordon/internal/storage/files"
)

// listedDirectory answers List from one earlier listing, unless names is nil.
type listedDirectory struct {
	files.Directory
	names []string
}

func (d *listedDirectory) List(prefix string) ([]string, error) {
	if d.names == nil {
		return d.Directory.List(prefix)
	}
	start, _ := slices.BinarySearch(d.names, prefix)
	end := start
	for end < len(d.names) && strings.HasPrefix(d.names[end], prefix) {
		end++
	}
	return slices.Clone(d.names[start:end]), nil
}

// OpenCollections opens the collections with ids, and calls load for each. It lists the directory only once, instead of
// several times for each collection. load must create no file, and nothing else may use the store meanwhile.
func (s *Store) OpenCollections(ids []uint64, load func(index int, openErr error) error) (err error) {
	directory := &listedDirectory{Directory: s.backend.GetFiles()}
	if directory.names, err = directory.List(""); err != nil {
		return err
	}
	defer func() {
		for _, c := range s.listCollections() {
			c.directory = directory.Directory
		}
		directory.names = nil
	}()
	for index, id := range ids {
		_, openErr := s.addCollection(id, directory)
		if err := load(index, openErr); err != nil {
			return err
		}
	}
	return nil
}
