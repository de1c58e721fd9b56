package format

import (
	"math"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// noiseCodesOf returns complex noise in two polarisations, as two's complement.
func noiseCodesOf(samples, bits int, deviation float64) codes {
	c, random := randomCodes(1, samples, 1, 2, 2, bits), rand.New(rand.NewPCG(1, 2))
	top := float64(int(1) << (bits - 1))
	for i := range c.values {
		c.values[i] = uint32(int32(max(-top, min(math.Round(deviation*random.NormFloat64()), top-1)))) & (1<<bits - 1)
	}
	return c
}

// inOffsetBinary returns the same values in the other coding.
func (c codes) inOffsetBinary() codes {
	c.values = slices.Clone(c.values)
	for i := range c.values {
		c.values[i] ^= 1 << (c.bits - 1)
	}
	return c
}

func TestOffsetBinaryIsRefusedAtAnyLevelAndAnywhere(t *testing.T) {
	const samples = 1 << 17
	for bits, deviations := range map[int][]float64{4: {0.5, 2.95}, 8: {0.5, 16, 40, 70}, 16: {20, 3000}} {
		for _, deviation := range deviations {
			c := noiseCodesOf(samples, bits, deviation)
			twos, offset := pack(c.values, bits, false), pack(c.inOffsetBinary().values, bits, false)
			wantStreams(t, readAll(t, save(t, dadaBytes(c.dadaKeys(), twos)), Overrides{}, samples), c.streams(c.faceValue))
			late := len(twos) * 7 / 8
			contents := [][]byte{offset, slices.Concat(make([]byte, late), offset[late:])}
			if deviation > 1 && deviation != 70 { // a part must show it more plainly than the whole
				contents = append(contents, slices.Concat(twos[:late], offset[late:]))
			}
			for _, data := range contents {
				for _, paths := range fileAndPipe(t, dadaBytes(c.dadaKeys(), data)) {
					if _, err := read(paths, Overrides{}, samples/4); err == nil || !strings.Contains(err.Error(), "ENCODING=OFFSETBINARY") {
						t.Errorf("%d bits with a deviation of %g, that begin %v, from %s: %v", bits, deviation, data[:4], filepath.Base(paths[0]), err)
					}
				}
			}
		}
	}
}

func TestADeadPolarisationDoesNotHideTheCoding(t *testing.T) {
	const samples = 1 << 15
	for bits, deviation := range map[int]float64{4: 2, 8: 15, 16: 3000} {
		twos := noiseCodesOf(samples, bits, deviation)
		offset := twos.inOffsetBinary()
		for i := 2; i < len(twos.values); i += 4 {
			clear(twos.values[i : i+2])
			clear(offset.values[i : i+2])
		}
		wantStreams(t, readAll(t, save(t, dadaBytes(twos.dadaKeys(), pack(twos.values, bits, false))), Overrides{}, samples), twos.streams(twos.faceValue))
		wantRefusal(t, save(t, dadaBytes(offset.dadaKeys(), pack(offset.values, bits, false))), Overrides{}, "ENCODING=OFFSETBINARY")
	}
}

func TestTwosComplementWithBurstsOrAStrongToneIsRead(t *testing.T) {
	for _, bits := range []int{4, 8} {
		top := 1 << (bits - 1)
		c := noiseCodesOf(1<<16, bits, float64(top)/4)
		copy(c.values[1<<16:], noiseCodesOf(1<<13, bits, float64(8*top)).values)
		readAll(t, save(t, dadaBytes(c.dadaKeys(), pack(c.values, bits, false))), Overrides{}, 1<<16)
	}
	c := noiseCodesOf(1<<14, 8, 0)
	for i := range c.values {
		c.values[i] = uint32(uint8(int8(120 * math.Sin(float64(i)))))
	}
	readAll(t, save(t, dadaBytes(c.dadaKeys(), pack(c.values, 8, false))), Overrides{}, 1<<16)
}

func TestBigEndianIsRefusedAtAnyLevelAndAfterZeros(t *testing.T) {
	floats := randomCodes(1, 1<<14, 1, 2, 2, 32)
	for i, v := range floats.values {
		floats.values[i] = v &^ 0xffff // as integers have it, and so never NaN when turned round
	}
	for _, c := range []codes{noiseCodesOf(1<<14, 16, 20), noiseCodesOf(1<<14, 16, 5000), floats} {
		clear(c.values[:len(c.values)/2])
		data := pack(c.values, c.bits, false)
		readAll(t, save(t, dadaBytes(c.dadaKeys(), data)), Overrides{}, 1<<14)
		for value := range slices.Chunk(data, c.bits/8) {
			slices.Reverse(value)
		}
		for _, paths := range fileAndPipe(t, dadaBytes(c.dadaKeys(), data)) {
			wantRefusal(t, paths, Overrides{}, "ENDIAN=BIG")
		}
	}
}

// guppiBlocks returns a recording in blocks of 1024 samples.
func (c codes) guppiBlocks(highFirst bool, cards keys) (file []byte) {
	for time := 0; time < c.samples; time += 1024 {
		file = append(file, c.guppiBlock(time, 1024, 0, highFirst, cards)...)
	}
	return file
}

func TestAGUPPICodingIsStatedOrShownOrElseRefused(t *testing.T) {
	vdif := keys{"PKTFMT": "'VDIF'"}
	four, eight, sixteen := noiseCodesOf(1<<13, 4, 2.95), noiseCodesOf(1<<13, 8, 20), noiseCodesOf(1<<13, 16, 300)
	for _, test := range []struct {
		want codes
		file []byte
	}{
		{four, four.guppiBlocks(true, nil)}, {four, four.inOffsetBinary().guppiBlocks(false, nil)},
		{sixteen, sixteen.guppiBlocks(false, vdif)}, {sixteen, sixteen.inOffsetBinary().guppiBlocks(false, vdif)},
		{eight, eight.inOffsetBinary().guppiBlocks(false, keys{"ENCODING": "'OFFSETBINARY'"})},
	} {
		for _, paths := range fileAndPipe(t, test.file) {
			wantStreams(t, readAll(t, paths, Overrides{}, 1024), test.want.streams(test.want.faceValue))
		}
	}
	changing := eight.inOffsetBinary()
	copy(changing.values, eight.values[:len(eight.values)*3/4])
	for cause, file := range map[string][]byte{
		"look like offset binary": changing.guppiBlocks(false, nil),
		"do not show which":       randomCodes(1, 2048, 1, 2, 2, 4).guppiBlocks(true, nil),
		"two conventions":         randomCodes(1, 2048, 1, 2, 2, 2).guppiBlocks(true, nil),
	} {
		for _, paths := range fileAndPipe(t, file) {
			wantRefusal(t, paths, Overrides{}, cause)
		}
	}
}

func TestGUPPIOfNPOL2MayHoldOnePolarisationOrTwo(t *testing.T) {
	for pols, card := range map[int]string{1: "1", 2: "4"} {
		c := randomCodes(1, 2048, 4, pols, 2, 8)
		paths := save(t, c.guppiBlocks(false, keys{"NPOL": 2}))
		wantRefusal(t, paths, Overrides{}, "--header NPOL="+card)
		wantStreams(t, readAll(t, paths, Overrides{Header: map[string]string{"NPOL": card}}, 1024), c.streams(c.faceValue))
	}
}
