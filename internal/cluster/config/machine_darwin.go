package config

import (
	"os/exec"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func startPinned(*exec.Cmd, int, int) error {
	return errs.Invalid.Errorf("only Linux can pin a process to cores: start with --pin=false")
}
