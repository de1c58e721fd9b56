package query

import (
	"context"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// each joins n copies of a text, in which # stands for the copy's number.
func each(n int, text, separator string) string {
	copies := make([]string, n)
	for i := range copies {
		copies[i] = strings.ReplaceAll(text, "#", fmt.Sprint(i))
	}
	return strings.Join(copies, separator)
}

func TestMemoryIsAskedForWhereverItIsHeld(t *testing.T) {
	const long, refusal = "(select repeat('x', 1000000) x) t", pg.Code("refused")
	view := &Table{Name: "v", Columns: []pg.Column{{Name: "x", Type: pg.Text}}}
	source := func(Request) Rows {
		return func(yield func([]any, error) bool) {
			for range 100 {
				if !yield([]any{strings.Repeat("x", 1e6)}, nil) {
					return
				}
			}
		}
	}
	for what, c := range map[string]struct {
		query string
		over  bool // 32 MiB
	}{
		"a sort":           {"select repeat('x', 1000) || n from generate_series(1, 50000) n order by 1", true},
		"aggregates":       {"select " + each(20, "length(string_agg(x, '#'))", ", ") + " from " + long, true},
		"a sliding window": {"select sum(n::float8) over (rows between current row and unbounded following) from generate_series(1, 800000) n limit 1", true},
		"a wide row":       {"select " + each(20, "x", ", ") + " from v limit 1", true},
		"the memo":         {"select count(*) from v, generate_series(1, 1)", true},
		"a long scan":      {"select sum(length(x)) from v", false},
		"many groups":      {"select length(string_agg(repeat('x', 1000000), '')) from generate_series(1, 100) n group by n", false},
	} {
		q, err := compile(c.query, view)
		if err != nil {
			t.Fatal(what, err)
		}
		var asked int64
		grow := func(bytes int64) error {
			if asked += bytes; asked > 32<<20 {
				return refusal.Errorf("no more")
			}
			return nil
		}
		for _, last := range q.Run(t.Context(), nil, source, grow) {
			err = last
		}
		if (err != nil) != c.over || err != nil && pg.ErrorOf(err).Code != refusal {
			t.Errorf("%s asked for %d MiB, and ended with %v", what, asked>>20, err)
		}
	}
}

func TestMemoryOutsideTheEngineIsLimited(t *testing.T) {
	query := "select " + each(200, "length(string_agg(x, '#'))", ", ") + " from (select repeat('x', 1000000) x) t"
	if got := ours(t.Context(), query); got != "error 53200" {
		t.Errorf("got %.80s", got)
	}
}

// Each of these takes minutes within one step of the engine, unless it is stopped, refused or done well.
func TestNoStepOutlastsItsContextInRealTime(t *testing.T) {
	for _, query := range []string{
		"select repeat('a', 1000000) ~ (repeat('a{1,1000}', 9) || 'b')",
		"select repeat('a', 200) ~ (repeat('a{1,1000}', 100) || 'b' || n) from generate_series(1, 10000) n",
		"select repeat('a', 1000000) like repeat('%a', 499) || 'b'",
		"select btrim(repeat('é', 500000), repeat('è', 500000) || 'é')",
		"select " + each(2000, "sum(n) over (order by n + #)", ", ") + " from generate_series(1, 2) n",
		"with w as (select 1), " + each(30_000, "w# as (select * from w)", ", ") + " select 1",
	} {
		ctx, cancel := context.WithTimeoutCause(t.Context(), 100*time.Millisecond, pg.Cancelled.Errorf("time is up"))
		done := make(chan string, 1)
		go func() { done <- ours(ctx, query) }()
		select {
		case <-done:
		case <-time.After(20 * time.Second):
			t.Errorf("%.80s goes on", query)
		}
		cancel()
	}
}

func TestLongTextsAreMatchedLikeShortOnes(t *testing.T) {
	const query = `select x ~ 'b$' p, x !~ '^b' q, x like '%é_' r, x ~* 'AB' s from (select repeat('aé', 1000) || 'b' x) t`
	if got, want := ours(t.Context(), query), `p:bool q:bool r:bool s:bool | "t" "t" "t" "f"`; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}
