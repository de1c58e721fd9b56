package etcd

import "os"

func ownBinary() (string, error) { return os.Executable() }
