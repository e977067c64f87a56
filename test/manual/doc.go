// Package manual checks the links in the repository's Markdown files.
package manual
