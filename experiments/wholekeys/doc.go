// Package wholekeys measures what threshold decryption costs, against the rejected design in which every executor
// holds the whole collection keys and exchanges nothing.
//
// That variant exists only here. The benchmark builds a provisioning command whose dealing hands out the
// collection secret. The nodes are the product's, which accept whole keys for the key epochs of format 1.
//
//	go test ./experiments/wholekeys -run '^$' -bench . -benchtime 1x
//	go test ./experiments/wholekeys -run '^$' -bench . -benchtime 1x -whole-keys
//
// It needs Linux. The results are in journal/key-share-cost.md.
package wholekeys
