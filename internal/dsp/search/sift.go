package search

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/pulse"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// siftedAtOnce bounds the bytes of the tiles that the last stage's one task holds. So its memory doesn't grow with the signal.
const siftedAtOnce = 4 << 20

func (p *program) tableBytes() int { return 4 * signal.PulseStreams * p.Most }

func (p *program) describeSift() flow.Stage {
	const secondsPerPulse, bytesPerListed = 1e-6, 128
	search := &p.stages[p.searchStage]
	s := flow.Stage{Name: "sift", Tasks: 1, FetchBytes: search.KeepBytes, StoreBytes: int64(p.tableBytes())}
	s.Seconds = secondsPerPulse*float64(s.FetchBytes/hitBytes) + secondsPerByte*float64(s.StoreBytes)
	most := int64(search.Tasks) * p.mostFoundBytes()
	s.Memory = s.StoreBytes + 3*min(most, max(siftedAtOnce, p.mostFoundBytes())) + bytesPerListed*min(int64(p.Most), most/hitBytes)
	return s
}

// sift stores the table. Its proof is what is Unlisted, as JSON.
func (p *program) sift(ctx context.Context, env flow.Env) (flow.Proof, error) {
	var unlisted recipe.Unlisted
	var blocks int64
	var noiseHash uint64
	blind := unseen{search: p.PulseSearch}
	sifter, tasks, together := pulse.NewSifter(p.PulseSearch), p.stages[p.searchStage].Tasks, int(max(1, siftedAtOnce/p.mostFoundBytes()))
	for first := 0; first < tasks; first += together {
		var parts []flow.Part
		for task := first; task < min(first+together, tasks); task++ {
			parts = append(parts, whole(flow.Task{Stage: p.searchStage, Index: task}, 0))
		}
		tiles, err := p.fetch(ctx, env, parts)
		if err != nil {
			return nil, err
		}
		var pulses []pulse.Hit
		for _, tile := range tiles {
			t, some, stretches, err := decodeFindings(tile)
			if err != nil {
				return nil, err
			}
			pulses = append(pulses, some...)
			blind.add(stretches)
			blocks += t.Blocks
			noiseHash += t.NoiseHash
			unlisted.Rejected += t.Rejected
			unlisted.CrowdedBlocks += t.Crowded
		}
		sifter.Add(pulses, p.work(first+together).From)
		blind.add(sifter.TakeUnseen())
		blind.closeBefore(p.work(first+together).From - p.Lead - recipe.SearchBlock)
		env.Free()
	}
	if want := p.blocks() * int64(len(p.Batches)); blocks != want {
		return nil, proof.Failed("%d blocks were searched, of %d", blocks, want)
	}
	rows, full := sifter.Table()
	blind.add(sifter.TakeUnseen())
	unlisted.Full = full
	unlisted.Unseen, unlisted.UnseenSeconds = blind.report()
	unlisted.Warn(p.Most)
	table := env.Scratch(p.tableBytes())
	signal.EncodePulses(signal.As[float32](table), rows)
	// The salt is not random, since a task must give the same bytes each time. It depends on the
	// options too, or two checksums would show that a search found no more than a stricter one.
	secret, err := json.Marshal([]any{noiseHash, p.args})
	if err != nil {
		return nil, err
	}
	signal.SaltPulses(signal.As[float32](table), sha256.Sum256(secret))
	if err := proof.Store(ctx, env, 0, signal.Box{Streams: signal.PulseStreams, To: int64(p.Most)}, table); err != nil {
		return nil, err
	}
	return json.Marshal(unlisted)
}

// decodeFindings reads the tile of a task of the search stage.
func decodeFindings(tile []byte) (t tally, pulses []pulse.Hit, unseen pulse.Stretches, err error) {
	if _, err = binary.Decode(tile, binary.LittleEndian, &t); err != nil {
		return t, nil, nil, err
	}
	pulses, unseen = make([]pulse.Hit, t.Pulses), make(pulse.Stretches, t.Unseen)
	if _, err = binary.Decode(tile[tallyBytes:], binary.LittleEndian, pulses); err == nil {
		_, err = binary.Decode(tile[tallyBytes+t.Pulses*hitBytes:], binary.LittleEndian, unseen)
	}
	return t, pulses, unseen, err
}

// Report says what a job left out of its table, given its proofs. It is nil unless the job lists pulses.
func Report(r *recipe.Recipe, proofs [][]flow.Proof) (unlisted *recipe.Unlisted, _ error) {
	if last := proofs[len(proofs)-1]; r.Args.Output == signal.Pulses && (len(last) == 0 || json.Unmarshal(last[0], &unlisted) != nil) {
		return nil, proof.Failed("the report of a search is cut short")
	}
	return unlisted, nil
}
