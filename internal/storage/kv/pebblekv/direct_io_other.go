//go:build !linux

package pebblekv

import "github.com/cockroachdb/pebble/v2/vfs"

func requestDirectIO(vfs.File) {}
