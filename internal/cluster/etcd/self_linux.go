package etcd

// ownBinary names the running program, even if its file has since been deleted or replaced by another release.
func ownBinary() (string, error) { return "/proc/self/exe", nil }
