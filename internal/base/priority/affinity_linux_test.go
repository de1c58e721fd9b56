package priority

import (
	"os"
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func affinity(t *testing.T) (set unix.CPUSet) {
	if err := unix.SchedGetaffinity(0, &set); err != nil {
		t.Error(err)
	}
	return set
}

func TestEachFurtherThreadHasOneProcessorFewerToChooseFromInRealTime(t *testing.T) {
	allowed, release := affinity(t), make(chan struct{})
	var all sync.WaitGroup
	for i := range 2 * allowed.Count() {
		choices := make(chan unix.CPUSet)
		all.Go(func() {
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			end := Spread()
			choices <- affinity(t)
			<-release
			if end(); affinity(t) != allowed {
				t.Errorf("thread %d did not get its processors back", i)
			}
		})
		if got, want := <-choices, allowed.Count()-i%allowed.Count(); got.Count() != want {
			t.Errorf("thread %d may use %d processors, not %d", i, got.Count(), want)
		}
	}
	close(release)
	all.Wait()
}

func TestNodesOfOneMachineSeeEachOthersSeatsInRealTime(t *testing.T) {
	var allowed unix.CPUSet
	allowed.Set(0)
	allowed.Set(70)
	dir := t.TempDir()
	join := func() *seating {
		shared, err := os.Open(dir)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { shared.Close() })
		return &seating{taken: map[int]int{}, shared: shared}
	}
	own, other := join(), join()
	expect := func(when string, first, second int) {
		t.Helper()
		if got := own.threads(allowed); got[0] != first || got[70] != second {
			t.Errorf("%s, the threads are %v, and not %d and %d", when, got, first, second)
		}
	}
	own.add(0, 1)
	other.add(0, 1)
	other.add(70, 2)
	other.add(70, -1)
	expect("beside another node", 2, 1)
	other.add(70, -1)
	expect("once it leaves a processor", 2, 0)
	other.shared.Close()
	expect("once it has died", 1, 0)
}

func TestAThreadIsOfferedOnlyAllowedProcessorsInRealTime(t *testing.T) {
	var allowed, want unix.CPUSet
	for _, cpu := range []int{3, 70, 900} {
		allowed.Set(cpu)
		want.Set(cpu)
	}
	want.Clear(3)
	for preferred, first := range map[int]int{0: 70, 3: 70, 900: 900} {
		if choices, got := emptiest(allowed, map[int]int{3: 2, 70: 1, 900: 1}, preferred); choices != want || got != first {
			t.Errorf("a thread on processor %d is sent to %d, of %x", preferred, got, choices)
		}
	}
}
