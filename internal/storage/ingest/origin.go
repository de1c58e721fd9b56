package ingest

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
)

// This file decides whether samples may share a header, as those of an append or a join do.

// meaning returns what a key that changes jobs' results says, however it is spelt, or what its absence does. It is false for any other key.
func meaning(m signal.Meta, key string) (string, bool) {
	number := func(absent string) string {
		text := cmp.Or(m.Stated(key), absent)
		if v, err := strconv.ParseFloat(text, 64); err == nil {
			return strconv.FormatFloat(v+0, 'g', -1, 64)
		}
		return text
	}
	switch {
	case isFeedKey(key):
		return strconv.FormatBool(m.CircularFeeds()), true
	case key == "FD_HAND":
		return number("1"), true
	case key == "FD_SANG":
		return number(fmt.Sprint(m.PlainFeedAngle())), true
	case key == "FD_XYPH" || isRemovalKey(key):
		return number("0"), true
	}
	return "", false
}

func isRemovalKey(key string) bool { return strings.HasSuffix(key, "_REMOVED") }

func isFeedKey(key string) bool { return key == "FD_POLN" || key == "BASIS" }

// statesFeeds reports whether a header says that its feeds are linear, or that they are circular.
func statesFeeds(m signal.Meta) bool {
	return m.CircularFeeds() || m.LinearFeeds()
}

// sameName compares the values of the keys that name things.
var sameName = map[string]func(a, b string) bool{"SOURCE": polyco.SameSource, "TELESCOPE": polyco.SameSite, "STATE": strings.EqualFold}

// otherOrigin names a header key by which new samples are not from a signal's source or receiver.
// They take the signal's header, so they may lack a key, but may not add or change one. OS_FACTOR
// is the exception: at twice a channel's rate, its absence too says where frequency 0 lies.
func otherOrigin(stored, added signal.Meta) (key string) {
	for _, key := range slices.Sorted(maps.Keys(added.Header)) {
		was, _ := meaning(stored, key)
		is, _ := meaning(added, key)
		same, value := sameName[key], added.Stated(key)
		if value != "" && (was != is || same != nil && !same(stored.Stated(key), value) || isFeedKey(key) && statesFeeds(stored) != statesFeeds(added)) {
			return key
		}
	}
	if stored.Mirrored() != added.Mirrored() {
		return "OS_FACTOR"
	}
	const wander = 1.0 / 60 // degrees, of a telescope that is tracking
	was, _ := stored.Pointing()
	if is, known := added.Pointing(); known && is.Separation(was) > wander {
		if is.Separation(signal.Position{RA: is.RA, Dec: was.Dec}) > wander {
			return "DEC"
		}
		return "RA"
	}
	return ""
}

// unremoved names a key by which jobs have removed something from a signal, and not from a file that is to follow it.
// An exported file would have that key, where a program's own samples need not.
func unremoved(stored signal.Meta, r api.IngestRequest) string {
	removals := signal.Meta{Header: maps.Clone(stored.Header)}
	maps.DeleteFunc(removals.Header, func(key, _ string) bool { return !r.FromFile || !isRemovalKey(key) })
	return otherMeaning(removals, r.Meta)
}

// sharedHeader returns the keys on which no two members of a join differ. It refuses members of different sources or receivers.
// Invariant: the header says nothing that changes a job's results, unless it does for each member alone.
func sharedHeader(members []api.Signal) (map[string]string, error) {
	shared, from := members[0].Meta, map[string]signal.Ref{}
	shared.Header = map[string]string{}
	allStateFeeds := !slices.ContainsFunc(members, func(m api.Signal) bool { return !statesFeeds(m.Meta) })
	for _, m := range members {
		for key, value := range m.Header {
			if shared.Stated(key) == "" && (!isFeedKey(key) || allStateFeeds || m.CircularFeeds()) {
				shared.Header[key], from[key] = value, m.Ref()
			}
		}
	}
	for _, m := range members {
		own := m.Meta
		if own.Header = maps.Clone(m.Header); !allStateFeeds && !m.CircularFeeds() {
			maps.DeleteFunc(own.Header, func(key, _ string) bool { return isFeedKey(key) })
		}
		if key := cmp.Or(otherOrigin(shared, own), otherMeaning(shared, own)); key != "" {
			return nil, errs.Invalid.Errorf("%s has %s, but %s has %s: if one is wrong, amend it with --header %s=VALUE", giver(from, key), stating(shared, key), m.Ref(), stating(m.Meta, key), key)
		}
		maps.DeleteFunc(shared.Header, func(key, value string) bool {
			_, compared := meaning(own, key)
			compared = compared || sameName[key] != nil || key == "OS_FACTOR" || slices.Contains(signal.PositionKeys, key)
			return m.Stated(key) != "" && m.Header[key] != value && !compared // those may be spelt differently
		})
	}
	return shared.Header, nil
}

// otherMeaning names a key of one header that means something else in another, which may lack it.
func otherMeaning(a, b signal.Meta) string {
	for _, key := range slices.Sorted(maps.Keys(a.Header)) {
		ofA, _ := meaning(a, key)
		if ofB, _ := meaning(b, key); ofA != ofB {
			return key
		}
	}
	return ""
}

// giver returns the member from which a join took a key, or what that key stands for.
func giver(from map[string]signal.Ref, key string) signal.Ref {
	if isFeedKey(key) {
		return cmp.Or(from["FD_POLN"], from["BASIS"])
	}
	return from[key]
}

// stating quotes a header's key, or the one that stands for it.
func stating(m signal.Meta, key string) string {
	if isFeedKey(key) {
		if key = "FD_POLN"; m.Header[key] == "" && m.Header["BASIS"] != "" {
			key = "BASIS"
		}
	}
	return fmt.Sprintf("%s %.60q", key, m.Header[key])
}
