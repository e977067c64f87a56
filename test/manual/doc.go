// Package manual checks the links in the repository's Markdown files, and the names of the tests that the manual cites.
package manual
