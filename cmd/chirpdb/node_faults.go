//go:build faults

package main

import (
	"github.com/kestrel-ridge/chirpdb/faults/defect"
	"github.com/kestrel-ridge/chirpdb/faults/disk"
	"github.com/kestrel-ridge/chirpdb/internal/server/node"
)

// builtDefect is set by the linker.
var builtDefect string

// The fault harness builds nodes whose segments keep the notes that let it cut their power.
func init() {
	nodeEnv = defect.Defect(builtDefect).In(node.Env{Disk: disk.Open}, func() bool { return true })
}
