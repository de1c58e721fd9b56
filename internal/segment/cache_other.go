//go:build !linux

package segment

func (file) Uncache() {}
