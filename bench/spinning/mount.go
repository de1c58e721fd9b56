//go:build linux

package main

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"time"

	fusefs "github.com/hanwen/go-fuse/v2/fs"
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// disk is a directory whose reads, writes and syncs wait for a head. The kernel's page cache works as on any file system.
type disk struct {
	fuse.RawFileSystem
	head *head
	dir  string
}

// mount makes a disk at dir, and keeps its bytes beside that.
func mount(dir string) (*disk, error) {
	if err := errors.Join(os.Mkdir(dir, 0o700), os.Mkdir(dir+".bytes", 0o700)); err != nil {
		return nil, err
	}
	root, err := fusefs.NewLoopbackRoot(dir + ".bytes")
	if err != nil {
		return nil, err
	}
	d := &disk{fusefs.NewNodeFS(root, &fusefs.Options{AttrTimeout: new(time.Minute), EntryTimeout: new(time.Minute)}), newHead(), dir}
	server, err := fuse.NewServer(d, dir, &fuse.MountOptions{
		DirectMountStrict: true, MaxWrite: 1 << 20, MaxBackground: 512, DisableXAttrs: true, DisableSplice: true, ExplicitDataCacheControl: true,
		DisabledCapabilities: fuse.CAP_PASSTHROUGH, ExtraCapabilities: fuse.CAP_ASYNC_DIO,
	})
	if err != nil {
		return nil, fmt.Errorf("mounting a disk, which needs root and /dev/fuse: %w", err)
	}
	go server.Serve()
	return d, server.WaitMount()
}

func (d *disk) unmount() error {
	defer d.head.stop()
	return unix.Unmount(d.dir, unix.MNT_DETACH)
}

// cool takes the disk's stored files out of the page cache.
func (d *disk) cool() error {
	return filepath.WalkDir(d.dir, func(path string, entry fs.DirEntry, err error) error {
		const ownerDigits = 16
		if err != nil || len(entry.Name()) <= ownerDigits || entry.Name()[ownerDigits] != '-' {
			return err
		}
		f, err := os.Open(path)
		if err != nil {
			return nil // it has been collected
		}
		return errors.Join(unix.Fadvise(int(f.Fd()), 0, 0, unix.FADV_DONTNEED), f.Close())
	})
}

func (d *disk) Read(cancel <-chan struct{}, in *fuse.ReadIn, room []byte) (fuse.ReadResult, fuse.Status) {
	d.head.read(extent{in.NodeId, int64(in.Offset), int64(in.Size)})
	return d.RawFileSystem.Read(cancel, in, room)
}

func (d *disk) Write(cancel <-chan struct{}, in *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	d.head.write(extent{in.NodeId, int64(in.Offset), int64(len(data))})
	return d.RawFileSystem.Write(cancel, in, data)
}

// Writev has every write go to Write.
func (d *disk) Writev(<-chan struct{}, *fuse.WriteIn, [][]byte) (uint32, fuse.Status) {
	return 0, fuse.ENOSYS
}

func (d *disk) Fsync(<-chan struct{}, *fuse.FsyncIn) fuse.Status {
	d.head.sync()
	return fuse.OK
}

func (d *disk) FsyncDir(cancel <-chan struct{}, in *fuse.FsyncIn) fuse.Status {
	return d.Fsync(cancel, in)
}

func (d *disk) Open(cancel <-chan struct{}, in *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	in.Flags &^= syscall.O_DIRECT // which is for the model, and not for the bytes behind it
	status := d.RawFileSystem.Open(cancel, in, out)
	out.OpenFlags |= fuse.FOPEN_KEEP_CACHE
	return status
}

func (d *disk) Create(cancel <-chan struct{}, in *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	in.Flags &^= syscall.O_DIRECT
	return d.RawFileSystem.Create(cancel, in, name, out)
}
