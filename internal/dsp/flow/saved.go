package flow

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// A file of saved tiles has those of consecutive tasks. It is stored as one row, in a box whose
// stream is their stage and whose samples are their indices. It holds, as 64-bit numbers, the most
// tiles of any task, and the offset at which each tile starts and the last ends. The tiles
// follow. All the tasks' tiles of one number lie together, since one later task takes them all.

// Saved is the result that a Section stores its tiles in.
const Saved = -1

const (
	usualFileBytes = 16 << 20
	mostPerFile    = 1024
	numberBytes    = 8
)

// SavedFile describes a file of saved tiles.
type SavedFile struct {
	signal.Box
	Size int64
}

// SavedReader reads what earlier sections saved.
type SavedReader struct {
	// Files is in order of stream and then of samples.
	Files []SavedFile
	// At fills dst from one of those.
	At func(ctx context.Context, file int, offset int64, dst []byte) error
}

// Takes reports whether the section reads the saved file that has a box.
func (s *Section) Takes(file signal.Box) bool {
	return slices.ContainsFunc(s.taken[file.Stream], func(r taskRun) bool { return int64(r.From) < file.To && file.From < int64(r.To) })
}

func (s *Section) addSaving(taskMemory int64) {
	last := s.stages[len(s.stages)-1]
	each := last.KeepBytes/int64(last.Tasks) + 1
	s.perFile = int(min(max(min(usualFileBytes, taskMemory/4)/each, 1), mostPerFile))
	if run := s.made[s.pass.Stage][0]; s.pass.ByLanes { // a file's tasks are consecutive in the whole program
		for (run.To-run.From)%s.perFile != 0 {
			s.perFile--
		}
	}
	s.stages = append(s.stages, Stage{
		Name: "save", Tasks: (last.Tasks-1)/s.perFile + 1, FetchBytes: last.KeepBytes, StoreBytes: last.KeepBytes,
		Seconds: 0.2e-9 * float64(last.KeepBytes), Memory: 2 * each * int64(s.perFile),
	})
}

// savedBy returns the tasks whose tiles a task saves.
func (s *Section) savedBy(t Task) Need {
	return Need{Stage: t.Stage - 1, From: t.Index * s.perFile, To: min((t.Index+1)*s.perFile, s.stages[t.Stage-1].Tasks)}
}

// keepCounted keeps tiles after one more, which lists their sizes.
func keepCounted(env Env, sizes []int) [][]byte {
	tiles := env.Keep(append([]int{numberBytes * len(sizes)}, sizes...))
	for i, size := range sizes {
		binary.LittleEndian.PutUint64(tiles[0][numberBytes*i:], uint64(size))
	}
	return tiles[1:]
}

func (s *Section) save(ctx context.Context, t Task, env Env) error {
	need := s.savedBy(t)
	sizes, err := FetchTiles(ctx, env, need)
	if err != nil {
		return err
	}
	most := len(slices.MaxFunc(sizes, func(a, b []byte) int { return len(a) - len(b) })) / numberBytes
	index := binary.LittleEndian.AppendUint64(nil, uint64(most))
	end := uint64(numberBytes * (most*len(sizes) + 2))
	var parts []Part
	for tile := range most {
		for i, list := range sizes {
			index = binary.LittleEndian.AppendUint64(index, end)
			if at := numberBytes * tile; at < len(list) && binary.LittleEndian.Uint64(list[at:]) > 0 {
				end += binary.LittleEndian.Uint64(list[at:])
				parts = append(parts, Part{Task: Task{need.Stage, need.From + i}, Tile: tile + 1, Bytes: Rest})
			}
		}
	}
	tiles, err := env.Fetch(ctx, parts)
	if err != nil {
		return err
	}
	file := append(env.Scratch(int(end))[:0], binary.LittleEndian.AppendUint64(index, end)...)
	for _, tile := range tiles {
		file = append(file, tile...)
	}
	first, _ := s.Whole(t)
	return env.Store(ctx, Saved, signal.Box{Stream: first.Stage, Streams: 1, From: int64(first.Index), To: int64(first.Index + len(sizes))}, file)
}

// extent is where a part lies in the saved files.
type extent struct {
	file          int
	offset, bytes int
}

// fetch is Env.Fetch for saved tiles.
func (r SavedReader) fetch(ctx context.Context, env Env, parts []Part) ([][]byte, error) {
	extents, room := make([]extent, len(parts)), 0
	for i, part := range parts {
		var err error
		if extents[i], err = r.locate(ctx, part); err != nil {
			return nil, err
		}
		room += extents[i].bytes + numberBytes - 1
	}
	data, memory, at := make([][]byte, len(parts)), env.Scratch(room), 0
	for i, e := range extents {
		at += (parts[i].Offset - at) & (numberBytes - 1)
		data[i], at = memory[at:at+e.bytes:at+e.bytes], at+e.bytes
		if err := r.At(ctx, e.file, int64(e.offset), data[i]); err != nil {
			return nil, err
		}
	}
	return data, nil
}

func (r SavedReader) locate(ctx context.Context, part Part) (extent, error) {
	file, found := slices.BinarySearchFunc(r.Files, part.Task, func(box SavedFile, t Task) int {
		switch index := int64(t.Index); {
		case box.Stream != t.Stage:
			return box.Stream - t.Stage
		case box.To <= index:
			return -1
		case box.From > index:
			return 1
		}
		return 0
	})
	if !found {
		return extent{}, errs.Corrupt.Errorf("the tiles of task %d of stage %d were not saved", part.Index, part.Stage)
	}
	var numbers [3 * numberBytes]byte
	if err := r.At(ctx, file, 0, numbers[:numberBytes]); err != nil {
		return extent{}, err
	}
	if box := r.Files[file]; uint64(part.Tile) < binary.LittleEndian.Uint64(numbers[:]) {
		place := 1 + int64(part.Tile)*box.Len() + int64(part.Index) - box.From
		if err := r.At(ctx, file, numberBytes*place, numbers[numberBytes:]); err != nil {
			return extent{}, err
		}
		start, end := int(binary.LittleEndian.Uint64(numbers[numberBytes:])), int(binary.LittleEndian.Uint64(numbers[2*numberBytes:]))
		if from, to, ok := part.Within(end - start); ok && 0 <= start && start <= end && int64(end) <= box.Size {
			return extent{file, start + from, to - from}, nil
		}
	}
	return extent{}, errs.Corrupt.Errorf("the saved tiles have no part %+v", part)
}
