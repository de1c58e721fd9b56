package version

import (
	"cmp"
	"context"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// These functions guess the keys that a request will read, so that one call can fetch them. No answer depends on a guess.

// namesRemembered is how many names' latest numbers a node keeps for that.
const namesRemembered = 1 << 14

// MostGuessed is the most results whose names are guessed. Another call is little beside a job with more.
const MostGuessed = 8

// Likely returns the version that ref probably means.
func (s *Store) Likely(ref signal.Ref) signal.Ref {
	latest, _ := s.lastSeen.Get(ref.Name)
	ref.Version = cmp.Or(ref.Version, latest, 1)
	return ref
}

// noteLatest remembers a name's latest number.
func (s *Store) noteLatest(name string, latest int64) {
	if latest > 1 {
		s.lastSeen.Add(name, latest)
	} else {
		s.lastSeen.Remove(name)
	}
}

// keysOf returns the keys of a name's head, and of the record that ref probably means.
func (s *Store) keysOf(ref signal.Ref) []string {
	return withStaged(slices.Concat(headKeys(ref.Name), recordKeys(s.Likely(ref))))
}

// keysOfAll is keysOf for each NAME or NAME@VERSION that is well formed.
func (s *Store) keysOfAll(texts []string) (keys []string) {
	for _, text := range texts {
		if ref, err := signal.ParseRef(text); err == nil {
			keys = append(keys, s.keysOf(ref)...)
		}
	}
	return keys
}

// Expecting is catalog.Expecting for a request about one signal.
func (s *Store) Expecting(ctx context.Context, text string) context.Context {
	return catalog.Expecting(ctx, s.keysOfAll([]string{text})...)
}

// KeysOfJob returns the keys that Resolve, CanPublish and CanAfford will probably read, for a user's job with some inputs and results.
func (s *Store) KeysOfJob(user string, signals ...string) []string {
	return append(s.keysOfAll(signals), quotaPrefix+user)
}

// expectingLatest is Expecting for the versions that some results are to follow.
func (s *Store) expectingLatest(ctx context.Context, results []Result) context.Context {
	if len(results) > MostGuessed {
		return ctx
	}
	var keys []string
	for _, r := range results {
		keys = append(keys, s.keysOf(signal.Ref{Name: r.Name})...)
	}
	return catalog.Expecting(ctx, keys...)
}
