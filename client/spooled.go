package client

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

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
	// Refused is the last failure, if it won't pass by itself.
	Refused string `json:"refused,omitempty"`
}

func readSpoolRecord(dir string) (r spoolRecord, _ error) {
	text, err := intake.Record(dir)
	if err != nil {
		return r, err
	} else if len(text) == 0 { // it is being made
		return r, fs.ErrNotExist
	}
	if err := json.Unmarshal(text, &r); err != nil || r.Format != spoolFormat {
		return r, errs.Corrupt.Errorf("its record is damaged, or is a later release's")
	}
	return r, nil
}

// mayTakeUp refuses an earlier spool of the same name that is for another cluster or user, or for other readers than r names.
func (r *spoolRecord) mayTakeUp(earlier spoolRecord) error {
	asked, was := r.Options, earlier.Options
	switch {
	case earlier.Cluster == "" && earlier.Credentials != r.Credentials:
		return errs.Denied.Errorf("it is for the credentials in %s", earlier.Credentials)
	case earlier.Cluster != "" && (earlier.Cluster != r.Cluster || earlier.User != r.User):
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

// remedy says how to send a spool that is kept, and may have the whole of its pipe.
func (s *spooled) remedy(whole bool) string {
	quote := func(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
	remedy := fmt.Sprintf("To send them, run\n  chirpdb ingest %s - --cluster %s --spool %s </dev/null", quote(s.Name), quote(s.Credentials), quote(filepath.Dir(s.Dir)))
	if !whole || s.Refused == "" && s.Cluster != "" {
		return remedy
	}
	var access string
	for _, flag := range [][2]string{{"--project", s.Options.Project}, {"--owner", s.Options.Owner}} {
		if flag[1] != "" {
			access += " " + flag[0] + " " + quote(flag[1])
		}
	}
	if from := s.Options.PublicFrom; !from.IsZero() {
		access += " --public-from " + from.Format(time.RFC3339)
	}
	return fmt.Sprintf("%s\nor, for another name or other options, run this and then delete that directory:\n  cat %s/*.raw | chirpdb ingest NAME -%s", remedy, quote(s.Dir), access)
}

// pass makes one attempt to store a spool, from its last mark on.
func (s *spooled) pass(ctx context.Context, c *Client, label string, saved func(Batch)) (_ SignalInfo, notes []string, _ error) {
	if s.Samples > 0 {
		info, err := c.closeWith(ctx, s.Ref, s.Samples)
		return info, nil, err
	}
	reading, stop := context.WithCancel(ctx)
	defer stop()
	r, err := format.OpenStream(label, func(p []byte, at int64) (int, error) { return s.ReadAt(reading, p, at) }, s.Overrides, s.Mark)
	if err != nil {
		return SignalInfo{}, nil, err
	}
	defer r.Close()
	p, source, o := &spoolPass{spooled: s, start: s.Mark.Sample, stop: stop}, FromRecording(r), s.Options
	source.Fingerprint, source.spooled, o.Saved = s.Source, p, saved
	source.Read = func(dst []byte, from, to int64) (int64, []Gap, error) {
		n, gaps, err := r.Read(dst, from, to)
		if n > 0 {
			b := markedBatch{from: from}
			b.mark, b.marked = r.Mark(from)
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
	if err == nil && (begun.Version == 0 || p.Ref.Version != 0 && begun.Ref != p.Ref) {
		err = errs.NotFound.Errorf("it has been dropped, or closed and appended to")
	}
	if errors.Is(err, errs.NotFound) || errors.Is(err, errs.Exists) {
		err = fmt.Errorf("the version of %s that has the start of this pipe can't be resumed: %w", p.Name, err)
	}
	return begun, err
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
