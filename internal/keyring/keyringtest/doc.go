// Package keyringtest opens submissions with whatever keys, shares and partial values a test has collected.
package keyringtest
