package script

import (
	"fmt"
	"path"
	"regexp"
	"slices"
	"strings"

	"go.starlark.net/syntax"
)

// A contract that loads libraries is approved as one source, its bundle: the contract's own file, and then each library
// after a line "-- PATH --". Members therefore approve all the code that runs, and no later change of a library affects it.
// Such a line is invalid Starlark, and no earlier format has load, so no installed source of theirs is a bundle.

// MaxLibraryCount bounds the libraries of a contract.
const MaxLibraryCount = 32

var libraryHeader = regexp.MustCompile(`(?m)^-- ([^\x00-\x1f\x7f\\]{1,200}\.star) --\r?\n`)

// sourceFile is a part of a source. A library's name is its path from the directory of the contract's own file.
type sourceFile struct{ name, text string }

// splitSource returns the files of source, the contract's own first.
func splitSource(fileName, source string) []sourceFile {
	source = strings.TrimPrefix(source, byteOrderMark)
	// Another header is left in the last library, where it is a syntax error.
	headers := libraryHeader.FindAllStringSubmatchIndex(source, MaxLibraryCount)
	if len(headers) == 0 || len(listLoads(sourceFile{fileName, source[:headers[0][0]]})) == 0 {
		return []sourceFile{{fileName, source}}
	}
	files, start := []sourceFile{{name: fileName}}, 0
	for index, header := range headers {
		files[index].text, start = source[start:header[0]], header[1]
		files = append(files, sourceFile{source[header[2]:header[3]], source[start:]})
	}
	return files
}

// listLoads returns nothing for a file that does not parse.
func listLoads(source sourceFile) (loads []*syntax.LoadStmt) {
	file, err := parseWithFixedLetters(source.name, source.text)
	if err != nil {
		return nil
	}
	for _, statement := range file.Stmts {
		if load, isLoad := statement.(*syntax.LoadStmt); isLoad {
			loads = append(loads, load)
		}
	}
	return loads
}

// resolveLibrary returns the name of the library that the file with loaderName loads as module. That of the contract's own file is empty.
func resolveLibrary(loaderName, module string) string { return path.Join(path.Dir(loaderName), module) }

// Bundle returns source followed by the libraries that it loads, in the order of their first load. readLibrary takes a path with
// slashes, from the directory of source. A source without a load, or with its libraries, is returned as it is.
func Bundle(fileName string, source []byte, readLibrary func(path string) ([]byte, error)) ([]byte, error) {
	files := splitSource(fileName, string(source))
	if len(files) > 1 || len(listLoads(files[0])) == 0 {
		return source, nil
	}
	var bundle strings.Builder
	for index := 0; index < len(files); index++ {
		file, loaderName := files[index], ""
		if !strings.HasSuffix(file.text, "\n") {
			file.text += "\n"
		}
		if header := libraryHeader.FindString(file.text); header != "" {
			return nil, fmt.Errorf("%s: the line %q would begin another library; change it", file.name, strings.TrimSpace(header))
		}
		if index > 0 {
			loaderName = file.name
			bundle.WriteString(formatLibraryHeader(file.name))
		}
		if bundle.WriteString(file.text); bundle.Len() > MaxSourceBytes || index > MaxLibraryCount {
			return nil, fmt.Errorf("%s: a contract has at most %d libraries, and %d bytes with them", fileName, MaxLibraryCount, MaxSourceBytes)
		}
		for _, load := range listLoads(file) {
			name, position := resolveLibrary(loaderName, load.ModuleName()), formatPosition(load.Load)
			if header := formatLibraryHeader(name); path.IsAbs(load.ModuleName()) || libraryHeader.FindString(header) != header {
				return nil, fmt.Errorf("%s: %q is not a relative path of at most 200 bytes, with forward slashes, to a .star file", position, load.ModuleName())
			}
			if slices.ContainsFunc(files[1:], func(other sourceFile) bool { return other.name == name }) {
				continue
			}
			text, err := readLibrary(name)
			if err != nil {
				return nil, fmt.Errorf("%s: load the library: %w", position, err)
			}
			files = append(files, sourceFile{name, strings.TrimPrefix(string(text), byteOrderMark)})
		}
	}
	return []byte(bundle.String()), nil
}

func formatLibraryHeader(name string) string { return "-- " + name + " --\n" }
