package api

import (
	"encoding/json"
	"errors"
	"testing"
)

func FuzzDate(f *testing.F) {
	for _, text := range []string{"2028-07-01", "2028-07-01T12:00:00.5+02:00", "2028-07-01 12:00:00+00", "never", "9999-12-31T23:00:00-05:00", "0001-01-01", "July"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		var d, printed, sent Date
		if d.Set(text) != nil {
			return
		}
		data, err := json.Marshal(d)
		if err := errors.Join(err, json.Unmarshal(data, &sent), printed.Set(d.String())); err != nil || sent != d || printed != d {
			t.Errorf("%q is %s, but comes back as %s and %s: %v", text, d, sent, printed, err)
		}
		if d.IsZero() != (text == "" || text == "never") {
			t.Errorf("%q is %s", text, d)
		}
	})
}
