// Package signatures measures what it would cost executors to verify client signatures, the alternative
// to verifying them at the orderers. journal/client-signatures.md has the results.
//
// The benchmark times large batches:
//
//	go test ./experiments/signatures -run '^$' -bench .
//
// executors.patch moves the verification to the executors, and run.sh measures one cluster of either build.
// The patch applies to commit b8a14455:
//
//	git apply experiments/signatures/executors.patch
//	go build ./cmd/cordon && experiments/signatures/run.sh ./cordon
package signatures
