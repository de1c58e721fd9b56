package api

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/polyco"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// One name may hold the results of several inputs, or several cut-outs of one. Each of those has a slot of its own.
// Within a slot only the newest version counts, whatever its label, ephemeris or other options.

// SharesSlot reports whether two results of one name would have one slot.
func (p *Provenance) SharesSlot(q *Provenance) bool {
	return p.Input.Name == q.Input.Name && !p.Request.IsApartFrom(q.Request.Selection)
}

// Repeats reports whether two results were made from the same versions by the same arguments.
func (p *Provenance) Repeats(q *Provenance) bool {
	return p.SameInputs(q) && SameArgs(p.Args(), q.Args())
}

// SameInputs also tells apart the beginnings of an open ingest, by their checksums.
func (p *Provenance) SameInputs(q *Provenance) bool {
	return p.Input == q.Input && p.InputChecksum == q.InputChecksum && p.Response == q.Response && p.ResponseChecksum == q.ResponseChecksum
}

// SameArgs compares the arguments in two results' records.
func SameArgs(a, b recipe.Args) bool {
	asStored := func(args recipe.Args) []byte {
		args = args.Canonical()
		args.Par, args.Delays, args.HasFill = "", nil, false // a driver finds the last two
		text, _ := json.Marshal(args)                        // its numbers are finite
		return text
	}
	return bytes.Equal(asStored(a), asStored(b)) && polyco.SameEphemeris(a.Par, b.Par)
}

// Updates reports whether a request with IfStale made a result because another of its name was out of date: it asked for the same,
// but of later versions of the inputs, by another ephemeris of the pulsar, or by a later definition. It can't tell namesakes apart.
func (p *Provenance) Updates(old *Provenance) bool {
	later := p.Job > old.Job && p.Input.Version >= old.Input.Version && p.Response.Version >= old.Response.Version && p.Args().Definition >= old.Args().Definition
	sameNames := p.Input.Name == old.Input.Name && p.Response.Name == old.Response.Name
	return p.Request.IfStale && later && sameNames && polyco.OnePulsar(p.Request.Par, old.Request.Par) && SameArgs(p.chosenArgs(), old.chosenArgs())
}

// chosenArgs returns the arguments without those that follow from the inputs, the ephemeris or the release.
func (p *Provenance) chosenArgs() recipe.Args {
	args := p.Args()
	if args.Par != "" {
		if implied := (recipe.Args{Op: args.Op, Par: args.Par}).Canonical().DMs; args.PredictedDM || len(implied) == 1 && slices.Equal(args.DMs, implied) {
			args.DMs, args.PredictedDM = nil, false
		}
		args.Par, args.Predictor, args.Polyco = "", "", ""
	}
	args.Taps, args.Length, args.Definition = "", 0, 0
	return args
}

// HasOtherRules reports whether release 0.4.0 made a result by rules that no definition now has. Its definition 5
// did not allow for the echoes of a real response, and later releases' does. gapped says that the input has gaps or weights.
func (p *Provenance) HasOtherRules(gapped bool) bool {
	args := p.Args()
	return p.Release == "0.4.0" && args.Definition == 5 && args.WeighsEchoes(gapped) && (args.Delays == nil || args.Delays.None())
}
