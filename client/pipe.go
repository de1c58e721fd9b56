package client

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/logsink"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// A pipe's ingest is in these files:
//
//	pipe.go          takes the pipe, and at the end removes or keeps its spool
//	spool_record.go  what is saved with a spool
//	spool_state.go   its states, and every change of its record
//	spool_queue.go   the order of one name's scans
//	spool_ticket.go  their order while the disk takes nothing
//	spool_send.go    the passes over one spool, and why each ended
//	spool_pass.go    one pass
//	replay.go        a pipe that is played again
//	salvage.go       a spool that is stored under another name or other options

// spoolIdle is how long a spool must have gained no part to be taken for forgotten.
const spoolIdle = time.Hour

// stallPatience is how long a disk that has stalled is waited for, where that blocks no recorder.
const stallPatience = 30 * time.Second

// notePatience is how long a call that has ended waits for its notes to be taken.
const notePatience = 10 * time.Second

// Pipe is a recorder's output, which can neither wait nor be made again. Its bytes go to a spool on this
// machine's disk as they come, and are deleted only when the cluster has acknowledged their samples.
type Pipe struct {
	// File is closed as soon as the last of it has been read.
	File      *os.File
	Overrides Overrides
	// Connect opens the client, whose credentials are in the directory Credentials. The pipe is spooled even if it fails.
	Connect     func() (*Client, error)
	Credentials string
	// SpoolDir holds the spools. By default it is chirpdb/spool in $XDG_STATE_HOME, or else in ~/.local/state.
	SpoolDir string
	// SpoolBytes is how many bytes may wait. By default it is half of that disk's free room.
	SpoolBytes int64
	// UnknownOrigin says that the samples may have been made from any that the user can read. Without a project they
	// are then private to their owner, if that user has ever been able to read private samples.
	UnknownOrigin bool
	// Note, unless it is nil, is given what the user should be told, from another goroutine. If it blocks, the ingest goes on.
	Note func(string)
}

// pipeIngest is one call of a Pipe's methods.
type pipeIngest struct {
	Pipe
	client *Client
	own    *spooled
	// leftOwn says that the pipe's spool has been unlocked, and is now one of the others.
	leftOwn bool
	// stalled says that the spools' disk has been given up on.
	stalled bool
	saved   func(Batch)
	notes   *logsink.Writer
	told    sync.Map
}

type noteWriter func(string)

func (w noteWriter) Write(note []byte) (int, error) {
	if w != nil {
		w(string(note))
	}
	return len(note), nil
}

// begin connects, and fails if it can't. The caller must call end in either case.
func (p Pipe) begin(o IngestOptions) (*pipeIngest, error) {
	in := &pipeIngest{Pipe: p, saved: o.Saved, notes: logsink.New(noteWriter(p.Note), func(int) {})}
	in.Note = func(note string) { _, _ = in.notes.Write([]byte(note)) } // which never fails
	in.SpoolDir = cmp.Or(p.SpoolDir, defaultSpoolDir())
	c, err := p.Connect()
	if err == nil {
		in.client = c
	}
	return in, err
}

func (in *pipeIngest) end() {
	if in.client != nil {
		in.client.Close()
	}
	in.notes.Flush(notePatience)
}

func (in *pipeIngest) noteOnce(note string) {
	if _, told := in.told.LoadOrStore(note, true); !told {
		in.Note(note)
	}
}

// Ingest stores the pipe as a signal, waiting for the cluster for as long as it is away. After any other failure
// it still spools the pipe to its end, and the error says where.
//
// An empty pipe sends what earlier calls left for the same cluster, user and name, each with the options that it was taken with,
// and returns the last version that it stored. An append first sends those that come before it.
// A pipe that an earlier call has read in part resumes that call's version, and replaces its spool.
func (p Pipe) Ingest(ctx context.Context, name string, o IngestOptions) (SignalInfo, error) {
	in, err := p.begin(o)
	defer in.end()
	record := in.record(name, o)
	if misstated := record.check(); misstated != nil {
		return SignalInfo{}, in.keepMisstated(ctx, name, misstated)
	}
	in.take(record)
	defer in.tellOfForgotten(ctx)
	if err = cmp.Or(signal.CheckName(name), err); err != nil {
		return SignalInfo{}, in.finish(ctx, in.own, SignalInfo{}, postpone, err)
	}
	if !in.own.Begins(ctx) {
		info, err := in.sendLeft(ctx)
		return info, in.finish(ctx, in.own, SignalInfo{}, postpone, err)
	}
	info, act, err := in.sendOwn(ctx)
	if errors.Is(err, errOutrun) {
		end := in.own.Keep
		if in.own.isWithinOriginal() {
			end = in.own.Remove
		}
		in.own.releaseTwins()
		_ = end() // its source can be played again
		in.leftOwn = true
		return in.sendLeft(ctx)
	}
	return info, in.finish(ctx, in.own, info, act, err)
}

// Keep spools the pipe to its end and stores nothing, for a caller whose options for it could not be read. It returns that cause, with where the bytes are.
// Only Salvage can then store them.
func (p Pipe) Keep(ctx context.Context, name string, cause error) error {
	in, _ := p.begin(IngestOptions{}) // the credentials are only noted
	defer in.end()
	return in.keepMisstated(ctx, name, cause)
}

func (in *pipeIngest) keepMisstated(ctx context.Context, name string, cause error) error {
	record := in.record(name, IngestOptions{})
	record.Overrides, record.Refused, record.Manual, record.Misstated = Overrides{}, cause.Error(), true, true
	in.take(record)
	return in.finish(ctx, in.own, SignalInfo{}, giveUp, cause)
}

// record returns that of a new spool.
func (in *pipeIngest) record(name string, o IngestOptions) spoolRecord {
	r := spoolRecord{Format: spoolFormat, Name: name, Source: rand.Text(), Overrides: in.Overrides, Options: o, UnknownOrigin: in.UnknownOrigin}
	r.Credentials, _ = filepath.Abs(in.Credentials) // or else no later call can match it
	if in.client != nil {
		r.Cluster, r.User = in.client.ClusterID(), in.client.User()
	}
	return r
}

func (in *pipeIngest) take(record spoolRecord) {
	in.own = &spooled{spoolRecord: record, Spool: intake.Take(in.File, in.SpoolDir, in.SpoolBytes, record.encode(), in.Note)}
}

func defaultSpoolDir() string {
	state := os.Getenv("XDG_STATE_HOME")
	if home, err := os.UserHomeDir(); !filepath.IsAbs(state) && err == nil {
		state = filepath.Join(home, ".local", "state")
	} else if !filepath.IsAbs(state) {
		return fmt.Sprint("/var/tmp/chirpdb-spool-", os.Geteuid())
	}
	return filepath.Join(state, "chirpdb", "spool")
}

func (in *pipeIngest) label() string {
	if in.File == os.Stdin {
		return "standard input"
	}
	return in.File.Name()
}

// sendOwn sends the pipe's own spool, when its turn comes.
func (in *pipeIngest) sendOwn(ctx context.Context) (SignalInfo, action, error) {
	own := in.own
	ticket := in.takeTicket()
	defer ticket.close()
	in.findOriginals(ctx)
	own.Save(own.encode()) // which syncs the record
	in.awaitTicket(ctx, ticket)
	for {
		q := in.newQueue(false)
		if err := q.clear(ctx); err != nil {
			return SignalInfo{}, postpone, err
		}
		if q.failures != nil {
			in.Note(q.failures.Error())
		}
		info, act, err := in.send(ctx, own, in.label())
		if act != requeue {
			return info, act, err
		}
		in.Note(fmt.Sprintf("this pipe is not taken for a replay of an earlier one: %v", err))
		own.releaseTwins()
	}
}

// sendLeft sends the spools that earlier commands have left, and returns the last version that it stored.
func (in *pipeIngest) sendLeft(ctx context.Context) (SignalInfo, error) {
	q := in.newQueue(true)
	err := q.clear(ctx)
	if err = errors.Join(q.failures, err); err == nil && q.last.Version == 0 {
		err = errs.Invalid.Errorf("%s: the file is empty, and nothing in %s waits to be sent as %s", in.label(), in.SpoolDir, in.own.Name)
	}
	return q.last, err
}

// finish removes a spool that has been stored. Otherwise it keeps it, with the rest of its pipe, and adds to the failure what to do.
func (in *pipeIngest) finish(ctx context.Context, s *spooled, info SignalInfo, act action, failure error) error {
	defer in.tellOfLeftOut(s)
	if act == deleteAll {
		for _, t := range s.twins {
			t.catchUp(ctx, s, math.MaxInt64)
		}
		if err := in.remove(s); err != nil {
			in.Note(fmt.Sprintf("the spool has been stored, but not removed: %v", err))
		}
		in.endTwins(s, true, true)
		return nil
	}
	if act == keepRest && len(s.StoredThreads) == 0 {
		failure = errs.Invalid.Errorf("%s is stored, but is not all of the pipe: %s", info.Ref(), s.Refused)
		s.Trim(s.accounted(0), s.encode())
	}
	if !s.Status().Ended && ctx.Err() == nil {
		in.Note(fmt.Sprintf("nothing more is sent, but the pipe is still read into %s: %v", in.SpoolDir, failure))
	}
	if err := s.Drain(ctx); err != nil && ctx.Err() == nil {
		failure = fmt.Errorf("%w\nThe pipe was not read to its end: %s", failure, err.Error())
	}
	for _, t := range s.twins {
		t.catchUp(ctx, s, math.MaxInt64)
	}
	err := s.Keep()
	in.endTwins(s, err == nil, false)
	kept := s.Has().Within(intake.Stretch{From: s.Origin, To: math.MaxInt64}).Len()
	switch {
	case failure == nil && kept > 0:
		in.Note(fmt.Sprintf("the spool in %s is kept, since %s: store those with --threads, or delete it", s.Dir(), s.Refused))
	case failure == nil:
	case err != nil:
		return fmt.Errorf("%w\nWhat was taken from the pipe could not all be kept in %s: %s", failure, s.Dir(), err.Error())
	case kept > 0:
		return fmt.Errorf("%w\n%d bytes of the pipe are kept in %s. %s", failure, kept, s.Dir(), s.remedy(act, failure))
	}
	return failure
}

// remove deletes a spool that is stored. It does not wait long for a disk that has stalled, since the recorder's next scan may wait for this command.
func (in *pipeIngest) remove(s *spooled) error {
	var late <-chan time.Time
	if s.Status().Unwritten > 0 {
		late = time.After(stallPatience)
	}
	removed := make(chan error, 1)
	go func() { removed <- s.Remove() }()
	select {
	case err := <-removed:
		return err
	case <-late:
		in.stalled = true
		return errs.Unavailable.Errorf("its disk does not answer")
	}
}

// remedy says how to send a spool that is kept after some failure.
func (s *spooled) remedy(act action, failure error) string {
	remedy := fmt.Sprintf("To send them, run\n  chirpdb ingest %s - --cluster %s --spool %s </dev/null", quote(s.Name), quote(s.Credentials), quote(filepath.Dir(s.Dir())))
	salvage := fmt.Sprintf("\n  chirpdb ingest NAME %s --cluster %s", quote(s.Dir()), quote(s.Credentials))
	_, isStranded := errors.AsType[stranded](failure)
	switch {
	case s.Misstated:
		remedy = "To store them, add the right options to" + salvage
	case s.Manual || isStranded && act == giveUp:
		remedy = "To store them all the same, under a new name, run" + salvage
	case s.state() == parked || s.Cluster == "" || isStranded || act == giveUp:
		remedy += "\nor, for another name or other options," + salvage
	}
	if s.isTrimmed() {
		remedy = fmt.Sprintf("They are not all of it, so don't drop what %s has. %s", s.Name, remedy)
	}
	return remedy
}

// tellOfLeftOut names the bytes that a spool has set aside, and the threads that the pipe's own options did not choose.
func (in *pipeIngest) tellOfLeftOut(s *spooled) {
	if dir, aside := s.Aside(); len(aside) > 0 {
		in.Note(fmt.Sprintf("%d bytes of the pipe that were left out or damaged are kept in %s, until you delete it: bytes %s", aside.Len(), dir, aside))
	}
	if len(s.OtherThreads) > 0 && !s.AllThreads {
		in.Note(fmt.Sprintf("the pipe also had the VDIF threads %v, which --threads does not choose, so they are neither stored nor kept", s.OtherThreads))
	}
}

// tellOfForgotten notes the spools of other names that were refused, or have long been idle.
func (in *pipeIngest) tellOfForgotten(ctx context.Context) {
	var count int
	var oldest string
	for _, e := range in.others(ctx) {
		info, err := os.Stat(e.dir)
		if e.unreadable == nil && err == nil && e.Name != in.own.Name && (e.state() == parked || time.Since(info.ModTime()) > spoolIdle) {
			count, oldest = count+1, cmp.Or(oldest, quote(e.Name)+" "+quote(e.dir))
		}
	}
	if count > 0 {
		in.Note(fmt.Sprintf("spools of other names that are not stored: %d. Delete any whose samples you have elsewhere. This stores the oldest: chirpdb ingest %s", count, oldest))
	}
}
