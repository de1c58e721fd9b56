package memory

import (
	"math"

	"github.com/KimMachineGun/automemlimit/memlimit"
	"golang.org/x/sys/unix"
)

// Machine returns the bytes of memory that this process may use: the machine's,
// or the limit of its container, systemd unit or Slurm job. Under `ulimit -v` it is at most half of that limit.
func Machine() (int64, error) {
	total, err := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(min(total, AddressSpace()/2)), err
}

// AddressSpace returns the most bytes that this process may map.
func AddressSpace() uint64 {
	limit := unix.Rlimit{Cur: math.MaxUint64}
	_ = unix.Getrlimit(unix.RLIMIT_AS, &limit) // it fails only for an unknown resource
	return limit.Cur
}
