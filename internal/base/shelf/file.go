package shelf

import (
	"cmp"
	"errors"
	"hash/crc32"
	"io"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

const pageSize = 8 << 10

// file is all the file system that SQLite sees, and its one file. It checks each page that is read back.
type file struct {
	create func() (disk.ScratchFile, error)
	made   disk.ScratchFile // nil until the first write
	sums   []uint32         // by page
	err    error            // the first, of which SQLite would keep only the kind
}

func (f *file) WriteAt(page []byte, at int64) (n int, err error) {
	if f.made == nil {
		f.made, err = f.create()
	}
	if err == nil {
		number := int(at / pageSize)
		f.sums = append(f.sums, make([]uint32, max(0, number+1-len(f.sums)))...)
		f.sums[number] = crc32.ChecksumIEEE(page)
		n, err = f.made.WriteAt(page, at)
	}
	f.err = cmp.Or(f.err, err)
	return n, err
}

func (f *file) ReadAt(page []byte, at int64) (int, error) {
	if at/pageSize >= int64(len(f.sums)) {
		return 0, io.EOF
	}
	n, err := f.made.ReadAt(page, at)
	if errors.Is(err, io.EOF) || err == nil && crc32.ChecksumIEEE(page) != f.sums[at/pageSize] {
		err = errors.New("the disk did not give back what it was given")
	}
	f.err = cmp.Or(f.err, err)
	if err != nil {
		return 0, err
	}
	return n, nil
}

func (f *file) Close() error {
	if f.made == nil {
		return nil
	}
	return f.made.Close()
}

func (f *file) Open(_ string, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	if flags&vfs.OPEN_MAIN_DB == 0 {
		return nil, flags, sqlite3.CANTOPEN
	}
	return f, flags, nil
}

func (f *file) Size() (int64, error)                          { return int64(len(f.sums)) * pageSize, nil }
func (*file) Truncate(int64) error                            { return nil }
func (*file) Sync(vfs.SyncFlag) error                         { return nil }
func (*file) Lock(vfs.LockLevel) error                        { return nil }
func (*file) Unlock(vfs.LockLevel) error                      { return nil }
func (*file) CheckReservedLock() (bool, error)                { return false, nil }
func (*file) SectorSize() int                                 { return 0 }
func (*file) DeviceCharacteristics() vfs.DeviceCharacteristic { return 0 }
func (*file) Delete(string, bool) error                       { return nil }
func (*file) Access(string, vfs.AccessFlag) (bool, error)     { return false, nil }
func (*file) FullPathname(name string) (string, error)        { return name, nil }
