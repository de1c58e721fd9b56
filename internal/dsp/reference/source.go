package reference

import (
	"context"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// Reader fills dst with a box of a signal, in its plain coding. It is called
// from many goroutines at once.
type Reader = func(ctx context.Context, box signal.Box, dst []byte) error

func (j *job) inputSource(stream int) source {
	samples, onlyBlanks := j.viewSource(stream, j.silenced(stream)), j.recipe.DropsFrames() && j.recipe.ZeroesBlanks()
	if onlyBlanks {
		samples = j.cleaned(samples, stream)
	}
	if j.recipe.FollowsPower() {
		samples = followingPower(samples, j.recipe.Input)
	}
	if j.filters() {
		samples = j.cleaned(samples, stream)
	}
	samples = j.blanked(samples, stream)
	return func(ctx context.Context, from int64, dst []complex128) error {
		if err := samples(ctx, from, dst); err != nil {
			return fmt.Errorf("reading the input: %w", err)
		}
		if !j.filters() && !onlyBlanks {
			j.addEnergy(&j.inputEnergy, dst)
		}
		return nil
	}
}

// addEnergy adds that of some values to a sum that j.mu guards.
func (j *job) addEnergy(sum *float64, values []complex128) {
	var energy float64
	for _, v := range values {
		energy += power(v)
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	*sum += energy
}

func (j *job) responseSource(stream int) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		box := streamBox(j.recipe.ResponseStream(stream), from, dst)
		if err := decode(ctx, j.response, j.recipe.Response.Coding, box, dst); err != nil {
			return fmt.Errorf("reading the response: %w", err)
		}
		j.notePeak(dst)
		return nil
	}
}

// notePeak raises the response's peak to that of some of its bins.
func (j *job) notePeak(bins []complex128) {
	var peak float64
	for _, v := range bins {
		peak = max(peak, power(v))
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	j.responsePeak = max(j.responsePeak, peak)
}

func streamBox(stream int, from int64, values []complex128) signal.Box {
	return signal.Box{Stream: stream, Streams: 1, From: from, To: from + int64(len(values))}
}

// decode reads a box of a signal that is stored in the given coding.
func decode(ctx context.Context, read Reader, coding signal.Coding, box signal.Box, dst []complex128) error {
	coding = coding.Plain()
	// The raw samples go at the end of dst. Widening them from the front then
	// never overwrites one that is still to be read.
	raw := signal.As[byte](dst)
	raw = raw[int64(len(raw))-coding.Bytes(int64(len(dst))):]
	if err := read(ctx, box, raw); err != nil {
		return err
	}
	if coding.Bits == 8 {
		widen(dst, signal.As[int8](raw))
	} else {
		widen(dst, signal.As[float32](raw))
	}
	return nil
}

func widen[T int8 | float32](dst []complex128, src []T) {
	if len(src) == len(dst) {
		for i := range dst {
			dst[i] = complex(float64(src[i]), 0)
		}
		return
	}
	for i := range dst {
		dst[i] = complex(float64(src[2*i]), float64(src[2*i+1]))
	}
}

// source fills dst with consecutive elements. It must be safe for concurrent use.
type source func(ctx context.Context, from int64, dst []complex128) error

// times returns a source of the products of two others.
func (w *workspace) times(a, b source) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		factors, release := w.buffer(int64(len(dst)))
		defer release()
		if err := a(ctx, from, dst); err != nil {
			return err
		}
		if err := b(ctx, from, factors); err != nil {
			return err
		}
		for i, f := range factors {
			dst[i] *= f
		}
		return nil
	}
}

// padded returns a source that is zero from element n on.
func padded(src source, n int64) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		have := max(0, min(n-from, int64(len(dst))))
		clear(dst[have:])
		if have == 0 {
			return nil
		}
		return src(ctx, from, dst[:have])
	}
}

// periodic returns a source that starts at some element of another, which
// repeats after n.
func periodic(src source, n, start int64) source {
	return func(ctx context.Context, from int64, dst []complex128) error {
		for at := modulo(start+from, n); len(dst) > 0; at = 0 {
			part := dst[:min(int64(len(dst)), n-at)]
			if err := src(ctx, at, part); err != nil {
				return err
			}
			dst = dst[len(part):]
		}
		return nil
	}
}

func modulo(a, n int64) int64 { return (a%n + n) % n }
