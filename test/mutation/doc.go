// Command mutation shows that the tests can fail. It disables one safety check at
// a time with "go test -overlay", so that no source file changes, and prints the
// tests that notice as a Markdown table. It fails if a mutation survives, or only
// makes tests panic although its check is not one of the panicGuards.
//
//	go run ./test/mutation [-run REGEXP] [-jobs N] [-packages LIST]
//
// Run it in the module's root. The package's own tests run no mutation, but check
// that each still applies to the source.
package main
