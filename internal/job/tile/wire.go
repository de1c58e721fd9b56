package tile

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/base/priority"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/load"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// A query is answered with a section for each of its wants. A section is its size in 8
// bytes, then each part: its size, its data, and padding to a multiple of 8. If a
// want cannot be met, its size is absent, and the others are not affected.
const (
	path   = rpc.Prefix + "tiles"
	word   = 8
	absent = math.MaxUint64
)

// A query is the name of a run and then each of several tasks' wants, all after their lengths. A want is a list of parts, as partFields varints apiece.
const partFields = 5

func appendField(query, field []byte) []byte {
	return append(binary.AppendUvarint(query, uint64(len(field))), field...)
}

func readQuery(body io.Reader) (run string, wants [][]byte, _ error) {
	query, err := io.ReadAll(body)
	if err != nil {
		return "", nil, err
	}
	for len(query) > 0 || wants == nil {
		n, size := binary.Uvarint(query)
		if size <= 0 || n > uint64(len(query)-size) {
			return "", nil, errs.Invalid.Errorf("a request for tiles is cut short")
		}
		wants, query = append(wants, query[size:][:n]), query[size:][n:]
	}
	return string(wants[0]), wants[1:], nil
}

func encodeParts(parts []flow.Part) (text []byte) {
	text = make([]byte, 0, len(parts)*2*partFields)
	for _, p := range parts {
		for _, n := range [partFields]int{p.Stage, p.Index, p.Tile, p.Offset, p.Bytes} {
			text = binary.AppendVarint(text, int64(n))
		}
	}
	return text
}

func decodeParts(text []byte) (parts []flow.Part, _ error) {
	parts = make([]flow.Part, 0, len(text)/(partFields+2))
	for len(text) > 0 {
		var p flow.Part
		for _, field := range [partFields]*int{&p.Stage, &p.Index, &p.Tile, &p.Offset, &p.Bytes} {
			n, size := binary.Varint(text)
			if size <= 0 {
				return nil, errs.Invalid.Errorf("a list of tiles is cut short")
			}
			*field, text = int(n), text[size:]
		}
		parts = append(parts, p)
	}
	return parts, nil
}

func framed(size int) int { return word + (size+word-1)&^(word-1) }

// Routes serves the store's tiles to other nodes.
func (s *Store) Routes(mux *http.ServeMux) { mux.HandleFunc("POST "+path, s.serve) }

// section is a want that is being served. Its pins are nil if it cannot be met.
type section struct {
	pins []pinned
	size uint64
}

func (s *Store) serve(w http.ResponseWriter, r *http.Request) {
	run, wants, err := readQuery(r.Body)
	if err != nil {
		httperr.Write(w, err)
		return
	}
	sections, total := make([]section, len(wants)), word*len(wants)
	defer func() {
		for _, section := range sections {
			s.unpin(section.pins)
		}
	}()
	for i, text := range wants {
		section := &sections[i]
		parts, err := decodeParts(text)
		if err == nil {
			section.pins, err = s.pin(run, parts)
		}
		if errors.Is(err, errs.NotFound) {
			section.size = absent
		} else if err != nil {
			httperr.Write(w, err)
			return
		}
		for _, p := range section.pins {
			section.size, total = section.size+uint64(framed(p.to-p.from)), total+framed(p.to-p.from)
		}
	}
	borrows := rpc.Borrows(r)
	if borrows && slices.ContainsFunc(sections, section.spilled) {
		return
	}
	defer s.monitor.Begin(load.Send)(int64(total))
	if borrows {
		var parts listing
		for _, section := range sections {
			_ = section.write(&parts) // only files fail
		}
		rpc.Lend(w, r, parts)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(total))
	out := priority.Sender(r.Context(), w)
	for _, section := range sections {
		if section.write(out) != nil {
			break // the sections before this one are whole
		}
	}
}

func (section section) spilled() bool {
	return slices.ContainsFunc(section.pins, func(p pinned) bool { return p.file != nil })
}

// write writes a section. Unless it is spilled, the bytes that w is given last as long as the pins.
func (section section) write(w io.Writer) error {
	between := binary.LittleEndian.AppendUint64(make([]byte, 0, word*(1+2*len(section.pins))), section.size)
	for _, p := range section.pins {
		size := p.to - p.from
		between = binary.LittleEndian.AppendUint64(between, uint64(size))
		if _, err := w.Write(between); err != nil {
			return err
		}
		if err := p.writeTo(w); err != nil {
			return err
		}
		between = between[len(between):][:framed(size)-word-size]
	}
	_, err := w.Write(between)
	return err
}

// listing lists what is written to it, without copying.
type listing [][]byte

func (l *listing) Write(p []byte) (int, error) {
	*l = append(*l, p)
	return len(p), nil
}

// request sends a batch, and answers its wants in order as their bytes arrive.
func (f *Fetcher) request(ctx context.Context, b *batch, answer func(*Tiles, error)) error {
	body := appendField(nil, []byte(f.run))
	for _, w := range b.wants {
		body = appendField(body, encodeParts(w.parts))
	}
	received, end := int64(0), f.store.monitor.Begin(load.Fetch)
	defer func() { end(received) }()
	reply, err := f.peers.Borrow(ctx, b.holder, path, body, b.bytes)
	if err != nil {
		return err
	}
	defer reply.Close()
	for _, w := range b.wants {
		tiles, err := readSection(reply, reply.Size, len(w.parts))
		if err != nil && !errors.Is(err, errs.NotFound) {
			return err
		}
		answer(tiles, err)
	}
	received = reply.Size
	return nil
}

// readSection reads into a buffer of the section's own, since its task may outlast the others.
func readSection(reply io.Reader, most int64, parts int) (*Tiles, error) {
	short := func() error { return errs.Corrupt.Errorf("fewer tiles were sent than were asked for") }
	var head [word]byte
	if _, err := io.ReadFull(reply, head[:]); err != nil {
		return nil, err
	}
	size := binary.LittleEndian.Uint64(head[:])
	if size == absent {
		return nil, errs.NotFound.Errorf("it no longer has them")
	}
	if size > uint64(max(0, most)) || size%word != 0 {
		return nil, short()
	}
	buffer := memory.Get(int(size))
	if _, err := io.ReadFull(reply, buffer.Bytes); err != nil {
		buffer.Release()
		return nil, err
	}
	tiles, rest := &Tiles{Wire: int64(word + size), release: []func(){buffer.Release}}, buffer.Bytes
	tiles.Data = make([][]byte, 0, parts)
	for range parts {
		if len(rest) < word || binary.LittleEndian.Uint64(rest) > uint64(len(rest)-word) {
			buffer.Release()
			return nil, short()
		}
		size := int(binary.LittleEndian.Uint64(rest))
		tiles.Data, rest = append(tiles.Data, rest[word:word+size:word+size]), rest[framed(size):]
	}
	return tiles, nil
}
