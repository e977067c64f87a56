package script

import (
	"fmt"
	"strings"
	"unicode"

	"go.starlark.net/syntax"
)

// CheckSourceText rejects a source that a terminal or an editor may display differently from how it runs.
// Compile accepts such a source, because one may already be installed. Syntax errors are left to Compile.
func CheckSourceText(fileName string, source []byte) error {
	for _, file := range splitSource(fileName, string(source)) {
		if strings.ContainsFunc(file.name, isLayoutControl) {
			return fmt.Errorf("%s: the path %s has a control character", fileName, quoteText(file.name))
		}
		if err := checkFileText(file.name, strings.ReplaceAll(file.text, "\r\n", "\n")); err != nil {
			return err
		}
	}
	return nil
}

func checkFileText(fileName, text string) error {
	lines := strings.Split(text, "\n")
	for index, line := range lines {
		for column, character := range []rune(line) {
			switch {
			case character == 0: // The scanner takes it for the end of the file.
				return fmt.Errorf("%s:%d: the source has a NUL character; remove it, or save the file as UTF-8", fileName, index+1)
			case character != '\t' && isLayoutControl(character):
				return fmt.Errorf(`%s:%d:%d: the source has the control character %U; remove it, or write \u%04[4]x in a string`,
					fileName, index+1, column+1, character)
			}
		}
	}
	if !strings.Contains(text, "\t") && !strings.Contains(text, "\\\n") {
		return nil
	}
	if file, err := dialect.Parse(fileName, text, 0); err == nil {
		return checkIndentation(file, lines)
	}
	return nil
}

// isLayoutControl reports whether character can end a line, move the cursor or reorder the displayed text.
func isLayoutControl(character rune) bool {
	return unicode.IsControl(character) ||
		character > unicode.MaxLatin1 && unicode.In(character, unicode.Zl, unicode.Zp, unicode.Bidi_Control)
}

// checkIndentation requires that the nesting of file's statements does not depend on the width of a tab, and that each
// is indented on its own line. The lines within a string or brackets may have any indentation.
func checkIndentation(file *syntax.File, lines []string) error {
	isChecked := make([]bool, len(lines))
	syntax.Walk(file, func(node syntax.Node) bool {
		if _, isStatement := node.(syntax.Stmt); !isStatement {
			return node == syntax.Node(file)
		}
		isChecked[syntax.Start(node).Line-1] = true
		if branch, isIf := node.(*syntax.IfStmt); isIf && branch.False != nil {
			isChecked[branch.ElsePos.Line-1] = true
		}
		return true
	})
	var hasTab, hasSpace bool
	for index, line := range lines {
		if !isChecked[index] {
			continue
		}
		indentation := line[:len(line)-len(strings.TrimLeft(line, " \t"))]
		hasTab, hasSpace = hasTab || strings.Contains(indentation, "\t"), hasSpace || strings.Contains(indentation, " ")
		switch {
		case hasTab && hasSpace:
			return fmt.Errorf("%s:%d: the source indents with both tabs and spaces; use only one of them", file.Path, index+1)
		case index > 0 && strings.TrimLeft(lines[index-1], " \t") == `\`:
			return fmt.Errorf("%s:%d: a line with only a backslash sets the next line's indentation; remove it", file.Path, index)
		}
	}
	return nil
}
