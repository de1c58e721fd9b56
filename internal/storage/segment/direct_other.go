//go:build !linux

package segment

import "os"

type file struct{ *os.File }

func newFile(f *os.File, _ int64) File { return file{f} }

func (file) InMemory() bool { return false }

func (file) Uncache() {}

func (file) Cached(_, _ int64) bool { return false }

func (file) Cache(...Span) (int64, error) { return 0, nil }

func (file) Bypass() {}
