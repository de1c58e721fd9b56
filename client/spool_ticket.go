package client

import (
	"context"
	"os"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// A spool that its disk has not taken is in no directory, so later scans can't see it there. Its command holds a ticket instead,
// on the directory of the credentials. A ticket's high bits come from the signal's name, and its low bits count time.
const (
	ticketTimeBits = 38
	ticketTick     = 10 * time.Millisecond
)

// ticket is a scan's number. Its file is nil if the directory can't be opened.
type ticket struct {
	dir           *os.File
	first, number int64
}

// takeTicket is called when the pipe's first byte has come. It holds the ticket only if the spool is not on disk.
func (in *pipeIngest) takeTicket() ticket {
	dir, err := os.Open(in.Credentials)
	if err != nil {
		return ticket{}
	}
	first := int64(xxh3.HashString(in.own.Name)>>(ticketTimeBits+2)) << ticketTimeBits //nolint:gosec // It has been shifted into range.
	t := ticket{dir, first, first + time.Now().UnixNano()/int64(ticketTick)%(1<<ticketTimeBits)}
	if !in.own.Status().OnDisk {
		_ = disk.HoldTicket(dir, t.number) // without it, later scans still wait for an open version
	}
	return t
}

func (t ticket) close() { t.dir.Close() } // which a nil file allows

// awaitTicket has an append wait for the earlier scans that hold tickets. A replay does not, since its place is earlier than its ticket.
func (in *pipeIngest) awaitTicket(ctx context.Context, t ticket) {
	if t.dir == nil || !in.own.Options.Append || slices.ContainsFunc(in.own.twins, in.own.isRival) {
		return
	}
	for disk.TicketHeld(t.dir, t.first, t.number) && sleep.For(ctx, spoolRetry/2) {
		in.noteOnce("waiting for the command of an earlier scan that is only in its memory, whose samples come first")
	}
}
