package main

import (
	"errors"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

func TestStatusOutlastsASlowCatalogAndNamesTheRealCause(t *testing.T) {
	slow := errs.Unavailable.Errorf("cannot check credentials")
	for refusals, want := range map[int]error{2: nil, 1000: slow} {
		synctest.Test(t, func(t *testing.T) {
			_, err := persistently(func() (client.Health, error) {
				if refusals--; refusals >= 0 {
					return client.Health{}, slow
				}
				return client.Health{}, nil
			})
			if !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		})
	}
	if err := (clusterStatus{Problem: slow.Error()}).verdict(); !errors.Is(err, errs.Unavailable) || !strings.Contains(err.Error(), slow.Error()) {
		t.Errorf("the verdict is %v", err)
	}
}
