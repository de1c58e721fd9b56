package user_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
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

// The backup's only administrator has to be named, though the log that is restored shows them removed.
func TestARemovedAdministratorComesBackWithoutTheirCredential(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		ctx, c := t.Context(), catalogtest.Client(t, 1, catalogtest.Start(t))
		removed := account("root", "1", true)
		removed.Verifier.StoredKey = []byte("the hash of a stolen password")
		record, err := json.Marshal(removed)
		expect(t, err, nil)
		for e, err := range user.WithAdmin(func(func(catalog.Entry, error) bool) {}, map[string][]byte{"user/root": record}) {
			expect(t, err, nil)
			_, err = c.Commit(ctx, nil, catalog.Put(e.Key, e.Value))
			expect(t, err, nil)
		}
		users, err := user.New(ctx, c, removed)
		expect(t, err, nil)
		_, err = users.Await(ctx, "root", "1")
		expect(t, err, errs.Denied)
		if a, err := users.Account(ctx, "root"); err != nil || bytes.Equal(a.Verifier.StoredKey, removed.Verifier.StoredKey) {
			t.Errorf("the password still opens %+v: %v", a, err)
		}
		_, err = users.Renew(ctx, account("root", "2", false))
		expect(t, err, nil)
		if who, err := users.Await(ctx, "root", "2"); err != nil || !who.Admin {
			t.Errorf("the new credential is that of %+v: %v", who, err)
		}
	})
}
