// Package keybackup encrypts a node's configuration, which holds its keys, to the company's offline recovery key.
// The node needs only the public half, so no machine and no backup can decrypt another node's keys.
package keybackup
