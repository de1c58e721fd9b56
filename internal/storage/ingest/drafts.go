package ingest

import (
	"context"
	"errors"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// The collector passes over the files of an ingest while it is being written. So a batch or a close
// that is not committed withdraws its own, or retries would fill the disks.
//
// Invariant: a file is withdrawn only if no transaction has listed it, and none can any more.

// mostDrafts bounds those that wait on a node. Any others are left to the collector.
const mostDrafts = 4096

// draft is the files that one request has written for an open ingest.
type draft struct {
	ref         signal.Ref
	rows, pages []replica.Piece
	// notes list the rows, and would have lost+found count those as lost once they had gone.
	notes []replica.Piece
	// offered says that a transaction has named some of them, and committed that one is known to have succeeded.
	offered, committed bool
}

// finish is for the end of a draft's request.
func (in *Ingester) finish(ctx context.Context, ref signal.Ref, d draft) {
	switch d.ref = ref; {
	case d.committed:
	//guard:draft-offered !d.offered => true
	case !d.offered:
		in.withdraw(ctx, slices.Concat(d.rows, d.pages))
	default:
		in.await(&d)
	}
}

func (in *Ingester) await(d *draft) {
	select {
	case in.drafts <- d:
	default:
	}
}

// WithdrawDrafts removes the files of the requests whose commits failed, or had no answer. Call it at each tick, one call at a time.
func (in *Ingester) WithdrawDrafts(ctx context.Context) (failure error) {
	for range len(in.drafts) {
		d := <-in.drafts
		if err := in.withdrawUnlisted(ctx, d); err != nil {
			failure = err
			in.await(d)
		}
	}
	return failure
}

func (in *Ingester) withdrawUnlisted(ctx context.Context, d *draft) error {
	s, writer := in.versions, slices.Concat(d.rows, d.pages)[0].Copies[0].File.Owner
	var v *version.Version
	// Once the ingest has closed or gone, its writer has ended, and the collector sees to its files.
	load := func() (open bool, err error) {
		if v, err = s.Load(ctx, d.ref); errors.Is(err, errs.NotFound) {
			return false, nil
		}
		return err == nil && v.Open && v.Ingest.Writer == writer, err
	}
	if open, err := load(); !open {
		return err
	}
	// Every transaction of the ingest depends on its holding, so after this none that is still on its way can succeed.
	//guard:draft-fence v.Held.Put()
	if err := s.Commit(ctx, []catalog.Cond{v.Held.Same}, v.Held.Put()); err != nil {
		return err
	}
	if open, err := load(); !open {
		return err
	}
	unlisted := slices.Clone(d.pages) // those of a close
	for _, p := range d.rows {
		saved, err := in.piecesAt(ctx, v, p.Box.From)
		if err != nil {
			return err
		}
		//guard:draft-listed sharesFile(p, other)
		if !slices.ContainsFunc(saved, func(other replica.Piece) bool { return sharesFile(p, other) }) {
			unlisted = append(unlisted, p)
		}
	}
	if len(unlisted) == len(d.pages)+len(d.rows) { // so no transaction has listed a note either
		in.withdraw(ctx, d.notes)
	}
	in.withdraw(ctx, unlisted)
	return nil
}

func sharesFile(a, b replica.Piece) bool {
	return slices.ContainsFunc(a.Copies, func(c replica.Copy) bool {
		return slices.ContainsFunc(b.Copies, func(other replica.Copy) bool { return other.File == c.File })
	})
}

// withdraw removes new pieces that nothing lists, or can.
func (in *Ingester) withdraw(ctx context.Context, pieces []replica.Piece) {
	var made []replica.Copy
	for _, p := range pieces {
		made = append(made, p.Copies...)
	}
	in.versions.Files.Withdraw(ctx, made)
}
