// Package knownbugs holds the expected failures that need both the vaccine example and internal packages.
package knownbugs
