package disk

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/moby/sys/mountinfo"
)

// mountOf returns the mount that holds a path, or would if the path were made.
func mountOf(path string) (*mountinfo.Info, error) {
	path, err := filepath.Abs(path)
	if err != nil {
		return nil, err
	}
	resolved, err := filepath.EvalSymlinks(path)
	for err != nil && path != "/" {
		path = filepath.Dir(path)
		resolved, err = filepath.EvalSymlinks(path)
	}
	mounts, err := mountinfo.GetMounts(nil)
	if err != nil {
		return nil, err
	}
	holder := &mountinfo.Info{Mountpoint: "/"} // a chroot does not list its own
	for _, m := range mounts {
		if Within(resolved, m.Mountpoint) && len(m.Mountpoint) >= len(holder.Mountpoint) {
			holder = m
		}
	}
	return holder, nil
}

// Within reports whether a clean, absolute path is dir or lies under it.
func Within(path, dir string) bool {
	return strings.HasPrefix(path+"/", strings.TrimSuffix(dir, "/")+"/")
}

// MountPoint returns where the file system that holds a path is mounted. The path need not exist.
func MountPoint(path string) (string, error) {
	m, err := mountOf(path)
	if err != nil {
		return "", err
	}
	return m.Mountpoint, nil
}

// IntendedMountPoint returns the mount point that /etc/fstab gives a clean, absolute path, or "".
func IntendedMountPoint(path string) string {
	fstab, _ := os.ReadFile("/etc/fstab") // a machine need not have one
	return intendedMountPoint(string(fstab), path)
}

func intendedMountPoint(fstab, path string) (point string) {
	for line := range strings.Lines(fstab) {
		if fields := strings.Fields(line); len(fields) > 2 && fields[0][0] != '#' {
			if p := filepath.Clean(strings.ReplaceAll(fields[1], `\040`, " ")); Within(path, p) && len(p) > len(point) {
				point = p
			}
		}
	}
	return point
}

// Pool returns a name that is the same for directories that draw on the same free space.
func Pool(dir string) (string, error) {
	_, total, err := Space(dir)
	if err != nil {
		return "", err
	}
	m, err := mountOf(dir)
	if err != nil {
		return "", err
	}
	return poolOf(m, total), nil
}

func poolOf(m *mountinfo.Info, total int64) string {
	switch {
	case m.FSType == "zfs": // the source is POOL/DATASET
		pool, _, _ := strings.Cut(m.Source, "/")
		return "zfs " + pool
	case m.FSType == "btrfs": // the source is the device, for every subvolume
		return "btrfs " + m.Source
	case m.Major != 0 || m.FSType == "tmpfs":
		return fmt.Sprint(m.Major, ":", m.Minor)
	}
	// Overlays and network mounts don't say what is behind them. Those of one server and size are taken to be one.
	server, _, remote := strings.Cut(m.Source, ":")
	if !remote {
		server = ""
	}
	return fmt.Sprint(m.FSType, " ", server, " ", total)
}
