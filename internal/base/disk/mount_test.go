package disk

import (
	"errors"
	"os"
	"slices"
	"testing"

	"github.com/moby/sys/mountinfo"
)

func TestMountsThatShareSpaceAreOnePool(t *testing.T) {
	for _, c := range []struct {
		kind, a, b string
		major      int
		shared     bool
	}{
		{"zfs", "tank/a", "tank/b", 0, true},
		{"zfs", "tank/a", "vat/a", 0, false},
		{"btrfs", "/dev/sda", "/dev/sda", 0, true},
		{"btrfs", "/dev/sda", "/dev/sdb", 0, false},
		{"overlay", "one", "two", 0, true},
		{"nfs4", "filer:/a", "filer:/b", 0, true},
		{"nfs4", "filer:/a", "other:/a", 0, false},
		{"tmpfs", "none", "none", 0, false},
		{"xfs", "/dev/sda", "/dev/sdb", 8, false},
	} {
		a := poolOf(&mountinfo.Info{FSType: c.kind, Source: c.a, Major: c.major, Minor: 1}, 1<<40)
		b := poolOf(&mountinfo.Info{FSType: c.kind, Source: c.b, Major: c.major, Minor: 2}, 1<<40)
		if (a == b) != c.shared {
			t.Errorf("%+v gives %q and %q", c, a, b)
		}
	}
}

func TestAPathThatIsNotThereIsOnItsParentsMount(t *testing.T) {
	dir := t.TempDir()
	want, err := MountPoint(dir)
	if got, err2 := MountPoint(dir + "/a/b"); got != want || err != nil || err2 != nil {
		t.Errorf("got %q, %v; want %q, %v", got, err2, want, err)
	}
}

func TestADirectoryThatExistsIsSyncedToo(t *testing.T) {
	dir := t.TempDir()
	var synced []string
	syncDir = func(path string) error { synced = append(synced, path); return nil }
	defer func() { syncDir = SyncDir }()
	if err := errors.Join(os.Mkdir(dir+"/a", 0o700), MkdirAll(dir+"/a", 0o700), MkdirAll(dir+"/a/b", 0o700)); err != nil {
		t.Fatal(err)
	}
	if !slices.Equal(synced, []string{dir, dir, dir + "/a"}) {
		t.Errorf("synced %v", synced)
	}
}

func FuzzIntendedMountPoint(f *testing.F) {
	const fstab = "/dev/a /data1/ xfs defaults 0 0\n#/dev/b /data2 xfs\n\n/dev/c / ext4\n/dev/d none swap sw\nx /my\\040disk xfs"
	for path, want := range map[string]string{"/data1": "/data1", "/data1/x": "/data1", "/data10": "/", "/data2": "/", "/my disk/x": "/my disk"} {
		if got := intendedMountPoint(fstab, path); got != want {
			f.Errorf("%s is on %q, want %s", path, got, want)
		}
		f.Add(fstab, path)
	}
	f.Fuzz(func(t *testing.T, fstab, path string) {
		if got := intendedMountPoint(fstab, path); got != "" && !Within(path, got) {
			t.Errorf("%q is not under %q", path, got)
		}
	})
}
