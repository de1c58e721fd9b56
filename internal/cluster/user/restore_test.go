package user_test

import (
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
)

func TestEvenALoneAccountIsRestoredOnlyIfNamed(t *testing.T) {
	backup := func(yield func(catalog.Entry, error) bool) {
		yield(catalog.Entry{Key: "user/admin", Value: []byte(`{"name": "admin", "admin": true}`)}, nil)
	}
	for want, keep := range map[error][]string{errs.Invalid: nil, nil: {"admin"}} {
		var err error
		for _, refusal := range user.Sift(backup, keep, false) {
			err = refusal
		}
		if !errors.Is(err, want) {
			t.Errorf("keeping %q gives %v", keep, err)
		}
	}
}
