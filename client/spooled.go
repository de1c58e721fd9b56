package client

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

const spoolFormat = 1

// spoolRecord says what a spool is for, and how far it has come. Each step is saved before the next is taken:
//
//  1. Source is drawn before the ingest begins, so a repeat of that request finds the same version.
//  2. Ref is saved before any batch is sent. From then on the spool opens no version.
//  3. Mark is saved before the bytes that it makes needless are deleted. Its own batch is acknowledged too,
//     so sending that again has the cluster check that the reader has resumed at the right place.
//  4. Samples is saved before the version is closed, and then only that is repeated.
//
// If somebody else closes the version, the steps begin again for the rest of the pipe, with a larger Skip.
type spoolRecord struct {
	Format int `json:"format"`
	// Cluster and User are empty if the credentials could not be read.
	Cluster     string        `json:"cluster"`
	User        string        `json:"user"`
	Credentials string        `json:"credentials"`
	Name        string        `json:"name"`
	Overrides   Overrides     `json:"overrides"`
	Options     IngestOptions `json:"options"`

	Source  string      `json:"source"`
	Ref     Ref         `json:"ref,omitzero"`
	Mark    format.Mark `json:"mark,omitzero"`
	Samples int64       `json:"samples,omitempty"`
	// Skip counts the pipe's samples that went to an earlier version. Mark counts them too, and Samples does not.
	Skip int64 `json:"skip,omitempty"`
	// Refused is the last failure, if it won't pass by itself.
	Refused string `json:"refused,omitempty"`
}

var (
	errLaterSpool = errs.Corrupt.Errorf("its record is a later release's")
	// errGoOn says that the spool has a new record, and needs another pass.
	errGoOn = errors.New("the rest of the pipe is appended")
)

// stranded is a failure after which only Salvage can store a spool.
type stranded struct{ error }

func (s stranded) Unwrap() error { return s.error }

// misformed is a fault of a pipe's format, after its header.
type misformed struct{ error }

func (m misformed) Unwrap() error { return m.error }

func readSpoolRecord(dir string) (r spoolRecord, _ error) {
	text, err := intake.Record(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return r, err
	} else if len(text) == 0 { // it is being made or removed, unless it has parts
		if s, err := intake.Look(dir); err != nil || s.End() == 0 {
			return r, fs.ErrNotExist
		}
		text, _ = intake.Record(dir) // which is written before any part
	}
	if err := json.Unmarshal(text, &r); r.Format > spoolFormat {
		return spoolRecord{}, errLaterSpool
	} else if err != nil || r.Format != spoolFormat {
		return spoolRecord{}, errs.Corrupt.Errorf("its record is damaged, so store it with `chirpdb ingest NAME %s`", quote(dir))
	}
	return r, nil
}

func (r *spoolRecord) check() error {
	if _, err := json.Marshal(r); err != nil {
		return errs.Invalid.Errorf("an option has a number that is not finite: %w", err)
	}
	return nil
}

func (r *spoolRecord) sameUser(other spoolRecord) bool {
	return r.Cluster == other.Cluster && r.User == other.User
}

// mayTakeUp refuses an earlier spool of the same name that is for another cluster or user, or for other readers than r names.
func (r *spoolRecord) mayTakeUp(earlier spoolRecord) error {
	asked, was := r.Options, earlier.Options
	switch {
	case earlier.Cluster == "" && earlier.Credentials != r.Credentials:
		return errs.Denied.Errorf("it is for the credentials in %s", earlier.Credentials)
	case earlier.Cluster != "" && !r.sameUser(earlier):
		return errs.Denied.Errorf("it is for %s of cluster %s, whose credentials were in %s", earlier.User, earlier.Cluster, earlier.Credentials)
	case asked.Project != "" && asked.Project != was.Project, asked.Owner != "" && asked.Owner != was.Owner,
		(asked.NeverPublic || !asked.PublicFrom.IsZero()) && !asked.PublicFrom.Equal(was.PublicFrom.Time):
		return errs.Denied.Errorf("it was taken with another --project, --public-from or --owner, and keeps its own: leave those out")
	}
	return nil
}

// spooled is a spool that this process holds.
type spooled struct {
	*intake.Spool
	mu sync.Mutex // guards the record, and a pass's batches, while any are on their way
	spoolRecord
	replays []*replayed
}

func (s *spooled) encode() []byte {
	s.mu.Lock()
	defer s.mu.Unlock()
	text, _ := json.Marshal(s.spoolRecord) // it has been JSON before
	return text
}

// save changes the record while no batch is on its way.
func (s *spooled) save(change func()) {
	change()
	_ = s.Save(s.encode()) // a failing disk must not stop the ingest, and the spool says so itself
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }

// remedy says how to send a spool that is kept after some failure.
func (s *spooled) remedy(failure error) string {
	remedy := fmt.Sprintf("To send them, run\n  chirpdb ingest %s - --cluster %s --spool %s </dev/null", quote(s.Name), quote(s.Credentials), quote(filepath.Dir(s.Dir)))
	salvage := fmt.Sprintf("\n  chirpdb ingest NAME %s --cluster %s", quote(s.Dir), quote(s.Credentials))
	if _, is := errors.AsType[misformed](failure); is && !s.Whole() { // so no other option can be given
		remedy = "Keep that directory: each .raw file is named for its offset in the pipe, and what follows the fault must be cut from them by hand."
	} else if _, is := errors.AsType[stranded](failure); is {
		remedy = "To store them all the same, under a new name, run" + salvage
	} else if s.Refused != "" || s.Cluster == "" {
		remedy += "\nor, for another name or other options," + salvage
	}
	if !s.Whole() {
		remedy = fmt.Sprintf("They are not all of it, so don't drop what %s has. %s", s.Name, remedy)
	}
	return remedy
}

// start returns when the pipe's first sample was taken, and whether its header can be read.
func (s *spooled) start(ctx context.Context) (Time, bool) {
	r, err := s.open(ctx, s.Dir, format.Mark{})
	if err != nil {
		return Time{}, false
	}
	defer r.Close()
	return r.Meta.Start, true
}

func (s *spooled) open(ctx context.Context, label string, m format.Mark) (*Recording, error) {
	return format.OpenStream(label, func(p []byte, at int64) (int, error) { return s.read(ctx, p, at) }, s.Overrides, m)
}

// pass makes one attempt to store a spool, from its last mark on.
func (s *spooled) pass(ctx context.Context, c *Client, label string, saved func(Batch)) (_ SignalInfo, notes []string, _ error) {
	if s.Samples > 0 {
		info, err := c.closeWith(ctx, s.Ref, s.Samples)
		return info, nil, err
	}
	reading, stop := context.WithCancel(ctx)
	defer stop()
	r, err := s.open(reading, label, s.Mark)
	if err != nil {
		return SignalInfo{}, nil, err
	}
	defer r.Close()
	p, source, o := &spoolPass{spooled: s, start: max(0, s.Mark.Sample-s.Skip), stop: stop}, FromRecording(r), s.Options
	if s.Skip > 0 && r.Meta.Kind.Detected() {
		return SignalInfo{}, nil, errs.Invalid.Errorf("a %s can't be stored in parts: export it again", r.Meta.Kind)
	} else if s.Skip > 0 {
		source = source.after(s.Skip)
	}
	read := source.Read
	source.Fingerprint, source.spooled, o.Saved = s.Source, p, saved
	source.Read = func(dst []byte, from, to int64) (int64, []Gap, error) {
		n, gaps, err := read(dst, from, to)
		if errors.Is(err, errs.Invalid) {
			err = misformed{err}
		}
		if n > 0 {
			b := markedBatch{from: from}
			b.mark, b.marked = r.Mark(s.Skip + from)
			s.mu.Lock()
			defer s.mu.Unlock()
			p.batches = append(p.batches, b)
		}
		return n, gaps, err
	}
	info, err := c.Ingest(ctx, s.Name, source, o)
	return info, r.Notes(), err
}

// spoolPass is what an ingest tells its source's spool. A nil one ignores it all.
type spoolPass struct {
	*spooled
	start   int64
	stop    context.CancelFunc // ends a wait for the pipe
	batches []markedBatch      // in order, from the first that is not acknowledged
}

type markedBatch struct {
	from          int64
	mark          format.Mark
	marked, saved bool
}

// first returns the sample at which the pass begins. All before it are saved.
func (p *spoolPass) first() int64 {
	if p == nil {
		return 0
	}
	return p.start
}

// rejoin returns the ingest that the spool has begun, or none if it has yet to begin one.
func (p *spoolPass) rejoin(ctx context.Context, c *Client, r api.IngestRequest) (api.Ingest, error) {
	if p == nil || p.Ref.Version == 0 && p.start == 0 {
		return api.Ingest{}, nil
	}
	r.Last = new(int64(-1)) // which is never right, so nothing is opened
	begun, err := call[api.Ingest](ctx, c, brief, post("/v1/ingest", r))
	gone := errors.Is(err, errs.NotFound) || err == nil && (begun.Version == 0 || p.Ref.Version != 0 && begun.Ref != p.Ref)
	if gone || errors.Is(err, errs.Exists) { // the cluster's words would advise a drop
		return api.Ingest{}, stranded{errs.Exists.Errorf("the version of %s that this pipe began can't be resumed: it has been dropped, closed with gaps, or changed since", p.Name)}
	}
	return begun, err
}

// closedShort takes the news that somebody closed the pipe's version at some sample. If that is between two batches,
// and all before it are there, the rest is made an append.
func (p *spoolPass) closedShort(ref Ref, end int64, follows bool) error {
	if !follows {
		return stranded{errs.Exists.Errorf("%s was closed without some of this pipe's samples", ref)}
	}
	p.save(func() { p.Skip, p.Source, p.Ref, p.Options.Append = p.Skip+end, rand.Text(), Ref{}, true })
	return fmt.Errorf("%s was closed after %d samples of this pipe, so %w", ref, end, errGoOn)
}

// begun notes the pipe's version. A closed one may be another source's, which it is only compared with.
func (p *spoolPass) begun(in api.Ingest) {
	if p != nil && p.Ref != in.Ref && !in.Closed {
		p.save(func() { p.Ref = in.Ref })
	}
}

// sending says that a batch is on its way, until done is given its outcome.
func (p *spoolPass) sending() (done func(error) error) {
	if p == nil {
		return func(err error) error { return err }
	}
	over := p.Sending()
	return func(err error) error {
		if err != nil {
			p.stop()
		}
		over()
		return err
	}
}

// saved notes a batch's acknowledgement, and trims the spool as far as there is none missing.
func (p *spoolPass) saved(from int64) {
	if p == nil {
		return
	}
	p.mu.Lock()
	p.batches[slices.IndexFunc(p.batches, func(b markedBatch) bool { return b.from == from })].saved = true
	for ; len(p.batches) > 0 && p.batches[0].saved; p.batches = p.batches[1:] {
		if p.batches[0].marked {
			p.Mark = p.batches[0].mark
		}
	}
	mark := p.Mark
	p.mu.Unlock()
	p.Trim(mark.Head, mark.From, p.encode)
}

func (p *spoolPass) sent(samples int64) {
	if p != nil {
		p.save(func() { p.Samples = samples })
	}
}
