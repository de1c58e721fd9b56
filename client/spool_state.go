package client

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file has a spool's states, and decides every change of its record. It does no I/O and reads no clock.
//
// Invariants, which after asserts. It parks a spool that would break one, since a panic would break the recorder's pipe.
//  1. Only a spool that is bound to a version becomes sent.
//  2. A Mark never goes back within one recording, since the bytes before it may be gone.
//  3. A spool is deleted only when it is stored, and has no rest and no thread that is yet to be.

type spoolState int

const (
	queued spoolState = iota // waits its turn, and opens a version
	bound                    // sends batches to that version, and never its terms again
	sent                     // closes the version
	parked                   // was refused for a reason that won't pass by itself
)

func (r spoolRecord) state() spoolState {
	switch {
	case r.Refused != "":
		return parked
	case r.Samples > 0:
		return sent
	case r.Ref.Version != 0:
		return bound
	}
	return queued
}

// An event is something that has happened to a spool.
type event struct {
	kind eventKind
	// cause is the failure, for any kind that is one.
	cause error
	// source is a fresh one, for any kind after which the spool may begin again.
	source string

	ref     Ref              // of opened and found
	signal  string           // likewise
	access  Access           // of restricted
	first   *IngestOptions   // of behindFirst
	mark    format.Mark      // of opened and confirmed
	barren  intake.Stretches // of passed
	threads []int            // likewise
	samples int64            // of allSent and closedShort
	at      int64            // of broke
	// nothingFollows, of broke, says that all the later bytes are lost.
	nothingFollows bool
	trimmed        bool // of differs: the spool lacks some of its start

	// recording says that the command has a pipe which has yet to end, or bytes that are only in memory. growing says that it is taking more.
	recording, growing bool
	// waited is how long the same failure has lasted.
	waited time.Duration
}

type eventKind int

const (
	// These come during a pass, or before one.
	takenUp     eventKind = iota // a command tries a parked spool again
	found                        // the signal that an append is for has been seen
	behindFirst                  // the scan that is to begin the signal is ahead in the queue
	restricted                   // the spool has all of another, which was to be more private
	opened                       // the cluster has opened a version
	confirmed                    // the version has every batch up to a mark
	passed                       // the reader has passed barren bytes, or threads that are not chosen
	allSent                      // the version has acknowledged the last batch

	// One of these ends each pass.
	stored      // the version is closed, with all of the recording
	closedShort // somebody else has closed the version, between two batches
	broke       // the pipe goes on with something else than its recording
	differs     // the spool is no replay of the one whose Source it took
	unproven    // it can't be compared with that one
	unsure      // the version is not as the spool last knew it
	away        // the cluster does not answer
	noRoom      // the cluster is full
	nameBusy    // another ingest of the name is open
	holed       // the version lacks batches that the spool has deleted, as after a restore with loss
	tooShort    // an append's gap is allowed only if more samples follow
	interrupted
	refused
)

// An action is what the command does next with a spool.
type action int

const (
	goOn      action = iota // at once
	waitFor                 // go on after a pause
	requeue                 // go on when its turn comes
	postpone                // keep the spool for a later command, and send none that comes after it
	giveUp                  // keep the spool for a person
	keepRest                // it is stored, but has more that a person must store
	deleteAll               // it is all stored
)

// How long a command that has nothing more to take from a pipe waits for another ingest that has stopped, and for lost+found to give batches back.
const (
	busyPatience = time.Minute
	holePatience = 10 * time.Minute
)

const brokenInvariant = "ChirpDB has a bug:"

// after returns the record that follows an event, and what to do next.
func (r spoolRecord) after(e event) (spoolRecord, action) {
	next, act := r.decide(e)
	var broken string
	switch {
	case next.Samples > r.Samples && next.Ref.Version == 0:
		broken = "it would be sent without a version"
	case next.Origin == r.Origin && next.Mark.Sample < r.Mark.Sample && e.kind != differs && act != keepRest:
		broken = "its mark would go back"
	case act == deleteAll && (e.kind != stored || next.Broken != "" || len(next.threadsLeft()) > 0):
		broken = "it would be deleted, and is not all stored"
	default:
		return next, act
	}
	r.Refused = fmt.Sprintf("%s after event %d, %s", brokenInvariant, e.kind, broken)
	return r, giveUp
}

func (r spoolRecord) decide(e event) (spoolRecord, action) {
	switch e.kind {
	case takenUp:
		r.Refused = ""
	case found:
		if r.Signal == "" || r.Signal == e.signal {
			r.Signal, r.Near = e.signal, e.ref
		}
	case restricted:
		r.Options.Access = stricter(r.Options.Access, e.access)
	case opened:
		r.Ref, r.Near, r.Signal = e.ref, e.ref, e.signal
		if r.Mark.Sample == 0 {
			r.Mark = e.mark
		}
	case behindFirst:
		r.BehindFirst = cmp.Or(r.BehindFirst, e.first)
	case confirmed:
		if e.mark.Sample > r.Mark.Sample {
			r.Mark, r.Barren = e.mark, r.Barren.Without(intake.Stretches{{To: e.mark.From}})
		}
	case passed:
		r.Barren = slices.Clone(r.Barren)
		r.Barren.Add(e.barren...)
		r.OtherThreads = union(r.OtherThreads, e.threads)
	case allSent:
		r.Samples = e.samples
	case stored:
		return r.afterStored(e)
	case closedShort:
		if r.Signal != "" { // which is checked in their place
			r = r.withoutTerms()
		}
		r.Skip, r.Source, r.Ref, r.Samples, r.Options.Append = r.Skip+e.samples, e.source, Ref{}, 0, true
	case broke:
		r.Stop, r.Broken = r.Origin+e.at, e.cause.Error()
		if e.nothingFollows {
			r.Broken = ""
		}
	case differs, unproven:
		r.Source, r.Ref, r.Samples = e.source, Ref{}, 0
		if e.trimmed || e.kind == unproven {
			r.Refused, r.Manual = e.cause.Error(), true
			return r, giveUp
		}
		if r.Asked != nil {
			r.Options, r.Skip, r.Signal, r.Near, r.Asked = *r.Asked, 0, "", Ref{}, nil
		}
		r.Mark = format.Mark{}
		return r, requeue
	case unsure:
		r.Samples = 0
	case refused:
		r.Refused = e.cause.Error()
		return r, giveUp
	default:
		return r.afterDelay(e)
	}
	return r, goOn
}

// afterDelay decides how long a failure that may pass is waited for. A command stays for as long as leaving would lose bytes.
func (r spoolRecord) afterDelay(e event) (spoolRecord, action) {
	switch {
	case e.kind == interrupted:
		return r, postpone
	case e.kind == tooShort && !e.growing:
		r.Refused = e.cause.Error()
		return r, giveUp
	case e.recording, e.kind == away, e.kind == tooShort, e.kind == nameBusy && e.waited < busyPatience, e.kind == holed && e.waited < holePatience:
		return r, waitFor
	}
	return r, postpone
}

// afterStored parks what the version does not have, as a recording of its own.
func (r spoolRecord) afterStored(e event) (spoolRecord, action) {
	switch left := r.threadsLeft(); {
	case len(left) > 0:
		r.Refused = fmt.Sprintf("it also has the VDIF threads %v", left)
		r.StoredThreads = union(r.StoredThreads, r.Overrides.Threads)
	case r.Broken != "":
		r.Refused = fmt.Sprintf("from byte %d on it is not the same recording: %s", r.Stop, r.Broken)
		r.Origin, r.Barren, r.StoredThreads, r.Overrides.Start = r.Stop, nil, nil, ""
	default:
		return r, deleteAll
	}
	r.Source, r.Ref, r.Mark, r.Samples, r.Skip, r.Manual = e.source, Ref{}, format.Mark{}, 0, 0, true
	r.Stop, r.Broken, r.OtherThreads = 0, "", nil
	return r, keepRest
}

// threadsLeft returns the threads for which the spool must stay, once the chosen ones are stored.
func (r spoolRecord) threadsLeft() []int {
	if !r.AllThreads {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(r.OtherThreads), func(thread int) bool { return slices.Contains(r.StoredThreads, thread) })
}

// stricter returns an access that lets in nobody whom either of two keeps out, though one that is not stated yields to the other.
func stricter(a, b Access) Access {
	switch {
	case b.Project == "" || b.Project == api.NoProject && a.Project != "":
		return a
	case a.Project == "" || a.Project == api.NoProject:
		return b
	case a.Project != b.Project:
		return Access{Project: api.OwnerOnly}
	case b.Outlasts(a):
		return b
	}
	return a
}

// replaying returns a new spool's record once it takes an original's Source. It has that one's access too, unless it names a project.
// If somebody closed the original's first version, it goes on where that one does.
func (r spoolRecord) replaying(original spoolRecord) spoolRecord {
	r.Source = original.Source
	if original.Skip > 0 && r.Asked == nil {
		r.Asked = new(r.Options)
		r.Options, r.UnknownOrigin, r.Skip, r.Signal, r.Near = original.Options, original.UnknownOrigin, original.Skip, original.Signal, original.Near
		if r.Asked.Project != "" { // so that the rest is refused if the signal has other readers
			r.Options.Access, r.Options.NeverPublic = r.Asked.Access, r.Asked.NeverPublic
		}
	}
	if original.state() == queued && r.Options.Project == "" && original.Options.Project != "" {
		r.Options.Access = original.Options.Access
	}
	return r
}

func union(a, b []int) []int {
	return slices.Compact(slices.Sorted(slices.Values(slices.Concat(a, b))))
}
