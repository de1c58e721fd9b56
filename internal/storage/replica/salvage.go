package replica

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// This file reads what is left of a piece that can be neither read nor decoded whole, so that its checksum can't vouch for it.
//
// Invariant: each page that it gives has passed its own checksum, or is decoded from pages that have. No page comes from a file
// that fails its whole checksum. A decoding that uses a damaged file must agree with every other file that has the page.

// salvageWindow is how many bytes of each file are in hand at once.
const salvageWindow = 16 * segment.PageSize

// Salvage puts each page that is left of a piece in its place in data, and returns where those are. It leaves the rest of data alone.
// The piece's copies, and the Elsewhere of any stripe, must list the files that exist and no others.
func (s *Store) Salvage(ctx context.Context, class segment.Class, p Piece, data []byte) (kept []segment.Span, _ error) {
	files := []remnant{{Piece: p}}
	for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
		if file := p.Stripe.File(role); role != p.Role {
			file.Copies = slices.DeleteFunc(slices.Clone(p.Stripe.Elsewhere), func(c Copy) bool { return c.File.First() != file.Copies[0].File.First() })
			if filler := p.Stripe.isFiller(role); filler || len(file.Copies) > 0 || file.Size < p.Size { // even a lost file is zeros past its end
				files = append(files, remnant{Piece: file, filler: filler, proven: filler})
			}
		}
	}
	if p.Stripe != nil && len(files) <= p.Stripe.K {
		files = files[:1]
	}
	err := s.windowRoom.With(ctx, int64(len(files))*salvageWindow, func(room []byte) error {
		for i := range files {
			files[i].window = room[i*salvageWindow:][:salvageWindow]
			if err := s.prove(ctx, class, &files[i]); err != nil {
				return err
			}
		}
		own, others := &files[0], files[1:]
		for from := int64(0); from < p.Size; from += salvageWindow {
			for i := range files {
				if err := s.loadWindow(ctx, class, &files[i], from); err != nil {
					return err
				}
			}
			for at := from; at < min(from+salvageWindow, p.Size); at += segment.PageSize {
				if page := own.page(at); !own.lacks[at] || p.Stripe.solvePage(page, p.Role, others, at) {
					kept = append(kept, segment.Span{From: at, To: at + int64(copy(data[at:p.Size], page))})
				}
			}
		}
		return nil
	})
	return kept, err
}

// remnant is a file that may be damaged in all its copies.
type remnant struct {
	Piece
	// proven says that its copies have the checksum of the whole file.
	proven, filler bool
	// window has some of its pages, with zeros past its end, and lacks has the offsets of those that no copy gave.
	window []byte
	lacks  map[int64]bool
}

func (r *remnant) page(at int64) []byte { return r.window[at%salvageWindow:][:segment.PageSize] }

// prove leaves a file with one copy that has its checksum, or else with those that are too damaged to tell.
func (s *Store) prove(ctx context.Context, class segment.Class, r *remnant) error {
	var damaged []Copy
	for _, c := range r.Copies {
		var err error
		rows := rowSummer{piece: r.Piece}
		for from := int64(0); from < r.Size && err == nil; from += salvageWindow {
			part := r.window[:min(salvageWindow, r.Size-from)]
			_, err = s.fetchCopies(ctx, class, []Copy{c}, byteRange(r.Piece, segment.Span{From: from, To: from + int64(len(part))}), [][]byte{part}, detour{})
			_, _ = rows.Write(part) // it never fails
		}
		switch {
		case errors.Is(err, ErrEveryCopyBad):
			damaged = append(damaged, c)
		case err != nil:
			return err
		//guard:salvage-whole-sum rows.sum == r.Sum => true
		case rows.sum == r.Sum:
			r.Copies, r.proven = []Copy{c}, true
			return nil
		default:
			slog.Error("a file fails its checksum, though its pages pass theirs, so nothing is salvaged from it", "segment", c.Segment, "file", c.File)
		}
	}
	r.Copies = damaged
	return nil
}

// loadWindow reads a file's pages from an offset on, each from any copy that has it.
func (s *Store) loadWindow(ctx context.Context, class segment.Class, r *remnant, from int64) error {
	clear(r.window)
	r.lacks = map[int64]bool{}
	for at, end := from, min(from+salvageWindow, r.Size); at < end && !r.filler; at += segment.PageSize {
		left, err := s.fetchCopies(ctx, class, r.Copies, byteRange(r.Piece, segment.Span{From: at, To: end}), [][]byte{r.window[at-from : end-from]}, detour{})
		if !errors.Is(err, ErrEveryCopyBad) {
			return err
		}
		at = (end - totalLen(left)) / segment.PageSize * segment.PageSize
		r.lacks[at] = true
	}
	return nil
}

// solvePage decodes a member's page at an offset, and reports whether it could. It is false for a nil stripe.
func (st *Stripe) solvePage(page []byte, role int, others []remnant, at int64) bool {
	var proven, unproven []*remnant
	for i := range others {
		if r := &others[i]; r.lacks[at] {
			continue
		} else if r.proven {
			proven = append(proven, r)
		} else {
			unproven = append(unproven, r)
		}
	}
	if st == nil || len(proven)+len(unproven) < st.K {
		return false
	} else if len(proven) >= st.K {
		unproven = nil
	}
	sources, shards := append(proven, unproven...), make([][]byte, len(st.Members))
	for _, r := range sources[:st.K] {
		shards[r.Role] = r.page(at)
	}
	if st.Solve(page, role, shards) != nil {
		return false
	}
	// The page takes the place of the first source, which it must give back. That checks the arithmetic too.
	shards[role], shards[sources[0].Role] = page, nil
	again := make([]byte, len(page))
	disagrees := func(r *remnant) bool {
		return st.Solve(again, r.Role, shards) != nil || !bytes.Equal(again, r.page(at))
	}
	//guard:salvage-sources-agree slices.ContainsFunc(sources[st.K:], disagrees)
	return !disagrees(sources[0]) && !slices.ContainsFunc(sources[st.K:], disagrees)
}
