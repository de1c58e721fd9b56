package table

import (
	"cmp"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// format is the version number of the records below, and of the manifest.
const format = 1

// head is what the versions of a name share.
type head struct {
	Owner  string `json:"owner,omitempty"`
	Latest int64  `json:"latest,omitempty"` // 0 when the name is free
	Last   int64  `json:"last"`             // the highest number ever given
	Open   bool   `json:"open,omitempty"`   // Latest is an open ingest
}

// version is a version's catalog record.
type version struct {
	Format int `json:"format"`
	// In an open ingest the counts are those before its first batch.
	api.Signal
	Manifest Piece `json:"manifest,omitzero"` // none in an open ingest that is no append
	// Placement counts the manifests that the version has had.
	Placement int `json:"placement"`
	// Owners are those whose files the version uses. Each has a use key.
	Owners []uint64 `json:"owners,omitempty"`
	// Nodes has a bit for each node with a copy, of the manifest or of a piece in it.
	Nodes   []byte  `json:"nodes,omitempty"`
	Ingest  *ingest `json:"ingest,omitempty"`
	Dropped bool    `json:"dropped,omitempty"`
	// InTrash marks a dropped version that can be brought back until it Expires.
	InTrash bool `json:"in_trash,omitempty"`
}

// mayUse reports whether the version might have a copy on a node.
func (v *version) mayUse(node int) bool {
	return v.Open || node/8 < len(v.Nodes) && v.Nodes[node/8]&(1<<(node%8)) != 0
}

// layout is a version and all its pieces, as the catalog had them at one moment.
// Its pieces are shared, and must not be changed.
type layout struct {
	version
	same    catalog.Cond // the record is as it was read
	listed  []Piece      // the manifest's
	batches []batch      // an open ingest's, in order
}

type batch struct {
	index  int64
	pieces []Piece
	size   int // of its record, as it was read
}

// all returns the manifest's pieces and then those of every batch.
func (l *layout) all() []Piece {
	all := slices.Clip(l.listed)
	for _, b := range l.batches {
		all = append(all, b.pieces...)
	}
	return all
}

// files is all, and last the manifest if there is one.
func (l *layout) files() []Piece {
	if l.Manifest.Size == 0 {
		return l.all()
	}
	return append(slices.Clip(l.all()), l.Manifest)
}

// visible returns what readers see: of an open ingest, the unbroken prefix.
func (l *layout) visible() (api.Signal, []Piece) {
	if !l.Open {
		return l.Signal, l.listed
	}
	sig, pieces := l.Signal, slices.Clip(l.listed)
	for _, b := range l.batches {
		if b.pieces[0].Box.From != sig.Samples {
			break
		}
		sig.Samples, pieces = b.pieces[0].Box.To, append(pieces, b.pieces...)
	}
	tally(&sig, pieces)
	return sig, pieces
}

// tally sets a signal's counts from its pieces.
func tally(sig *api.Signal, pieces []Piece) {
	var sum uint64
	sig.Rows, sig.Bytes = 0, 0
	for _, p := range pieces {
		sig.Rows, sig.Bytes, sum = sig.Rows+int64(p.Box.Streams), sig.Bytes+p.Size, sum+p.Sum
		sig.Stride = max(sig.Stride, p.Box.Stride)
	}
	sig.Checksum = fmt.Sprintf("%016x", sum)
}

func decodeVersion(e catalog.Entry) (*version, error) {
	var v version
	if err := e.Decode(&v); err != nil {
		return nil, err
	}
	return &v, v.checkFormat()
}

// readsBack refuses a record that could be written but not read, such as one that starts
// after the year 9999. It could never be dropped, and would stop every listing and repair.
func (v *version) readsBack() error {
	text, err := json.Marshal(v)
	return cmp.Or(err, json.Unmarshal(text, new(version)))
}

func (v *version) checkFormat() error {
	if v.Format != format {
		return errs.Invalid.Errorf("%s is stored in format %d, and this program reads format %d: upgrade it", v.Ref(), v.Format, format)
	}
	return nil
}
