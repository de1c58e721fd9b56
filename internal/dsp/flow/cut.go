package flow

import (
	"fmt"

	"github.com/zeebo/xxh3"
)

// CutOf returns a hash of how a program cuts its job: of each stage's sizes, and of what a few of its tasks read
// and need. Nodes compare it before they exchange tiles, which mean nothing under another cut.
func CutOf(p Program) uint64 {
	var text []byte
	for i, s := range p.Stages() {
		text = fmt.Appendln(text, s.Name, s.Tasks, s.KeepBytes, s.StoreBytes, s.Memory)
		for _, index := range []int{0, s.Tasks / 2, s.Tasks - 1}[:min(s.Tasks, 3)] {
			text = fmt.Appendln(text, p.Reads(Task{i, index}), p.Needs(Task{i, index}))
		}
	}
	return xxh3.Hash(text)
}
