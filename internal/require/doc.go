// Package require ends a test at an unexpected error, or skips a slow one. Only tests and their fixtures import it.
package require
