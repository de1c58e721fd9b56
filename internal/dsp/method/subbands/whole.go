package subbands

import (
	"cmp"
	"context"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/fft"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
)

// runWhole gives each stream of a part one plain transform.
func (p *program) runWhole(ctx context.Context, part part, env flow.Env, out *output) error {
	in, err := p.read(ctx, env, p.partWindow(part))
	if err != nil {
		return err
	}
	row := p.wholeRow()
	if !p.checksSplits(ctx) {
		row = row.Unchecked()
	}
	y, work := scratch(env, p.Length), scratchVecs(env, row.Size())
	var spectra [][]fft.Vec // of each polarisation, if several results share them
	for range p.spectra() - 1 {
		spectra = append(spectra, scratchVecs(env, row.Size()))
	}
	for stream := part.stream; stream < part.stream+part.streams; stream += p.together() {
		channel := stream / p.Input.NPol
		for pol, spectrum := range spectra {
			if err := row.Forward(spectrum, in.samples(stream+pol, 0, p.Length), p.coding, nil); err != nil {
				return err
			}
		}
		for r, result := range p.Results {
			for pol := range p.together() {
				multiply, product := p.wholeChirp(channel, r)
				if spectra == nil {
					err = row.Filter(y, in.samples(stream+pol, 0, p.Length), p.coding, work, func(piece fft.Piece) { multiply(piece, piece.Data) })
				} else {
					err = row.Build(y, work, func(piece fft.Piece) { multiply(piece, piece.Of(spectra[pol])) })
				}
				if err := cmp.Or(err, product.Err(), ctx.Err()); err != nil {
					return err
				}
				if err := out.add(r, channel, pol, 0, y[result.First:][:result.Samples]); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// wholeChirp returns a function that sets a piece to the same piece of a spectrum
// times a channel's chirp, and the check of that product.
func (p *program) wholeChirp(channel, result int) (func(piece fft.Piece, from []fft.Vec), *proof.Product) {
	c, n := p.Results[result].Chirps.At(channel), p.Length
	chirp := &fft.Chirp{A: c.A, B: c.B, Phase: c.Phase, Delay: c.Delay, Shift: c.Shift, Length: n, Stride: 1, Gain: float32(1 / float64(n))}
	bin := proof.Rand(p.Seed, channel, result).Int64N(n)
	product := p.wholeRow().NewProduct(int(bin), c.At(bin, n)/complex(float64(n), 0))
	return func(piece fft.Piece, from []fft.Vec) {
		product.Do(piece, from, func() { piece.Chirp(from, chirp) })
	}, product
}
