// Package require ends a test at an unexpected error, skips a slow one, or marks an expected failure.
// Only tests and their fixtures import it.
package require
