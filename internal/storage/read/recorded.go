package read

import (
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// ReadRecorded fills dst with the rows of an unstrided box of a recording, in the recorded coding. Each row starts on a byte.
// The bits in a gap mean nothing.
func (snap *Snapshot) ReadRecorded(ctx context.Context, box signal.Box, dst []byte) error {
	if err := snap.CheckBox(box); err != nil {
		return err
	}
	clear(dst)
	return snap.fillRecorded(ctx, box, dst)
}

// fillRecorded is ReadRecorded for a box of all the streams that may reach beyond the version's ends. It leaves dst as it is there.
func (snap *Snapshot) fillRecorded(ctx context.Context, box signal.Box, dst []byte) error {
	if !snap.IsJoin() {
		return snap.readOwn(ctx, snap.store.Files.ReadRecorded, box, dst)
	} else if snap.lacking != nil {
		return snap.lacking
	}
	channelBytes := int64(snap.NPol) * snap.Coding.Bytes(box.Len())
	return together(len(snap.members), func(i int) error {
		m := snap.members[i]
		if m.Flipped {
			return errs.Invalid.Errorf("%s reads %s from the other sideband, so it has no original bits: extract from its members, and join those extracts", snap.Ref(), m.Ref)
		}
		return m.stored.fillRecorded(ctx, m.stored.Range(box.From-m.First, box.To-m.First), dst[int64(m.Channel)*channelBytes:])
	})
}
