package config

import (
	"os/exec"

	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func machineMemory() (int64, error) {
	total, err := unix.SysctlUint64("hw.memsize")
	return int64(total), err
}

func startPinned(*exec.Cmd, int, int) error {
	return errs.Invalid.Errorf("only Linux can pin a process to cores: start with --pin=false")
}
