package shelf

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
)

func TestMapsAgreeWithGosThoughTheyOutgrowTheirMemory(t *testing.T) {
	files := 0
	s := New(128<<10, func() (disk.ScratchFile, error) { files++; return disk.Scratch(nil).Create(t.TempDir()) })
	defer s.Close()
	random := rand.New(rand.NewPCG(1, 2))
	shelved, models := []Map[string]{NewMap[string](s), NewMap[string](s)}, []map[string]string{{}, {}}
	for step := range 30_000 {
		i, key := random.IntN(2), strings.TrimPrefix(fmt.Sprint(random.IntN(3000)), "0")
		want, has := models[i][key]
		if got, ok := shelved[i].Lookup(key); got != want || ok != has {
			t.Fatalf("at step %d, %q has %q, not %q (%v)", step, key, got, want, s.Err())
		}
		if random.IntN(2) == 0 {
			models[i][key] = strings.Repeat(fmt.Sprint(step), random.IntN(100))
			shelved[i].Set(key, models[i][key])
		}
		if step == 20 && files > 0 {
			t.Error("a few values took a file")
		}
	}
	for _, bounds := range [][2]string{{"", ""}, {"1", ""}, {"2", "5"}, {"x", ""}} {
		want := slices.DeleteFunc(slices.Sorted(maps.Keys(models[0])), func(key string) bool { return !strings.HasPrefix(key, bounds[0]) || key < bounds[0]+bounds[1] })
		var got []string
		for key, value := range shelved[0].From(bounds[0], bounds[1]) {
			got = append(got, key)
			shelved[0].Set(key, value)
		}
		if !slices.Equal(got, want) {
			t.Errorf("from %q there are %d keys, not %d", bounds, len(got), len(want))
		}
	}
	if files != 1 || s.Err() != nil {
		t.Errorf("it made %d files, and has the error %v", files, s.Err())
	}
}

// spoiling is a file that flips a bit of whatever is read.
type spoiling struct{ disk.ScratchFile }

func (f spoiling) ReadAt(data []byte, at int64) (int, error) {
	defer func() { data[len(data)-5] ^= 1 }()
	return f.ScratchFile.ReadAt(data, at)
}

func TestAFileThatFailsIsReported(t *testing.T) {
	for cause, create := range map[string]func() (disk.ScratchFile, error){
		syscall.ENOSPC.Error(): func() (disk.ScratchFile, error) { return nil, syscall.ENOSPC },
		"did not give back": func() (disk.ScratchFile, error) {
			f, err := disk.Scratch(nil).Create(t.TempDir())
			return spoiling{f}, err
		},
	} {
		s := New(128<<10, create)
		m := NewMap[string](s)
		for i := range 3000 {
			m.Set(fmt.Sprint(i), strings.Repeat("a", 200))
		}
		m.Get("0")
		if err := s.Err(); !strings.Contains(fmt.Sprint(err), cause) {
			t.Errorf("the error is %v, and should say %q", err, cause)
		}
		s.Close()
	}
}
