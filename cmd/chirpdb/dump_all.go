package main

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Invariant: once a run has succeeded, each recording that it chose has its latest version in the dump with the highest number.
// No run deletes a dump, since it may be the only copy. That of a later version, which has been dropped, gets undoneSuffix.
const (
	undoneSuffix = ".undone"
	// joinSuffix marks the description of a join: the head that its dump would have, with its members.
	joinSuffix = ".join"
)

// dumpFolder is one run that brings the files of a pattern up to date. A failure with one does not stop the others.
type dumpFolder struct {
	*dumpOptions
	*dumpChoice
	written  []dumped
	current  map[string]*chosenVersion // by file
	failed   map[client.Ref]bool
	failures []error
}

// dumpFile is a file that is named as the dump of a version.
type dumpFile struct {
	client.Ref
	path string
}

// dumpAll writes a file for each version that is chosen.
func (o *dumpOptions) dumpAll(ctx context.Context, c *client.Client) error {
	if !strings.Contains(o.path, api.InputName) {
		return errs.Invalid.Errorf("every version would be written to %s: put %s in that to stand for NAME@VERSION", o.path, api.InputName)
	}
	o.path = filepath.Clean(o.path) // as listFiles spells it
	files := o.listFiles(true)      // before the versions, or another run's dump of a new one would seem to have been undone
	choice, err := chooseDumps(ctx, c, o.find)
	if err != nil {
		return err
	}
	f := &dumpFolder{dumpOptions: o, dumpChoice: choice, written: []dumped{}, current: map[string]*chosenVersion{}, failed: map[client.Ref]bool{}}
	for i := 0; i < len(f.chosen) && ctx.Err() == nil; i++ {
		f.update(ctx, &f.chosen[i], dump.Skim)
	}
	if ctx.Err() == nil {
		f.setAsideUndone(files)
	}
	if o.ifStale {
		f.reread(ctx)
	}
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return cmp.Or(f.report(), errors.Join(f.failures...))
}

func (f *dumpFolder) report() error {
	slices.SortFunc(f.written, func(a, b dumped) int { return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Version, b.Version)) })
	return report(map[string]any{"dumps": f.written, "current": len(f.current)}, func(w io.Writer) {
		for _, done := range f.written {
			done.describe(w)
		}
		if len(f.current) > 0 {
			fmt.Fprintln(w, countText(len(f.current), "dump is current", "dumps are current"))
		}
	})
}

// listFiles returns the dumps, and with joins also the descriptions of those, that the pattern gives for any version. Some may have undoneSuffix.
func (o *dumpOptions) listFiles(joins bool) (files []dumpFile) {
	pattern := filepath.Clean(o.path)
	escaped := strings.NewReplacer(`\`, `\\`, "*", `\*`, "?", `\?`, "[", `\[`, api.InputName, "*@*").Replace(pattern)
	paths, _ := filepath.Glob(escaped + "*") // the pattern is well formed
	literal := regexp.QuoteMeta(strings.ToValidUTF8(pattern, "\uFFFD"))
	expression := strings.ReplaceAll(literal, regexp.QuoteMeta(api.InputName), `([^/@]+@\d+)`)
	if joins {
		expression += "(" + regexp.QuoteMeta(joinSuffix) + ")?"
	}
	named := regexp.MustCompile("^" + expression + "(" + regexp.QuoteMeta(undoneSuffix) + ")?$")
	for _, path := range paths {
		if match := named.FindStringSubmatch(path); match != nil {
			if ref, err := signal.ParseRef(match[1]); err == nil {
				files = append(files, dumpFile{ref, path})
			}
		}
	}
	return files
}

// place returns where a version's file belongs, and moves it there if the version has been dropped or brought back since it was written.
func (f *dumpFolder) place(ref client.Ref, suffix string) (string, error) {
	path, other := f.pathOf(ref)+suffix, f.pathOf(ref)+suffix+undoneSuffix
	if f.isUndone(ref) {
		path, other = other, path
	}
	if exists(path) || !exists(other) {
		return path, nil
	}
	return path, moveDump(other, path)
}

// update gives a version its file, unless that is current by a check. It reports whether the file is now sound.
func (f *dumpFolder) update(ctx context.Context, v *chosenVersion, check dumpCheck) bool {
	var err error
	if hasRows(&v.Signal) {
		err = f.updateDump(ctx, v, check)
	} else {
		err = f.describeJoin(v)
	}
	if err != nil {
		f.failed[v.Ref()] = true
		f.failures = append(f.failures, fmt.Errorf("%s was not dumped: %w", v.Ref(), err))
	}
	return err == nil
}

func (f *dumpFolder) updateDump(ctx context.Context, v *chosenVersion, check dumpCheck) error {
	path, err := f.place(v.Ref(), "")
	if err != nil {
		return err
	}
	delete(f.current, path)
	done := dumped{Ref: v.Ref(), File: path}
	if f.ifStale {
		if done.Current, err = holdsDump(path, &v.Signal, true, check); err != nil {
			return err
		} else if done.Current {
			f.current[path] = v
			return nil
		}
	}
	if err := done.write(ctx, f.client, v.listed, v.Signal); err != nil {
		return err
	}
	f.written = append(f.written, done)
	return nil
}

// describeJoin records a join, whose members have been dumped, so that it can be made again.
func (f *dumpFolder) describeJoin(v *chosenVersion) error {
	if i := slices.IndexFunc(v.Members, func(m client.Member) bool { return f.failed[m.Ref] }); i >= 0 {
		return errs.Conflict.Errorf("it is a join, and the folder lacks its member %s", v.Members[i].Ref)
	}
	path, err := f.place(v.Ref(), joinSuffix)
	if err != nil {
		return err
	}
	head := dump.Head{Signal: v.Signal}
	head.Signal.Seal = nil
	text, err := head.Encode()
	if old, _ := os.ReadFile(path); err != nil || bytes.Equal(old, text) { // one that can't be read is written again
		return err
	}
	fmt.Fprintf(os.Stderr, "note: %s is a join: its rows are in its members' dumps, which %s lists\n", v.Ref(), path)
	return writeOutput(path, 0o666, func(w io.Writer) error {
		_, err := w.Write(text)
		return err
	})
}

// setAsideUndone renames the dumps that would be taken for the latest versions of their recordings, once those have their own.
func (f *dumpFolder) setAsideUndone(files []dumpFile) {
	for _, file := range files {
		latest := client.Ref{Name: file.Name, Version: f.latest[file.Name]}
		aside := file.path + undoneSuffix
		if !f.isUndone(file.Ref) || f.failed[latest] || strings.HasSuffix(file.path, undoneSuffix) || !exists(file.path) {
			continue
		}
		if err := moveDump(file.path, aside); err != nil {
			f.failures = append(f.failures, fmt.Errorf("%s has been dropped, and its dump would be loaded in place of that of %s: %w", file.Ref, latest, err))
		} else {
			fmt.Fprintf(os.Stderr, "note: %s is no longer listed, and the latest version is %s, so its dump is now %s\n", file.Ref, latest, aside)
		}
	}
}

func exists(path string) bool {
	_, err := os.Lstat(path)
	return !errors.Is(err, fs.ErrNotExist)
}

// moveDump renames a file, and replaces none.
func moveDump(from, to string) error {
	if exists(to) {
		return errs.Exists.Errorf("there are both %s and %s: move one away", from, to)
	}
	if err := os.Rename(from, to); err != nil {
		return err
	}
	return disk.SyncDir(filepath.Dir(to))
}

// reread checks the samples of the files that are due, also those of versions that the cluster no longer has.
func (f *dumpFolder) reread(ctx context.Context) {
	var paths []string
	for _, file := range f.listFiles(false) {
		paths = append(paths, file.path)
	}
	log := openRereadLog(f.path)
	var fresh []string
	for _, done := range f.written {
		fresh = append(fresh, done.File)
	}
	due := log.takeDue(paths, fresh, time.Now())
	if err := log.save(); err != nil { // so that a run which overlaps this one reads no more
		fmt.Fprintf(os.Stderr, "note: every dump is reread, since no record can be kept of those that have been: %v\n", err)
		due = paths
	}
	defer log.save() //nolint:errcheck // the files are then only read again
	for _, path := range due {
		if ctx.Err() != nil {
			return
		}
		if f.isSound(ctx, path) {
			log.noteSound(path, time.Now())
		} else if ctx.Err() == nil {
			log.noteDamaged(path)
		}
	}
}

// isSound verifies a file, and writes it again if it is damaged and its version was chosen.
func (f *dumpFolder) isSound(ctx context.Context, path string) bool {
	verify := func(file io.ReaderAt, size int64) (*dump.Head, error) { return dump.Verify(untilDone{ctx, file}, size) }
	if v := f.current[path]; v != nil {
		return f.update(ctx, v, verify)
	}
	_, err := checkFile(path, verify)
	if err == nil || errors.Is(err, fs.ErrNotExist) || errors.Is(err, fs.ErrPermission) { // the last is another user's, whose runs reread it
		return true
	}
	f.failures = append(f.failures, fmt.Errorf("%s can't be loaded, so replace it with another copy or move it away: %w", path, err))
	return false
}

// untilDone is a file whose reads fail once a context has ended.
type untilDone struct {
	ctx  context.Context
	file io.ReaderAt
}

func (u untilDone) ReadAt(dst []byte, at int64) (int, error) {
	if err := u.ctx.Err(); err != nil {
		return 0, err
	}
	return u.file.ReadAt(dst, at)
}
