package table

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/errs"
	"github.com/kestrel-ridge/chirpdb/internal/segment"
	"github.com/kestrel-ridge/chirpdb/internal/signal"
)

// format is the version number of the records and the manifest below.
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
}

// mayUse reports whether the version might have a copy on a node.
func (v *version) mayUse(node int) bool {
	return v.Open || node/8 < len(v.Nodes) && v.Nodes[node/8]&(1<<(node%8)) != 0
}

// manifest lists a version's pieces in order of time and then stream. It
// repeats the record, so that a restored catalog can be brought up to date.
type manifest struct {
	Version version `json:"version"`
	Pieces  []Piece `json:"pieces"`

	sum uint64 // of the file that it was read from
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

func (s *Store) head(ctx context.Context, name string) (h head, same catalog.Cond, err error) {
	e, err := s.catalog.Get(ctx, headPrefix+name)
	if err == nil {
		err = e.Decode(&h)
	}
	return h, e.Same(), err
}

func notFound(ref signal.Ref) error {
	return errs.NotFound.Errorf("there is no signal %s: `chirpdb list` shows those that exist", ref)
}

// record reads a numbered version, dropped or not, with its batches but
// without its manifest.
func (s *Store) record(ctx context.Context, ref signal.Ref) (*layout, error) {
	key := refKey(versionPrefix, ref)
	entries, rev, err := s.catalog.List(ctx, key, catalog.ListOptions{})
	if err != nil {
		return nil, err
	}
	if len(entries) == 0 || entries[0].Key != key {
		return nil, notFound(ref)
	}
	v, err := decodeVersion(entries[0])
	if err != nil {
		return nil, err
	}
	l := &layout{version: *v, same: entries[0].Same()}
	if !v.Open {
		return l, nil
	}
	for e, err := range s.catalog.All(ctx, batchesOf(ref), catalog.ListOptions{Rev: rev}) {
		b := batch{index: int64(numberIn(e.Key))}
		if err := cmp.Or(err, e.Decode(&b.pieces)); err != nil {
			return nil, err
		}
		l.batches = append(l.batches, b)
	}
	return l, nil
}

// load reads a numbered version whole, dropped or not.
func (s *Store) load(ctx context.Context, class segment.Class, ref signal.Ref) (*layout, error) {
	var failed catalog.Cond
	var failure error
	for {
		l, err := s.record(ctx, ref)
		if err != nil || l.Manifest.Size == 0 {
			return l, err
		}
		if l.same == failed { // so the manifest was not merely replaced under us
			return nil, fmt.Errorf("the list of the rows of %s is unavailable: %w", ref, failure)
		}
		m, err := s.readManifest(ctx, class, l.Manifest)
		if err == nil {
			l.listed = m.Pieces
			return l, nil
		}
		failed, failure = l.same, err
	}
}

// resolve loads the version that a user means by NAME or NAME@VERSION.
func (s *Store) resolve(ctx context.Context, text string) (*layout, error) {
	asked, err := signal.ParseRef(text)
	if err != nil {
		return nil, err
	}
	return s.find(ctx, asked, func(ref signal.Ref) (*layout, error) { return s.load(ctx, segment.Interactive, ref) })
}

// find reads a version that has not been dropped: the latest, if it has no number.
func (s *Store) find(ctx context.Context, asked signal.Ref, read func(signal.Ref) (*layout, error)) (l *layout, err error) {
	err = untilSettled(ctx, func() error {
		ref := asked
		if ref.Version == 0 {
			h, _, err := s.head(ctx, ref.Name)
			if ref.Version = h.Latest; err != nil || h.Latest == 0 {
				return cmp.Or(err, notFound(asked))
			}
		}
		l, err = read(ref)
		switch {
		case !errors.Is(err, errs.NotFound) && (err != nil || !l.Dropped):
			return err
		case asked.Version == 0:
			return errRaced
		}
		return notFound(asked)
	})
	return l, err
}

func (s *Store) readManifest(ctx context.Context, class segment.Class, file Piece) (*manifest, error) {
	if m, ok := s.manifests.Get(file.Copies[0].File); ok {
		return m, nil
	}
	text := make([]byte, file.Size)
	if err := s.fetchRows(ctx, class, file, file, text); err != nil {
		return nil, err
	}
	m := &manifest{sum: file.sumOf(text)}
	if err := json.Unmarshal(text, m); err != nil {
		return nil, errs.Corrupt.Errorf("manifest %s is unreadable: %w", file.Copies[0].File, err)
	}
	if err := m.Version.checkFormat(); err != nil {
		return nil, err
	}
	if class != segment.Background { // a sweep of every version must not flush the cache
		s.manifests.Add(file.Copies[0].File, m)
	}
	return m, nil
}

// writeManifest stores a new manifest of pieces, and points v to it.
func (s *Store) writeManifest(ctx context.Context, owner uint64, v *version, pieces []Piece) error {
	pieces = slices.SortedStableFunc(slices.Values(pieces), func(a, b Piece) int {
		return cmp.Or(cmp.Compare(a.Box.From, b.Box.From), cmp.Compare(a.Box.Offset, b.Box.Offset), cmp.Compare(a.Box.Stream, b.Box.Stream))
	})
	v.Format, v.Manifest, v.Owners, v.Nodes = format, Piece{}, nil, nil
	v.Placement++
	tally(&v.Signal, pieces)
	text, err := json.Marshal(manifest{Version: *v, Pieces: pieces})
	if err := cmp.Or(err, v.readsBack()); err != nil {
		return errs.Invalid.Errorf("describing %s: %w", v.Ref(), err)
	}
	name := newName(owner)
	name.Serial |= manifestBit
	v.Manifest, err = s.write(ctx, segment.Interactive, name, blob(int64(len(text))), text, target{})
	return err
}

// blob describes a file that holds no samples.
func blob(size int64) Piece { return Piece{Box: signal.Box{Streams: 1, To: size}, Size: size} }

// maxOwners is the most Owners to which appends may bring a version. A repair, move or purge
// rewrites all their use keys in one transaction, half of which is left for what repairs add.
func maxOwners(nodes int) int {
	const longestKey = 256
	return min(catalog.MaxOps/2, catalog.MaxBytes/2/(longestKey+2*nodes))
}

// saveOps returns the changes that make next a version's record, in place of
// one that used the files of some former owners. It sets next's Owners and Nodes.
func saveOps(next *layout, former []uint64) []catalog.Op {
	uses := map[uint64]digests{}
	next.Nodes = nil
	for _, p := range next.files() {
		for _, c := range p.Copies {
			uses[c.File.Owner] = uses[c.File.Owner].add(c)
			next.Nodes = extend(next.Nodes, c.Node/8+1)
			next.Nodes[c.Node/8] |= 1 << (c.Node % 8)
		}
	}
	if next.Open {
		uses[next.Ingest.Writer] = nil // its files are not all known yet
	}
	next.Owners = slices.Sorted(maps.Keys(uses))
	ops := []catalog.Op{catalog.PutJSON(refKey(versionPrefix, next.Ref()), next.version)}
	for owner, files := range uses {
		ops = append(ops, catalog.Put(refKey(usesOf(owner), next.Ref()), files))
	}
	for _, owner := range former {
		if _, used := uses[owner]; !used {
			ops = append(ops, catalog.Delete(refKey(usesOf(owner), next.Ref())))
		}
	}
	if len(former) > 0 {
		ops = append(ops, sweepNotice(former))
	}
	return ops
}

// extend pads b with zeros to at least n bytes.
func extend(b []byte, n int) []byte { return append(b, make([]byte, max(0, n-len(b)))...) }
