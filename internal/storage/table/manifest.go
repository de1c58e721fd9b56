package table

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// manifest lists a version's pieces in order of time and then stream. It
// repeats the record, so that a version which the catalog has lost can be brought back.
type manifest struct {
	Version version `json:"version"`
	Pieces  []Piece `json:"pieces"`
}

func (s *Store) readManifest(ctx context.Context, class segment.Class, file Piece) (*manifest, error) {
	if m, ok := s.manifests.Get(file.Copies[0].File); ok {
		return m, nil
	}
	text := make([]byte, file.Size)
	if err := s.fetchRows(ctx, class, file, file, text); err != nil {
		return nil, err
	}
	m := &manifest{}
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
