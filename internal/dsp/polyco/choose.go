package polyco

import (
	"cmp"
	"slices"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// ForPulsar returns the blocks of one pulsar: the one that is asked for, or else the recording's
// SOURCE, under either of its names. A SOURCE that states no position, such as a scan's number, is
// not held against a file that has a single pulsar, unless the telescope pointed elsewhere.
func ForPulsar(blocks []Block, asked string, recording signal.Meta) ([]Block, error) {
	pulsar, name := func(b Block) string { return b.Pulsar }, cmp.Or(asked, recording.Stated("SOURCE"))
	chosen := where(blocks, func(b Block) bool { return b.Pulsar == name })
	if chosen == nil {
		chosen = where(blocks, func(b Block) bool { return predicts(b.Pulsar, name) })
	}
	if _, placed := parseName(name); chosen == nil && asked == "" && !placed {
		pointing, known := recording.Pointing()
		chosen = where(blocks, func(b Block) bool {
			n, placed := parseName(b.Pulsar)
			return !known || !placed || !n.farFrom(pointing)
		})
		if known {
			ra, dec := pointing.Sexagesimal()
			name = "RA " + ra + ", DEC " + dec
		}
	}
	switch {
	case chosen == nil:
		return nil, errs.Invalid.Errorf("the %s is for %s, and not for %.40q: give that pulsar's, or fold by this one with --pulsar %.40s", blocks[0].Kind(), list(blocks, pulsar), name, blocks[0].Pulsar)
	case slices.ContainsFunc(chosen, func(b Block) bool { return b.Pulsar != chosen[0].Pulsar }):
		return nil, errs.Invalid.Errorf("the %s is for several pulsars, %s: choose one with --pulsar", blocks[0].Kind(), list(chosen, pulsar))
	}
	return chosen, nil
}

// ForSite returns the blocks made for one observatory: the one that is asked for, or else the
// recording's TELESCOPE. A recording that names none may take those of any one site on Earth.
func ForSite(blocks []Block, asked string, recording signal.Meta) ([]Block, error) {
	site, name := func(b Block) string { return usualName(b.Site) }, cmp.Or(asked, recording.Stated("TELESCOPE"))
	chosen := where(blocks, func(b Block) bool { return SameSite(b.Site, name) || name == "" && site(b) != barycentre })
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
