// Package knownbugs runs the model-written reproducers of open bugs as expected failures.
//
// Each directory of testdata with a run.sh is one reproducer, which the README's known issues describe. The script
// exits with 0 if the system behaves correctly, with 1 if the bug shows, and with 2 if it cannot tell, which fails
// the test. With --control it omits the trigger. The scripts need Linux, namespaces, Python 3 and iproute2,
// so they run only on request:
//
//	go test ./test/knownbugs -v -reproduce
//
// The fix of a bug replaces its reproducer with a Go test.
package knownbugs
