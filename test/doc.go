// Package test holds, in its subdirectories, the tests that run the cordon binary
// as real processes, with real sockets and disks. They check promises and never
// speed; package measure has the measurements, and package manual checks the links in the documentation.
//
// "go test" gives a package 10 minutes, and on 2 cores runs two at once. Keep each
// package under 3 minutes when it runs alone on 2 cores.
package test
