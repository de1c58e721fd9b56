package tile

import (
	"bytes"
	"fmt"
	"io"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memory"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
)

// Tiles is the bytes of some parts of tiles. They last until Release.
type Tiles struct {
	Data [][]byte
	// Wire is how many bytes came from other nodes.
	Wire    int64
	release []func()
}

// Release gives up the bytes. A second call, or one on nil, does nothing.
func (t *Tiles) Release() {
	if t == nil {
		return
	}
	for _, release := range t.release {
		release()
	}
	t.release = nil
}

// pinned is a part that cannot be freed: the bytes [from, to) of a set's file, or of
// its buffer if that is nil.
type pinned struct {
	set      *Set
	file     *spillFile
	from, to int
}

func (p pinned) readers() *int {
	if p.file == nil {
		return &p.set.readers
	}
	return &p.set.fileReaders
}

// writeTo returns the file's error, if any, or else w's.
func (p pinned) writeTo(w io.Writer) error {
	if p.file != nil {
		return p.file.copy(w, p.from, p.to)
	}
	_, err := w.Write(p.set.buffer.Bytes[p.from:p.to])
	return err
}

func (s *Store) pin(run string, parts []flow.Part) ([]pinned, error) {
	s.mu.Lock()
	defer s.mu.Unlock()
	sets, pins := s.mu.runs[run], make([]pinned, len(parts))
	for i, part := range parts {
		set := sets[part.Task]
		if set == nil {
			return nil, errs.NotFound.Errorf("the tiles of task %d of stage %d are not here", part.Index, part.Stage)
		}
		if part.Tile < 0 || part.Tile >= len(set.ends) {
			return nil, fmt.Errorf("task %d of stage %d has no tile %d", part.Index, part.Stage, part.Tile)
		}
		start, end := set.bounds(part.Tile)
		from, to, ok := part.Within(end - start)
		if !ok {
			return nil, fmt.Errorf("part %+v is not within its tile of %d bytes", part, end-start)
		}
		pins[i] = pinned{set, set.file, start + from, start + to}
	}
	for _, p := range pins {
		*p.readers()++
	}
	return pins, nil
}

func (s *Store) unpin(pins []pinned) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, p := range pins {
		*p.readers()--
		s.tidy(p.set)
	}
}

// get returns local parts. It lends those in memory, unless the store is crowded: a
// loan lasts as long as the task, and spilling a set that is on loan frees nothing.
func (s *Store) get(run string, parts []flow.Part) (*Tiles, error) {
	pins, err := s.pin(run, parts)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	lend := !s.mu.crowded
	s.mu.Unlock()
	tiles := &Tiles{Data: make([][]byte, len(pins))}
	if lend {
		tiles.release = append(tiles.release, func() { s.unpin(pins) })
	} else {
		defer s.unpin(pins)
	}
	var copied []int
	size := 0
	for i, p := range pins {
		if p.file == nil && lend {
			tiles.Data[i] = p.set.buffer.Bytes[p.from:p.to:p.to]
		} else {
			copied, size = append(copied, i), size+aligned(p.to-p.from)
		}
	}
	if len(copied) == 0 {
		return tiles, nil
	}
	buffer := memory.Get(size)
	tiles.release = append(tiles.release, buffer.Release)
	rest := buffer.Bytes
	for _, i := range copied {
		p, n := pins[i], pins[i].to-pins[i].from
		tiles.Data[i], rest = rest[:n:n], rest[aligned(n):]
		if err := p.writeTo(bytes.NewBuffer(tiles.Data[i][:0])); err != nil {
			tiles.Release()
			return nil, err
		}
	}
	return tiles, nil
}
