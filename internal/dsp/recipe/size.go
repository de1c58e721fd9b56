package recipe

import (
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Limits on the products of a request's sizes, which is what planning and driving a job take time and memory
// for. They are constants, and not shares of a node's budget, since Resolve must agree on every node.
const (
	// MaxChirps bounds the channels, of the input or of a result, times the DMs.
	MaxChirps = 1 << 23
	// MaxFoldedChirps is that for a profile, which keeps a table of them.
	MaxFoldedChirps = 1 << 22
	// MaxSearched bounds the samples of all streams times the DMs, if there are several.
	MaxSearched = 1 << 43
)

const splitRemedy = "split the search over several jobs, with --axis-dm"

// checkChannels comes before anything is worked out for each channel and DM.
func (r *Recipe) checkChannels() error {
	channels, dms, most := max(r.Input.NChan, r.Args.Channels), len(r.Args.DMs), MaxChirps
	if r.Args.Output == signal.Profile {
		most = MaxFoldedChirps
	}
	if r.pulsars != nil {
		if profiles := len(r.pulsars) * max(1, len(r.pulsars[0].DMs)); profiles > min(MaxDMs, most/channels) {
			return errs.Invalid.Errorf("a job makes at most %d profiles, of %d channels in all: split the pulsars over several jobs", MaxDMs, most)
		}
	}
	if dms > 1 && channels > most/dms {
		return errs.Invalid.Errorf("the job has %d channels at %d DMs, and the limit on channels times DMs is %d: give at most %d DMs, and %s", channels, dms, most, max(1, most/channels), splitRemedy)
	}
	return nil
}

func (r *Recipe) checkVolume() error {
	samples, dms := float64(r.samples())*float64(r.Input.Streams()), len(r.Args.DMs)
	if r.FeedsSearch() {
		if dms > 1 && samples*float64(dms) > maxDetected {
			return errs.Invalid.Errorf("the search has %.3g samples at %d coherent DMs, and the limit on their product is %.3g: use a larger --coherent-step, or split it with --from and --duration", samples, dms, float64(maxDetected))
		}
		return nil
	}
	if dms > 1 && samples*float64(dms) > MaxSearched {
		return errs.Invalid.Errorf("the job has %.3g samples at %d DMs, and the limit on samples times DMs is %.3g: give at most %d DMs, and %s", samples, dms, float64(MaxSearched), max(1, int(MaxSearched/samples)), splitRemedy)
	}
	return nil
}

// TableBytes bounds what a node holds for a job's channels and DMs, beside its tasks.
func (r *Recipe) TableBytes() (bytes int64) {
	const perChannel, perFrames = 320, 16 // the alignments and a method's groups; an entry of Result.kept
	for _, result := range r.Results {
		bytes += perFrames * int64(len(result.kept))
		if d := result.Detection; d != nil && d.Fold != nil {
			bytes += 8 * int64(cap(d.Fold.edges))
		}
	}
	return bytes + perChannel*int64(r.Input.NChan)
}

// SharedBytes returns what a task needs for the sums of one input channel, with their tiles, if it is to fold all the pulsars
// of a DM from one detection. It is 0 if there is only one.
func (r *Recipe) SharedBytes() (most int64) {
	const perValue = 8 + 4
	var bytes int64
	for i := 0; i < len(r.Results) && r.pulsars != nil; i++ {
		result, d := &r.Results[i], r.Results[i].Detection
		if !result.Repeats {
			bytes = 0
		}
		if bytes += perValue * int64(d.Frame*d.Fold.Bins*(d.Products+1)) * min(2, d.Fold.subints); result.Repeats {
			most = max(most, bytes)
		}
	}
	return most
}
