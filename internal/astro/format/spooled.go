package format

import (
	"errors"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// This file reads a pipe whose bytes are in a spool. A file that is refused can be mended and read again, but a recorder's pipe can't. So once its
// header has been accepted, its reader makes a gap of whatever is damaged, lost or misdated, and goes on. It also accounts for every byte that it passes:
// one that is neither in a batch nor framing is left out, and the spool keeps it.

// Spool is the bytes of a pipe.
type Spool struct {
	Read Stream
	// CutOff says that the pipe was not read to its end, so it may be shorter than its header says.
	CutOff bool
}

// Break is the error for a pipe that goes on with something else than its recording, such as another observation.
// What comes before that can be read as a pipe that ends there.
type Break struct {
	At    int64
	Cause error
}

func (b *Break) Error() string { return b.Cause.Error() }

// Unwrap returns the cause.
func (b *Break) Unwrap() error { return b.Cause }

// Account is what a reader has passed, besides the samples of its batches and their own framing.
type Account struct {
	// LeftOut has the bytes that may hold samples, and that no batch will have.
	LeftOut intake.Stretches
	// Barren has bytes without any sample, which a reader that is resumed may be given as lost.
	Barren intake.Stretches
	// OtherThreads are those of VDIF that have frames, and that the overrides don't choose.
	OtherThreads []int
}

// OpenSpool reads a pipe's headers, and then goes to a Mark that it had with the same overrides.
func OpenSpool(name string, spool Spool, overrides Overrides, m Mark) (*Recording, error) {
	in := &input{name: name, pipe: true, stream: spool.Read, spooled: true, cutOff: spool.CutOff}
	r := &Recording{overrides: overrides, Pipe: true, inputs: []*input{in}}
	if m.Sample > 0 { // the bytes after the head may be gone, and must not be searched
		in.stream = func(p []byte, at int64) (int, error) {
			if at >= m.Head {
				return 0, io.EOF
			}
			return spool.Read(p, at)
		}
	}
	err := r.readHeaders()
	in.stream = spool.Read
	if v, is := r.samples.(*vdifReader); is && err == nil && m.VDIF.Origin != 0 {
		v.beginAt(m.VDIF.Origin)
	}
	r.head = roundUp(in.size, pageBytes) + pageBytes // how far a reader looks depends a little on how the bytes arrive
	if err == nil && m.Sample > 0 {
		r.head, r.next = m.Head, m.Sample
		in.passed.LeftOut, in.passed.Barren = nil, nil // they were accounted for before the mark was made
		err = in.skip(m.From, m.Size)
		if err == nil {
			err = r.samples.resume(m)
		}
	}
	if err != nil {
		r.Close()
		return nil, err
	}
	return r, nil
}

// Head returns how many of a spool's first bytes are needed to open it again.
func (r *Recording) Head() int64 { return r.head }

// TakeAccount returns what has been passed since the last call. Only the goroutine that reads may call it, but it may from within its Stream.
func (r *Recording) TakeAccount() Account {
	in := r.inputs[0]
	passed := in.passed
	in.passed = Account{}
	return passed
}

// leaveOut says that some bytes may hold samples, and that no batch will have them.
func (in *input) leaveOut(from, to int64) {
	if in.spooled {
		in.passed.LeftOut.Add(intake.Stretches{{From: from, To: to}}.Without(in.lost)...)
	}
}

// hasLost reports whether any of some bytes that have been reached are lost, and read as zeros.
func (in *input) hasLost(from, to int64) bool {
	return in.lost.Touches(intake.Stretch{From: from, To: to})
}

// lostWithin returns those bytes.
func (in *input) lostWithin(from, to int64) intake.Stretches {
	return in.lost.Within(intake.Stretch{From: from, To: to})
}

// streamError is a failure to read a pipe, which says nothing of its format.
type streamError struct{ error }

func (e streamError) Unwrap() error { return e.error }

func isStreamError(err error) bool {
	_, is := errors.AsType[streamError](err)
	return is
}

// mends reports whether an error is a fault of format that the reader should go on from.
func (in *input) mends(err error) bool {
	return err != nil && in.spooled && !isStreamError(err)
}

// breakAt returns the error for a fault from which a spool's reader can't go on. For any other input it returns the fault.
func (in *input) breakAt(at int64, fault error) error {
	if !in.mends(fault) || at == 0 {
		return fault
	}
	return &Break{at, fault}
}

func (in *input) lostHeader(at int64) error {
	return in.errorf("the spool has lost some of the header at byte %d, so the samples after it can't be read", at)
}
