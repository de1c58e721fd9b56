package catalog

import "testing"

func TestAReadAheadThatAnotherCallOvertookIsNotKept(t *testing.T) {
	a, calls := aheadIn(Expecting(t.Context(), "a", "b")), 0
	for _, key := range []string{"a", "b"} {
		if _, err := a.get([]string{key}, func([]string) ([]Entry, error) {
			calls++
			a.discard() // the other call ends
			a.discard()
			return []Entry{{Key: "a"}, {Key: "b"}}, nil
		}); err != nil {
			t.Fatal(err)
		}
	}
	if calls != 2 {
		t.Errorf("%d calls were made", calls)
	}
}
