package version

import (
	"cmp"
	"encoding/json"
	"fmt"
	"iter"
	"slices"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// Format is the version number of the records and of the manifests.
const Format = 2

// Record is a version's catalog record. Its size does not depend on the version's.
type Record struct {
	Format int `json:"format"`
	// In an open ingest the counts are those before its first batch.
	api.Signal
	// ID is that of the version's signal, and Sources are those of all that it was made from.
	ID      string   `json:"lineage,omitempty"`
	Sources []string `json:"sources,omitempty"`
	// Original is the ID that the samples of a copy from the trash or lost+found had first. It binds nothing.
	Original string `json:"original,omitempty"`
	// CopyOf is the version in the trash or lost+found that this one was made as a copy of. A dump does not keep it.
	CopyOf  signal.Ref `json:"copy_of,omitzero"`
	Holding HoldingID  `json:"holding,omitzero"`
	// LoadedFrom is the version whose dump this one was loaded from. Releases up to 0.4.0.dev0 did not record it.
	LoadedFrom Dumped `json:"loaded_from,omitzero"`
	// Spare is the holding that a sealed version had before, until that is freed.
	Spare HoldingID `json:"spare,omitzero"`
	// Derived says how a recording's description was worked out.
	Derived api.Derivation `json:"derived,omitzero"`
	// SpareIsLeft says that the rows have since been redistributed. Jobs then go by their new places, and not by the spare's.
	SpareIsLeft bool `json:"spare_is_left,omitempty"`
	// Forks are where a recording's version, or those that it continues, parted from others of its signal.
	Forks []Fork `json:"forks,omitempty"`
	// Root is the top page. An open ingest has none: its holding has its pages.
	Root    manifest.Child `json:"root,omitzero"`
	Ingest  *Ingest        `json:"ingest,omitempty"`
	Dropped bool           `json:"dropped,omitempty"`
	// InTrash marks a dropped version that can be brought back until it Expires.
	InTrash bool   `json:"in_trash,omitempty"`
	Charge  Charge `json:"charge,omitzero"`
	// Common is set if the record's polyco and header are kept once for all of a job's results.
	Common *CommonRef `json:"common,omitempty"`
	// Paged is set only in a top page, to when that was written. An earlier release's lacks it.
	Paged time.Time `json:"paged,omitzero"`
	// Since and PlacedSince are set only for saving, by OnlyMoved and OnlyRebased.
	Since       int64 `json:"since,omitempty"`
	PlacedSince int64 `json:"placed_since,omitempty"`

	// changed is the last revision that did more to the version than move its rows.
	changed int64
	// placed is the last that did more than rebase it.
	placed int64
	// withheld is set by Withhold.
	withheld bool
}

// OnlyMoved marks a record that is saved again for no other reason, so that UnchangedSince still holds.
func (r *Record) OnlyMoved() { r.Since = r.changed }

// OnlyRebased marks a record that is saved again only to share the files of the version that it continues.
func (r *Record) OnlyRebased() { r.PlacedSince = r.placed }

// PlacedAfter reports whether anything but a rebase has rewritten the record since a revision.
func (r *Record) PlacedAfter(seen int64) bool { return r.placed > seen }

// UnchangedSince refuses a version that has been made, closed, dropped, brought back or handed over since the revision
// at which a caller looked, unless that is 0. So no request takes what its caller never saw, or undoes a later one.
func (r *Record) UnchangedSince(seen int64) error {
	if seen != 0 && r.changed > seen {
		return ErrChanged(r.Ref())
	}
	return nil
}

// ErrChanged returns the error of such a request.
func ErrChanged(ref signal.Ref) error {
	return errs.Conflict.Errorf("%s has changed since this request was made, so nothing is done: look at it, and make the request again", ref)
}

// Ingest is the part of a record that only ingested versions have.
type Ingest struct {
	Source string `json:"source"`
	// Release is the one that began it, from 0.4.0.dev1 on. Another may give the same source another fingerprint.
	Release string `json:"release,omitempty"`
	// Asked is the distribution at the start. The rows may have moved since.
	Asked api.Distribution `json:"asked"`
	// Scan counts the ingests before this one, which left Base samples in Blocks pieces.
	Scan   int   `json:"scan,omitempty"`
	Base   int64 `json:"base,omitempty"`
	Blocks int   `json:"blocks,omitempty"`
	// Total is the samples promised, or 0 if unknown.
	Total        int64 `json:"total,omitempty"`
	BatchSamples int64 `json:"batch_samples"`
	// Missing counts the samples that never came, and that closing the ingest made gaps.
	Missing int64 `json:"missing,omitempty"`
	// Checksum, if set, is that of a lost version which this one must equal.
	Checksum string `json:"checksum,omitempty"`
	// Writer owns the files of the batches.
	Writer uint64 `json:"writer,omitempty"`
	// Indexed says that Source is in the index of sources (sources.go).
	Indexed bool `json:"indexed,omitempty"`
	// Noted says that those files describe the ingest while it is open (notes.go). An earlier release's don't.
	Noted bool `json:"noted,omitempty"`
	// Grafted says that its holding was given a parent while it was open, for first rows that it had lost.
	Grafted bool `json:"grafted,omitempty"`
}

// Batches returns how many batches were promised.
func (in *Ingest) Batches() int64 { return (in.Total + in.BatchSamples - 1) / max(1, in.BatchSamples) }

// Put saves the record.
func (r *Record) Put() catalog.Op {
	return catalog.PutJSON(RefKey(RecordPrefix, r.Ref()), r.abridged())
}

// MarkDegraded has the janitor look for the copies that a version lacks, until it has them all.
func MarkDegraded(ref signal.Ref) catalog.Op { return catalog.Put(RefKey(DegradedPrefix, ref), nil) }

// Count sets a signal's counts from the totals of its pieces.
func Count(sig *api.Signal, t manifest.Totals) {
	sig.Rows, sig.Bytes, sig.Stride, sig.Checksum = t.Rows, t.Bytes, t.Stride, fmt.Sprintf("%016x", t.Sum)
}

// Finish writes the top page of a version whose pieces b has been given, and sets the record's counts and root.
// The page repeats the record, so that a version which the catalog has lost can be brought back.
func (r *Record) Finish(b *manifest.Builder, now time.Time) error {
	r.Format, r.Root, r.Common = Format, manifest.Child{}, nil
	r.Seal, r.Spare, r.SpareIsLeft = nil, HoldingID{}, false // those of any manifest that it had before
	Count(&r.Signal, b.Totals())
	listed := r.Rows
	if r.IsJoin() {
		r.CountMembers()
	}
	// A record that could be written but not read, such as one that starts after
	// the year 9999, could never be dropped, and would stop every listing.
	r.Paged = time.Time{}
	free := *r
	free.Paged = now
	free.Charge = Charge{} // a copy that is brought back was never charged for
	free.Rows = listed     // so that lost+found looks for no others
	note, err := json.Marshal(&free)
	if err := cmp.Or(err, json.Unmarshal(note, new(Record))); err != nil {
		return errs.Invalid.Errorf("describing %s: %w", r.Ref(), err)
	}
	r.Root, err = b.Finish(note)
	return err
}

// RecordIn returns the record that a top page repeats. It has no Root.
func RecordIn(top *manifest.Page) (*Record, error) {
	return decode(catalog.Entry{Value: top.Note, Rev: 1})
}

func decode(e catalog.Entry) (*Record, error) {
	var r Record
	if err := e.Decode(&r); err != nil {
		return nil, err
	}
	if r.Format < 1 || r.Format > Format {
		return nil, errs.Invalid.Errorf("%s is stored in format %d, and this program reads format %d: upgrade it", r.Ref(), r.Format, Format)
	}
	r.changed, r.Since = cmp.Or(r.Since, e.Rev), 0
	r.placed, r.PlacedSince = cmp.Or(r.PlacedSince, e.Rev), 0
	return &r, nil
}

// Version is a version as the catalog had it at one moment.
type Version struct {
	Record
	// Same holds while the record is as it was read.
	Same catalog.Cond
	// Groups is no older than the record.
	Groups *placement.Groups
	// Held and Tail are set for an open ingest. Tail is its batches that are in no leaf, in order.
	Held *Holding
	Tail []Batch
	// Notes are the files of its notes, if LoadKept read it.
	Notes []replica.Piece

	justOpened bool // by CommitOpening, so it has no batches and no notes
}

// FilesKey differs between two readings of a version if it has been given other files. An open append keeps its holding then, but not its parent.
func (v *Version) FilesKey() [2]HoldingID {
	return [2]HoldingID{v.Holding, cmp.Or(v.Held, &Holding{}).Parent}
}

// Batch is one batch of an open ingest.
type Batch struct {
	Index  int64
	Pieces []replica.Piece
}

// All returns a page that lists every piece of the version.
func (v *Version) All() *manifest.Page { return v.with(v.Tail) }

// Files yields every file that the version needs: its pages, its pieces and its Notes.
func (v *Version) Files(open manifest.Opener) iter.Seq2[replica.Piece, error] {
	all := v.All()
	all.Pieces = append(all.Pieces, v.Notes...)
	return all.Files(open, func(*manifest.Child) bool { return true })
}

// Unbroken returns the batches of the tail that no missing one comes before, and the sample at which they end.
func (v *Version) Unbroken() (batches []Batch, end int64) {
	end = max(v.Samples, v.with(nil).Totals().To)
	for i, b := range v.Tail {
		if b.Pieces[0].Box.From != end {
			return v.Tail[:i], end
		}
		end = b.Pieces[0].Box.To
	}
	return v.Tail, end
}

// Visible returns what readers see: of an open ingest, the unbroken prefix.
func (v *Version) Visible() (api.Signal, *manifest.Page) {
	if !v.Open {
		return v.Signal, v.All()
	}
	sig := v.Signal
	batches, end := v.Unbroken()
	page := v.with(batches)
	sig.Samples = end
	Count(&sig, page.Totals())
	return sig, page
}

func (v *Version) with(batches []Batch) *manifest.Page {
	if v.Held == nil {
		return &manifest.Page{Children: []manifest.Child{v.Root}}
	}
	return pageOf(v.Held.Tree, batches)
}

func pageOf(tree []manifest.Child, batches []Batch, notes ...replica.Piece) *manifest.Page {
	page := &manifest.Page{Children: tree, Pieces: slices.Clone(notes)}
	for _, b := range batches {
		page.Pieces = append(page.Pieces, b.Pieces...)
	}
	return page
}
