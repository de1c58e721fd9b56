package node

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
)

func TestALongRequestIsRefusedBeforeItTakesManyTimesItsSize(t *testing.T) {
	line := []byte(`{"name":"x","gaps":[{}` + strings.Repeat(",{}", 300_000) + `]}`)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	err := decodeStrictly(line, new(api.Batch))
	runtime.ReadMemStats(&after)
	var broken error
	if err == nil {
		broken = fmt.Errorf("%d KiB of gaps were decoded, in %d MiB", len(line)>>10, (after.TotalAlloc-before.TotalAlloc)>>20)
	}
	knownbug.Expect(t, "long requests take a node past its memory", broken)
}
