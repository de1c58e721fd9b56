// Package holding counts the references to stored files. It does no I/O.
//
// A holding is the catalog's record that keeps a set of files from the garbage collector. There are five kinds of reference to one:
//
//   - a version's record refers to the holding that lists its rows;
//   - a sealed version's record may refer to its spare, the holding that it had before the seal;
//   - a key of its own refers to a holding that has no version: a load's, a job's checkpoints, or part of lost+found;
//   - a holding refers to its Parent, whose files it shares;
//   - a holding refers to its Former, which may yet supply rows that it lists as lost.
//
// Every change to a reference is an Edit, and Apply turns that into part of a catalog transaction. Nothing else writes Refs.
//
// Invariants:
//  1. Refs is the number of references. A holding with none is in the queue under FreePrefix, and never gains another.
//  2. A holding is deleted only when it has no references.
//  3. The parent of a holding with stripes has stripes of the same code.
//  4. The parent of a Proven holding is Proven.
//  5. A holding that has been cut from its parent gains no child.
package holding

import (
	"fmt"
	"iter"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
)

// The catalog's keys. Each ends in OWNER/INDEX.
const (
	Prefix     = "table/holding/" // a Holding
	FreePrefix = "table/free/"    // the ID of a holding that has no references, and is to be deleted
)

// ID names a holding. A job has one for each of its results, and other owners have one. The zero ID means none.
type ID struct {
	Owner uint64 `json:"owner"`
	Index int    `json:"index,omitempty"`
}

// ProgressIndex is the Index of the holding that keeps a job's checkpoints.
const ProgressIndex = -1

// Key returns the holding's key under a prefix.
func (id ID) Key(prefix string) string {
	return fmt.Sprintf("%s%016x/%06d", prefix, id.Owner, id.Index)
}

// Proof is what is known of a holding's stripes.
type Proof string

const (
	// Unproven stripes have only been written.
	Unproven Proof = ""
	// ReadBack ones have been read from their devices, but an earlier release did not check their list, or their chain has lost rows.
	ReadBack Proof = "read-back"
	// Proven ones are listed whole, and each file has been read from its device.
	Proven Proof = "proven"
	// Partial ones are listed without some of their pieces, or have lost some. No repair can make them whole, so they must be sealed afresh.
	Partial Proof = "partial"
)

// Holding keeps those files of its owner that its tree lists. It outlives its version while an append shares them.
type Holding struct {
	ID  ID         `json:"id"`
	Ref signal.Ref `json:"ref,omitzero"`
	// Tree is the top page of the manifest, or in an open ingest the pages so far.
	Tree []manifest.Child `json:"tree,omitempty"`
	// Refs counts the references to this holding. Only Apply writes it.
	Refs int `json:"refs"`
	// Parent is the holding of the version that an append continues, or of what a job's results have in common.
	Parent ID `json:"parent,omitzero"`
	// Former is the holding that this one replaced, if this one lists rows as lost. An old disk may bring those back: see rewrite/losses.go.
	Former ID `json:"former,omitzero"`
	// CutAt is set in a spare that has given up its parent. Its tree still lists the samples before that one, but their files have gone.
	CutAt int64 `json:"cut_at,omitempty"`
	// OnSegments is the version's, for the repair of its groups.
	OnSegments []int `json:"on_segments,omitempty"`
	// Code is the erasure code of its stripes, if all the rows that it lists are in stripes.
	Code placement.Code `json:"code,omitzero"`
	// Proof says how far those stripes have been checked.
	Proof Proof `json:"proof,omitempty"`
	// Appended is set once an append has continued it.
	Appended bool `json:"appended,omitempty"`

	// Open marks the holding of an ingest, a load or a job that may yet add to it. It also keeps the files of the tail, and the notes.
	Open bool `json:"open,omitempty"`
	// Folded counts the batches that have gone from the tail into the tree.
	Folded int64 `json:"folded,omitempty"`
	// Term counts the times that the writer has been registered again after a release.
	Term int `json:"term,omitempty"`
	// Trimmed says that it no longer lists some files that it did while it was open.
	Trimmed bool `json:"trimmed,omitempty"`
	// Dissolved marks a holding of lost+found that lists nothing any more. Whatever is left of its files is set aside, to be adopted again.
	Dissolved bool `json:"dissolved,omitempty"`
	// OldNames is the key that keeps the files' names of format 1, if it was converted from that.
	OldNames string `json:"old_names,omitempty"`

	// Same holds while the holding is as it was read.
	Same catalog.Cond `json:"-"`
}

// Decode reads a holding from its entry in the catalog.
func Decode(e catalog.Entry) (*Holding, error) {
	h := &Holding{Same: e.Same()}
	return h, e.Decode(h)
}

// Put saves a holding that was read from the catalog, and whose references are unchanged. Commit it on h.Same.
// A new holding has no key until Apply has stored it, so the catalog would refuse this change.
func (h *Holding) Put() catalog.Op { return catalog.PutJSON(h.Same.Key, h) }

// Totals adds up the pieces in its tree, with those of its parents.
func (h *Holding) Totals() manifest.Totals { return (&manifest.Page{Children: h.Tree}).Totals() }

// During yields the pieces that it or its parents keep, whose span of time meets [from, to).
func (h *Holding) During(open manifest.Opener, from, to int64) iter.Seq2[replica.Piece, error] {
	return (&manifest.Page{Children: h.Tree}).Search(open, func(t manifest.Totals) bool { return max(t.From, h.CutAt) < to && t.To > max(from, h.CutAt) })
}

// Keeper returns the holding that labels a file which this one lists.
func (h *Holding) Keeper(file replica.Piece) ID {
	if h.ID.Index == ProgressIndex {
		return ID{h.ID.Owner, ProgressIndex + file.Scan}
	}
	return h.ID
}
