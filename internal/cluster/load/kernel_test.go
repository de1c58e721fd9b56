package load

import (
	"reflect"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOnlyTheNodesDevicesCountAmongTheDisks(t *testing.T) {
	const diskstats = `   7       0 loop0 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1 1
   8       0 sda 10 99 200 99 30 99 400 99 99 5000 6000 99 99 99 99 99 99
   8       1 sda1 1 1 1 1
 259     300 nvme0n1 1 99 2 99 3 99 4 99 99 1000 2000
`
	var got counters
	got.addDisks(diskstats, map[uint64]bool{unix.Mkdev(8, 0): true, unix.Mkdev(259, 300): true})
	if want := (counters{diskBusy: 3, diskWait: 4, diskBytes: 606 * 512, diskRequests: 44}); !reflect.DeepEqual(got, want) {
		t.Errorf("got %+v, want %+v", got, want)
	}
}
