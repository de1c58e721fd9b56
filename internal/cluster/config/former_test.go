package config

import (
	"os"
	"path/filepath"
	"testing"
)

func TestWhoseAFormerDataDirectoryIs(t *testing.T) {
	for name, c := range map[string]struct {
		dirCopied, dataCopied, earlierRelease bool
		own, doubtful                         int
	}{
		"a new data directory":                       {own: 1},
		"a copy of the data directory":               {dataCopied: true, own: 1},
		"a copy of the whole node":                   {dirCopied: true, dataCopied: true},
		"a copy of the node without its data":        {dirCopied: true, doubtful: 1},
		"a new data directory, at an upgrade":        {earlierRelease: true, own: 1},
		"a copy of the data directory at an upgrade": {earlierRelease: true, dataCopied: true, doubtful: 1},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRack(t, "a", "b", "c")
			first, err := r.try(0, r.disk("former"))
			r.must(err)
			r.must(os.MkdirAll(filepath.Join(first.node.CatalogDir(r.disk("former")), "log", "member"), 0o700))
			if c.earlierRelease {
				first.record.DataDirs = nil
				r.must(first.save())
			}
			if c.dirCopied {
				r.must(os.CopyFS(r.disk("copy"), os.DirFS(r.cluster.Dir)))
				r.cluster.Dir = r.disk("copy")
			}
			if c.dataCopied {
				r.must(os.CopyFS(r.disk("present"), os.DirFS(r.disk("former"))))
			}
			for start, want := range [][2]int{{c.own, c.doubtful}, {c.own, c.doubtful}, {}} {
				ds, err := r.try(0, r.disk("present"))
				r.must(err)
				if own, doubtful := ds.LeftOut(); [2]int{len(own), len(doubtful)} != want {
					t.Errorf("start %d reads %v, and doubts %v", start, own, doubtful)
				}
				if start == 1 {
					r.must(ds.ForgetLeftOut())
				}
			}
		})
	}
}
