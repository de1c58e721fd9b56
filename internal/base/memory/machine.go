package memory

import "github.com/KimMachineGun/automemlimit/memlimit"

// Machine returns the bytes of memory that this process may use: the machine's,
// or the limit of its container, systemd unit or Slurm job.
func Machine() (int64, error) {
	total, err := memlimit.FromSystem()
	if limit, err := memlimit.FromCgroup(); err == nil {
		total = min(total, limit)
	}
	return int64(total), err
}
