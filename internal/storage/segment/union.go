package segment

import (
	"errors"
	"io/fs"
)

// Union returns the Disk of a segment that is in several directories, as when a
// disk that was replaced comes back beside its successor. A name is never used for
// different bytes, so their files cannot disagree. New files go to the first.
// With no directory, every call fails.
func Union(disks ...Disk) Disk {
	if len(disks) == 0 {
		return absent{}
	}
	return join(disks[0], disks[1:])
}

func join(first Disk, older []Disk) Disk {
	if len(older) == 0 {
		return first
	}
	return union{first, join(newOlderDir(older[0]), older[1:])}
}

type union struct {
	Disk
	older Disk
}

// holder returns the directory with the longest file of a name, since another may be torn.
func (u union) holder(name string) Disk {
	newer, errNewer := u.Disk.Size(name)
	if older, err := u.older.Size(name); err == nil && (errNewer != nil || older > newer) {
		return u.older
	}
	return u.Disk
}

func (u union) Create(name string, size int64) (File, error) {
	return u.holder(name).Create(name, size)
}
func (u union) Open(name string) (File, error)  { return u.holder(name).Open(name) }
func (u union) Size(name string) (int64, error) { return u.holder(name).Size(name) }

func (u union) Patch(name string, size int64, data []byte, at int64) error {
	return u.holder(name).Patch(name, size, data, at)
}

// Link syncs an older directory at once, since Sync covers only the first.
func (u union) Link(from, to string) error {
	holder := u.holder(from)
	if err := holder.Link(from, to); err != nil || holder == u.Disk {
		return err
	}
	return holder.Sync()
}

func (u union) Remove(name string) error { return inEither(u.older.Remove(name), u.Disk.Remove(name)) }
func (u union) Move(from, to string) error {
	return inEither(u.older.Move(from, to), u.Disk.Move(from, to))
}

// inEither is the outcome of a change to a file that need be in only one of the directories.
func inEither(older, newer error) error {
	if errors.Is(newer, fs.ErrNotExist) {
		return older
	}
	return newer
}

func (u union) Walk(dir string, visit func(name string)) error {
	_ = u.older.Walk(dir, visit) // if that disk has died, its files are missing, and are rebuilt
	return u.Disk.Walk(dir, visit)
}

// directories returns the parts of a Disk, newest first.
func directories(d Disk) []Disk {
	if u, ok := d.(union); ok {
		return append([]Disk{u.Disk}, directories(u.older)...)
	}
	return []Disk{d}
}

// Missing returns the Disk of a directory that is known not to be there, whose mounts fail with the cause for as long as that lasts.
func Missing(d Disk, cause error) Disk { return missing{d, cause} }

type missing struct {
	Disk
	cause error
}

func (m missing) Walk(dir string, visit func(name string)) error {
	err := m.Disk.Walk(dir, visit)
	if dir == "" && err != nil && !shortage(err) {
		return m.cause
	}
	return err
}

var errAbsent = errors.New("it is on none of the node's disks")

type absent struct{}

func (absent) Create(string, int64) (File, error)       { return nil, errAbsent }
func (absent) Open(string) (File, error)                { return nil, errAbsent }
func (absent) Remove(string) error                      { return errAbsent }
func (absent) Link(string, string) error                { return errAbsent }
func (absent) Patch(string, int64, []byte, int64) error { return errAbsent }
func (absent) Move(string, string) error                { return errAbsent }
func (absent) Size(string) (int64, error)               { return 0, errAbsent }
func (absent) Walk(string, func(string)) error          { return errAbsent }
func (absent) Path(string) string                       { return "" }
func (absent) Sync() error                              { return errAbsent }
func (absent) Space() (free, total int64, err error)    { return 0, 0, errAbsent }
