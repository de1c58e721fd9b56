package polyco

import (
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// ForPulsar returns the blocks of one pulsar, under either of its names. If the
// name is only a recording's label, and states no position, it is not held
// against a file that has a single pulsar.
func ForPulsar(blocks []Block, name string, label bool) ([]Block, error) {
	pulsar := func(b Block) string { return b.Pulsar }
	chosen := where(blocks, func(b Block) bool { return strings.EqualFold(b.Pulsar, name) })
	if chosen == nil {
		chosen = where(blocks, func(b Block) bool { return samePulsar(b.Pulsar, name) })
	}
	if chosen == nil && label {
		_, placed := positionOf(name)
		chosen = where(blocks, func(b Block) bool { _, ok := positionOf(b.Pulsar); return !placed || !ok })
	}
	switch {
	case chosen == nil:
		return nil, errs.Invalid.Errorf("the %s is for %s, and not for %.40q: give that pulsar's, or fold by this one with --pulsar %.40s", blocks[0].Kind(), list(blocks, pulsar), name, blocks[0].Pulsar)
	case slices.ContainsFunc(chosen, func(b Block) bool { return b.Pulsar != chosen[0].Pulsar }):
		return nil, errs.Invalid.Errorf("the %s is for several pulsars, %s: choose one with --pulsar", blocks[0].Kind(), list(chosen, pulsar))
	}
	return chosen, nil
}

// ForSite returns the blocks made for one observatory. If the name is only a
// recording's label, it rules out only the sites that are known to be elsewhere.
func ForSite(blocks []Block, name string, label bool) ([]Block, error) {
	site := func(b Block) string { usual, _ := siteNamed(b.Site); return usual }
	want, placed := siteNamed(name)
	chosen := where(blocks, func(b Block) bool { return site(b) == want })
	if chosen == nil && label {
		chosen = where(blocks, func(b Block) bool {
			usual, known := siteNamed(b.Site)
			return usual != barycentre && (!placed || !known)
		})
	}
	switch {
	case chosen == nil:
		return nil, errs.Invalid.Errorf("the %s predicts arrivals at the site %s, and the signal's is %.40q: make one for that telescope, or if the signal's times are that site's, give --site %.40s", blocks[0].Kind(), list(blocks, site), name, blocks[0].Site)
	case slices.ContainsFunc(chosen, func(b Block) bool { return site(b) != site(chosen[0]) }):
		return nil, errs.Invalid.Errorf("the %s is for several sites, %s: choose one with --site", blocks[0].Kind(), list(chosen, site))
	}
	return chosen, nil
}

func where(blocks []Block, keep func(Block) bool) (kept []Block) {
	for _, b := range blocks {
		if keep(b) {
			kept = append(kept, b)
		}
	}
	return kept
}

// list names the first few distinct values of a field.
func list(blocks []Block, field func(Block) string) string {
	const few = 5
	var values []string
	for _, b := range blocks {
		if v := field(b); len(values) < few && !slices.Contains(values, v) {
			values = append(values, v)
		}
	}
	return strings.Join(values, ", ")
}
