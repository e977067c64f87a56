// Package operations performs the procedures of the operators' guide in docs on real processes under load.
package operations
