package etcd

import (
	"bytes"
	"encoding/json"
	"log/slog"
	"strings"
	"testing"
)

func relogged(stderr string) string {
	var out bytes.Buffer
	timeless := func(groups []string, a slog.Attr) slog.Attr {
		if a.Key == slog.TimeKey && groups == nil {
			return slog.Attr{}
		}
		return a
	}
	relog(strings.NewReader(stderr), slog.New(slog.NewJSONHandler(&out, &slog.HandlerOptions{ReplaceAttr: timeless})).With("node", 3))
	return out.String()
}

func TestAMembersLinesBecomeRecordsOfTheNodesLog(t *testing.T) {
	got := relogged(`{"time":"x","level":"WARN","msg":"ours","node":1}
{"msg":"etcd's","error":"a","error":"b","id":18446744073709551615}
{"msg":"a read","error":"rangeKeys: context canceled"}

panic: "rot"`)
	const want = `{"level":"WARN","msg":"ours","node":3,"process":"catalog","details":{"node":1}}
{"level":"ERROR","msg":"etcd's","node":3,"process":"catalog","details":{"error":"b","id":18446744073709551615}}
{"level":"ERROR","msg":"panic: \"rot\"","node":3,"process":"catalog"}
`
	if got != want {
		t.Errorf("logged\n%swant\n%s", got, want)
	}
}

func FuzzRelog(f *testing.F) {
	f.Add("{\"msg\":\"a\",\"\":{\"b\":1e999}}\nnull\n\xff[")
	f.Fuzz(func(t *testing.T, stderr string) {
		for line := range strings.Lines(relogged(stderr)) {
			if !json.Valid([]byte(line)) {
				t.Errorf("logged %q", line)
			}
		}
	})
}
