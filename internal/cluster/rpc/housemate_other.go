//go:build !linux

package rpc

import "errors"

const canBorrow = false

func readableOwner(string) int { return 0 }

func readProcess(int, []extent, ...[]byte) (int, error) { return 0, errors.ErrUnsupported }
