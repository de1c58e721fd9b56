// Package history records what clients sent and got, and checks that record
// against the promises. It talks to no cluster.
package history

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Kind says what an Op is.
type Kind string

// A change is repeated until its outcome is known. Each failed attempt is an Op
// with an Error, and the one that succeeds counts from the call of the first.
const (
	Begin  Kind = "begin"  // an ingest opened Ref, to hold Noise up to sample To
	Batch  Kind = "batch"  // samples [From, To) of Ref were acknowledged, or were Earlier
	Close  Kind = "close"  // the ingest of Ref ended, and was cut short at To if that is set
	Submit Kind = "submit" // Key was accepted as Job, on the input Ref
	Job    Kind = "job"    // the job of Key ended in State, having made Results
	Cancel Kind = "cancel" // cancelling the job of Key left it in State
	Drop   Kind = "drop"   // Ref went, or every version if it has no number
	Undrop Kind = "undrop" // Ref came back from the trash
	Purge  Kind = "purge"  // Ref went from the trash
	Move   Kind = "move"   // Ref was redistributed

	Info  Kind = "info"  // Ref, or the latest version if it has no number, was described
	List  Kind = "list"  // every version in Ref's family was listed
	Check Kind = "check" // every row of Ref was read from disk
	Read  Kind = "read"  // samples [From, To) of Ref had Digest

	Rewound Kind = "rewound" // a restore gave up all that was done since this Op's call
	Fault   Kind = "fault"   // the Note was done to the cluster
	Missed  Kind = "missed"  // the Note, due under Promise, did not happen in time
	Settled Kind = "settled" // the outcome of every change is in the record
)

// Op is one thing that a client did. Times count from the start of the run.
type Op struct {
	Kind   Kind          `json:"kind"`
	Client string        `json:"client,omitempty"`
	Call   time.Duration `json:"call"`
	Return time.Duration `json:"return"`
	Error  *errs.Error   `json:"error,omitempty"`

	Ref     client.Ref `json:"ref,omitzero"`
	Noise   Noise      `json:"noise,omitzero"`
	From    int64      `json:"from,omitempty"`
	To      int64      `json:"to,omitempty"`
	Earlier bool       `json:"earlier,omitempty"`
	// Again says that the cluster had the batch on record, and asked for it as it could read no copy.
	Again  bool   `json:"again,omitempty"`
	Seen   []Seen `json:"seen,omitempty"`
	Digest uint64 `json:"digest,omitempty"`
	// TwoOut says that a Fault had at least two nodes down or cut off together.
	TwoOut bool `json:"two_out,omitempty"`
	// Against compares a result that was read with the reference for Key.
	Against *client.Report `json:"against,omitempty"`

	Key     string             `json:"key,omitempty"`
	Request *client.JobRequest `json:"request,omitempty"`
	Job     string             `json:"job,omitempty"`
	State   string             `json:"state,omitempty"`
	Method  string             `json:"method,omitempty"`
	Redone  int                `json:"redone,omitempty"` // tasks
	Results []client.Ref       `json:"results,omitempty"`

	Promise Promise `json:"promise,omitempty"`
	Note    string  `json:"note,omitempty"`
}

// Seen is what a reply said of a version.
type Seen struct {
	client.Ref
	Open     bool   `json:"open,omitempty"`
	Samples  int64  `json:"samples"`
	Rows     int64  `json:"rows"`
	Checksum string `json:"checksum"`
}

// SeenOf takes from a description what the promises speak of.
func SeenOf(s client.Signal) Seen { return Seen{s.Ref(), s.Open, s.Samples, s.Rows, s.Checksum} }

// Family returns the prefix that a name shares with all that can change in one
// step with it: the results of a job with several DMs.
func Family(name string) string { return name[:strings.IndexByte(name, '+')+1] }

func (op Op) String() string {
	text, _ := json.Marshal(op) // a record holds only finite numbers
	return fmt.Sprintf("%.3f-%.3f s %s", op.Call.Seconds(), op.Return.Seconds(), text)
}

func (op Op) failed(kind errs.Kind) bool { return op.Error != nil && op.Error.Kind == kind }

// Log is a record being made. It is safe for concurrent use.
type Log struct {
	start time.Time

	mu  sync.Mutex
	ops []Op
	out *json.Encoder
	err error
}

// NewLog starts the clock. Each Op is also written to w, as a line of JSON.
func NewLog(w io.Writer) *Log { return &Log{start: time.Now(), out: json.NewEncoder(w)} }

// Now reads the log's clock.
func (l *Log) Now() time.Duration { return time.Since(l.start) }

// Add records an Op that has just returned err.
func (l *Log) Add(op Op, err error) {
	if op.Return = l.Now(); err != nil {
		op.Error = errs.From(err)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.ops = append(l.ops, op)
	if l.err == nil {
		l.err = l.out.Encode(op)
	}
}

// Miss records that something which a promise calls for did not happen.
func (l *Log) Miss(p Promise, format string, args ...any) {
	l.Add(Op{Kind: Missed, Call: l.Now(), Promise: p, Note: fmt.Sprintf(format, args...)}, nil)
}

// Ops returns the record so far, and the first failure to write it.
func (l *Log) Ops() ([]Op, error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.Clip(l.ops), l.err
}

// Load reads what a Log wrote. The record of an interrupted run lacks the changes
// that were under way, so it gains a Missed that says so.
func Load(r io.Reader) (ops []Op, err error) {
	for in := json.NewDecoder(r); ; {
		var op Op
		if err := in.Decode(&op); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			if !slices.ContainsFunc(ops, func(op Op) bool { return op.Kind == Settled }) {
				var last time.Duration
				if len(ops) > 0 {
					last = ops[len(ops)-1].Return
				}
				ops = append(ops, Op{Kind: Missed, Call: last, Return: last, Promise: Finishes, Note: Unsettled + ": the record was cut short"})
			}
			return ops, nil
		} else if err != nil {
			return nil, err
		}
		ops = append(ops, op)
	}
}
