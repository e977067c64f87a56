package script

import (
	"bytes"
	"fmt"
)

// CheckSourceText rejects a source with a NUL, which Starlark's scanner takes for the end of the file without an error.
// Compile accepts such a source, because one may already be installed.
func CheckSourceText(fileName string, source []byte) error {
	if before, _, found := bytes.Cut(source, []byte{0}); found {
		return fmt.Errorf("%s:%d: the source has a NUL character; remove it, or save the file as UTF-8",
			fileName, 1+bytes.Count(before, []byte("\n")))
	}
	return nil
}
