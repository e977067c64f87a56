// Package kvtest lets a test act between any two operations on a kv.Store and its files.
package kvtest
