package disk

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

func TestOnVirtualTimeADisksRoomDoesNotDependOnTheMachine(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		if free, total, err := Space(t.TempDir()); err != nil || free != 1<<44 || total != free {
			t.Errorf("%d of %d bytes are free: %v", free, total, err)
		}
	})
}
