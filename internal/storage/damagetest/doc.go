// Package damagetest damages the files of a data directory for tests. It knows no file format, so
// a test that uses it also covers every kind of file that is added later.
package damagetest
