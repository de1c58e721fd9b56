package segment_test

import (
	"io"
	"reflect"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// deadDisk is a hangingDisk whose other calls hang too.
type deadDisk struct{ deafDisk }

func (d deadDisk) Move(from, to string) error { d.gate.wait(); return d.Disk.Move(from, to) }
func (d deadDisk) Sync() error                { d.gate.wait(); return d.Disk.Sync() }

func (d deadDisk) Create(name string, size int64) (segment.File, error) {
	d.gate.wait()
	return d.Disk.Create(name, size)
}

// It finds the methods by reflection, so that it covers any that is added.
func TestNoCallWaitsForADiskThatIsFoundHung(t *testing.T) {
	transfers := []string{"Read", "Reread", "Write", "WriteResult", "Replace"} // their callers give up those under way
	for method := range reflect.TypeFor[*segment.Segment]().Methods() {
		for _, underWay := range []bool{false, true} {
			if underWay && (method.Name == "Probe" || slices.Contains(transfers, method.Name)) {
				continue
			}
			synctest.Test(t, func(t *testing.T) {
				gate, name := &hangingDisk{Disk: segment.Dir(t.TempDir()), wake: make(chan struct{})}, segment.Name{Owner: 1}
				s := open(deadDisk{deafDisk{frozenDisk{gate, gate}}})
				if err := write(t, s, name, noise(10)); err != nil {
					t.Fatal(err)
				}
				defer synctest.Wait() // for the late calls, before the directory is removed
				defer close(gate.wake)
				synctest.Wait()
				if gate.hung.Store(true); !underWay {
					s.Probe()
				}
				args, ended := arguments(t, method, s, name), make(chan bool, 1)
				go func() {
					if method.Type.IsVariadic() {
						method.Func.CallSlice(args)
					} else {
						method.Func.Call(args)
					}
					ended <- true
				}()
				if synctest.Wait(); underWay {
					s.Probe()
				} else if method.Name == "Probe" {
					<-ended // it waits a moment
					return
				}
				if synctest.Wait(); len(ended) == 0 {
					t.Errorf("%s waits, and underWay is %t", method.Name, underWay)
				}
			})
		}
	}
}

// arguments returns some with which a method of a segment has work to do on a file.
func arguments(t *testing.T, method reflect.Method, s *segment.Segment, name segment.Name) (args []reflect.Value) {
	values := []any{
		s, name, []segment.Name{name}, int64(10), name.Owner, noise(10), []segment.Span{{To: 10}}, map[segment.Name]segment.Label{name: {Group: "g"}},
		func(segment.Name) bool { return false }, func() error { return nil }, disk.Scratch(nil), t.Context(), io.Discard, strings.NewReader("ten bytes."),
	}
	for in := range method.Type.Ins() {
		if i := slices.IndexFunc(values, func(v any) bool { return reflect.TypeOf(v).AssignableTo(in) }); i >= 0 {
			args = append(args, reflect.ValueOf(values[i]))
		} else {
			args = append(args, reflect.Zero(in))
		}
	}
	return args
}
