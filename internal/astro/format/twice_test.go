package format

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"testing"
)

// These tests are of headers that give one quantity twice.

func TestTheExactOneOfAnIntervalAndABandwidthGivesTheRate(t *testing.T) {
	c := randomCodes(1, 64, 1, 1, 2, 8)
	const refused = 0
	for _, test := range []struct {
		mhz, microseconds string
		hz                float64
	}{
		{"0.195312", "5.12", 195312.5}, {"-0.195313", "5.120000", 195312.5}, {"0.1953", "5.12", 195312.5}, {"0.195", "5.12", 195312.5},
		{"2.929688", "0.341333333333333", 2929687.5}, {"2.9296875", "0.341333", 2929687.5}, {"0.8359375", "1.196261", 835937.5},
		{"856", "0.001168", 856e6}, {"12.34", "0.081037", 12.34e6}, {"1", "0.84375", 32e6 / 27},
		{"2.929688", "0.341333", refused}, {"0.835938", "1.196262", refused}, // both are rounded
		{"0.045776", "21.8453", refused}, {"0.026703", "37.4491", refused}, // from 187.5/4096 and 875/32768
		{"1.674107", "0.59733333", refused}, // from 187.5/112
		{"0.0457763671875", "21.8453", 45776.3671875}, {"84.4296875", "0.011844", 84429687.5}, {"12.3457", "0.0809998623002341", 12.3457e6},
		{"0.0267028808594", "37.4491428571", 26702.880859375}, // both are rounded, but long
		{"16", "0.0626", refused}, {"16.01", "0.0625", refused}, {"16", "0.125", refused}, {"1", "0.8", refused}, {"0.195310", "5.12", refused},
	} {
		interval, _ := strconv.ParseFloat(test.microseconds, 64)
		for _, file := range [][]byte{
			dadaBytes(c.dadaKeys().with(keys{"BW": test.mhz, "TSAMP": test.microseconds}), pack(c.values, 8, false)),
			c.guppiBlock(0, 64, 0, false, keys{"OBSBW": test.mhz, "TBIN": test.microseconds + "e-6"}),
		} {
			paths := save(t, file)
			if test.hz == refused {
				wantRefusal(t, paths, Overrides{}, "--sample-rate")
				readAll(t, paths, Overrides{Rate: 1e6 / interval}, 64)
			} else if got := readAll(t, paths, Overrides{}, 64); math.Abs(got.Rate/test.hz-1) > 1e-15 || got.BWMHz != 1 && math.Abs(math.Abs(got.BWMHz)*1e6/test.hz-1) > 1e-15 {
				t.Errorf("%+v gave %v Hz and %v MHz", test, got.Rate, got.BWMHz)
			}
		}
	}
}

// Each of many clocks is written to several precisions. Whichever number is rounded, the rate is right or the file is refused.
func TestRoundingNeverGivesAWrongRate(t *testing.T) {
	c, accepted := randomCodes(1, 8, 1, 1, 2, 8), 0
	for _, clock := range []float64{100, 160, 187.5, 200, 400, 544, 800, 856, 875, 1500, 3000} {
		for divisor := 1.0; divisor <= 65536; divisor *= 2 {
			mhz := clock / divisor
			for _, formats := range [][2]string{{"%f", "%v"}, {"%v", "%f"}, {"%f", "%f"}, {"%.6g", "%.6g"}, {"%.4f", "%.15g"}, {"%.10g", "%.8f"}, {"%.4f", "%.4f"}, {"%.5g", "%.5g"}} {
				k := keys{"BW": fmt.Sprintf(formats[0], mhz), "TSAMP": fmt.Sprintf(formats[1], 1/mhz)}
				got, err := read(save(t, dadaBytes(c.dadaKeys().with(k), make([]byte, 16))), Overrides{}, 8)
				if oneIsExact := formats[0] == "%v" || formats[1] == "%v"; err == nil && math.Abs(got.Rate/mhz/1e6-1) > 1e-15 || err != nil && oneIsExact {
					t.Errorf("%v gave %v Hz, %v; want %v", k, got.Rate, err, mhz*1e6)
				} else if err == nil {
					accepted++
				}
			}
		}
	}
	t.Logf("%d headers were read", accepted)
}

func TestTheBandOfManyChannelsIsExactIfTheirRateIsRound(t *testing.T) {
	c := randomCodes(1, 8, 185, 1, 2, 8)
	k := c.dadaKeys().with(keys{"BW": "9.9456", "TSAMP": "16.276", "OS_FACTOR": "8/7"})
	if got := readAll(t, save(t, dadaBytes(k, pack(c.values, 8, false))), Overrides{}, 8); math.Abs(got.Rate/61440-1) > 1e-15 || got.BWMHz != 9.9456 {
		t.Errorf("%v Hz and %v MHz", got.Rate, got.BWMHz)
	}
}

// A file's fingerprint covers its rate, so an ingest that an earlier release began resumes only if every bit is the same.
func TestAnUnstatedOversamplingKeepsTheRateThatEarlierReleasesStored(t *testing.T) {
	c := randomCodes(1, 8, 16, 1, 2, 8)
	for mhz, microseconds := range map[float64]float64{12.8: 0.9375, 25: 0.48, 46.875: 0.288} {
		k := c.dadaKeys().with(keys{"BW": fmt.Sprint(mhz), "TSAMP": fmt.Sprint(microseconds)})
		if got := readAll(t, save(t, dadaBytes(k, pack(c.values, 8, false))), Overrides{}, 8); got.Rate != 1e6/microseconds || got.BWMHz != mhz {
			t.Errorf("%v gave %v Hz and %v MHz, want %v Hz", k, got.Rate, got.BWMHz, 1e6/microseconds)
		}
	}
}

func TestACoarseIntervalDoesNotChooseAnOversampling(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	const refused = 0
	for _, test := range []struct {
		mhz, microseconds string
		factor            any
		hz                float64
	}{
		{"1750", "0.0005", "32/27", refused}, // 8/7 fits exactly
		{"800", "0.0011", "32/27", refused},  // 8/7 fits better
		{"500", "0.002", "4/3", refused},     // no oversampling fits exactly
		{"750", "0.001", nil, refused},       // 4/3 fits exactly, and none may
		{"800", "0.0011", nil, refused},      // 8/7 may, and so may 32/27
		{"2.9296875", "0.3", nil, refused},   // 8/7 is within a hundredth by chance
		{"1750", "0.0005", "8/7", 2e9}, {"800", "0.00105", "32/27", 800e6 * 32 / 27}, {"1000", "0.001", nil, 1e9},
		{"0.75", "1", nil, 1e6}, {"1", "1.000", "32/27", 1e6}, {"0.78125", "1.080", nil, 1e6 / 1.08}, {"1", "0.750", nil, 4e6 / 3},
	} {
		paths := save(t, dadaBytes(c.dadaKeys().with(keys{"BW": test.mhz, "TSAMP": test.microseconds, "OS_FACTOR": test.factor}), make([]byte, 16)))
		if test.hz == refused {
			wantRefusal(t, paths, Overrides{}, "--sample-rate")
		} else if got := readAll(t, paths, Overrides{}, 8); math.Abs(got.Rate/test.hz-1) > 1e-15 {
			t.Errorf("%+v gave %v Hz", test, got.Rate)
		}
	}
}

func TestShortNumbersThatAreBothRoundedGiveNoWrongRate(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	for _, clock := range []float64{187.5, 544, 700, 856, 875} {
		for divisor := 64.0; divisor <= 8192; divisor *= 2 {
			for name, factor := range map[string]float64{"1/1": 1, "4/3": 4.0 / 3, "32/27": 32.0 / 27} {
				for _, format := range []string{"%.3f", "%.4f", "%.4g"} {
					mhz := clock / divisor
					k := keys{"BW": fmt.Sprintf(format, mhz), "TSAMP": fmt.Sprintf(format, 1/mhz/factor), "OS_FACTOR": name}
					got, err := read(save(t, dadaBytes(c.dadaKeys().with(k), make([]byte, 16))), Overrides{}, 8)
					if want := mhz * 1e6 * factor; err == nil && math.Abs(got.Rate/want-1) > 1e-9 {
						t.Errorf("%v gave %v Hz; want %v", k, got.Rate, want)
					}
				}
			}
		}
	}
	wantRefusal(t, save(t, dadaBytes(c.dadaKeys().with(keys{"BW": "0.427", "TSAMP": nil}), make([]byte, 16))), Overrides{}, "--sample-rate")
}

// wrongRate returns an error if a header of some channels of 187.5/128 MHz, with its numbers rounded, is read with another rate.
func wrongRate(t *testing.T, channels int, k keys) error {
	t.Helper()
	got, err := read(save(t, dadaBytes(randomCodes(1, 8, channels, 1, 2, 8).dadaKeys().with(k), make([]byte, 16*channels))), Overrides{}, 8)
	if want := 187.5e6 / 128; err == nil && math.Abs(got.Rate/want-1) > 1e-9 {
		return fmt.Errorf("%v gave %v Hz; want %v", k, got.Rate, want)
	}
	return nil
}

// 185 channels are 270.996 MHz wide.
func TestABandwidthThatIsRoundedToAWholeNumberGivesNoWrongRate(t *testing.T) {
	for channels, mhz := range map[int]string{185: "271", 71: "104", 114: "167", 170: "249", 157: "230"} {
		for _, microseconds := range []any{"0.6827", "0.683", nil} {
			if err := wrongRate(t, channels, keys{"BW": mhz, "TSAMP": microseconds}); err != nil {
				t.Error(err)
			}
		}
	}
}

func TestAWholeBandwidthDoesNotOverruleAnIntervalThatMayBeExact(t *testing.T) {
	for mhz, microseconds := range map[string]string{"62": "0.016", "33": "0.03", "133": "0.0075", "267": "0.00375", "266": "0.00375", "56": "0.018", "49": "0.02048"} {
		c := randomCodes(1, 8, 1, 1, 2, 8)
		file := save(t, dadaBytes(c.dadaKeys().with(keys{"BW": mhz, "TSAMP": microseconds}), make([]byte, 16)))
		if _, err := read(file, Overrides{}, 8); err == nil || !strings.Contains(err.Error(), "--sample-rate") {
			t.Errorf("BW %s with TSAMP %s gave %v", mhz, microseconds, err)
		}
	}
}

// The band is 146.484 MHz wide. A hundred channels of exactly 1.465 MHz would give the same header.
func TestABandwidthThatIsRoundedToRoundChannelsGivesNoWrongRate(t *testing.T) {
	for _, k := range []keys{{"BW": "146.5", "TSAMP": "0.683"}, {"BW": "146.5", "TSAMP": nil}} {
		if err := wrongRate(t, 100, k); err != nil {
			t.Error(err)
		}
	}
	c := randomCodes(1, 8, 100, 1, 2, 8)
	exact := save(t, dadaBytes(c.dadaKeys().with(keys{"BW": "146.5", "TSAMP": "0.682594"}), make([]byte, 1600)))
	if got := readAll(t, exact, Overrides{}, 8); got.Rate != 1.465e6 {
		t.Errorf("channels that are exactly 1.465 MHz wide gave %v Hz", got.Rate)
	}
}

func TestTheRatesOfRealBandsAreReadAsRecordersPrintThem(t *testing.T) {
	for _, band := range []struct {
		mhz      float64
		channels int
	}{
		{856, 1}, {856, 1024}, {53.5, 1}, {544, 4096}, {875, 1024}, {187.5, 64}, {400, 1024}, {800, 512}, {300, 1}, {128, 1}, {48, 1},
		{1.28, 128}, {30.72, 1}, {30.72, 24}, {19.6, 1}, {51.2, 1}, {2.4, 1}, {2.048, 1}, {0.1953125, 1}, {23.828125, 122},
	} {
		c := randomCodes(1, 8, band.channels, 1, 2, 8)
		for _, format := range []string{"%f", "%g", "%.10f", "%.15g", "%v"} {
			hz := band.mhz * 1e6 / float64(band.channels)
			k := keys{"BW": fmt.Sprintf(format, band.mhz), "TSAMP": fmt.Sprintf(format, 1e6/hz), "BYTES_PER_SECOND": fmt.Sprintf(format, 2e6*band.mhz)}
			if got, err := read(save(t, dadaBytes(c.dadaKeys().with(k), make([]byte, 16*band.channels))), Overrides{}, 8); err != nil || math.Abs(got.Rate/hz-1) > 1e-15 {
				t.Errorf("%v gave %v Hz, %v; want %v", k, got.Rate, err, hz)
			}
		}
	}
}

func TestOtherKeysThatGiveTheRate(t *testing.T) {
	c := randomCodes(1, 64, 2, 1, 2, 8)
	dada := func(k keys) []string {
		return save(t, dadaBytes(c.dadaKeys().with(keys{"TSAMP": nil}).with(k), pack(c.values, 8, false)))
	}
	guppi := func(k keys) []string { return save(t, c.guppiBlock(0, 64, 0, false, k)) }
	for _, paths := range [][]string{
		dada(keys{"BW": "0.3906", "BYTES_PER_SECOND": 781250}),
		dada(keys{"BW": "0.390625", "TSAMP": "5.119999885559082"}), // by way of a float32
		guppi(keys{"OBSBW": "0.3906", "CHAN_BW": "0.1953125", "TBIN": nil}),
	} {
		if got := readAll(t, paths, Overrides{}, 64); got.Rate != 195312.5 || got.BWMHz != 0.390625 {
			t.Errorf("%v Hz and %v MHz", got.Rate, got.BWMHz)
		}
	}
	wantRefusal(t, dada(keys{"BW": "1.671875", "BYTES_PER_SECOND": 4e6}), Overrides{}, "--sample-rate")
	wantRefusal(t, dada(keys{"BW": "5.85938"}), Overrides{}, "rounded from 2929687.5")
	wantRefusal(t, guppi(keys{"CHAN_BW": 1}), Overrides{}, "--bw") // the sidebands differ
	wantRefusal(t, guppi(keys{"CHAN_BW": -3, "TBIN": nil}), Overrides{}, "--bw")
}

func TestTheExactOneOfADADAHeadersStartsIsTaken(t *testing.T) {
	c := randomCodes(1, 8, 1, 1, 2, 8)
	const refused, day = "", "2020-01-02-"
	for _, test := range []struct {
		utc        string
		mjd, picos any
		want       string
	}{
		{"03:00:00.25", nil, 250000000000, "03:00:00.25Z"},
		{"03:00:00.250", nil, 250123456789, "03:00:00.250123456789Z"},
		{"03:00:00,25", nil, nil, "03:00:00.25Z"},
		{"03:00:00.25", nil, 750000000000, refused},
		{"03:00:00", "58850.125", 250000000000, "03:00:00.25Z"},
		{"03:00:00", "58850.12500000001000000000", nil, "03:00:00.000000864Z"},
		{"03:00:00.9", "58850.12501000000000", nil, "03:00:00.864Z"},
		{"03:00:01", "58850.12501000000000", nil, "03:00:00.864Z"},
		{"03:00:00.25", "58850.12501000000000", nil, refused},
		{"03:00:00", "58850.12501000000000", 250000000000, refused},
		{"03:00:37", "58850.12500000000000", nil, refused},
		{"", "58850.12500000000000", 250000000000, "03:00:00.25Z"},
		{"", "58850.12501000000000", 864000000000, "03:00:00.864Z"},
	} {
		k := keys{"UTC_START": day + test.utc, "MJD_START": test.mjd, "PICOSECONDS": test.picos}
		if test.utc == "" {
			k["UTC_START"] = nil
		}
		paths := save(t, dadaBytes(c.dadaKeys().with(k), make([]byte, 16)))
		if test.want == refused {
			wantRefusal(t, paths, Overrides{}, "--start")
		} else if got := readAll(t, paths, Overrides{}, 8); got.Start.String() != "2020-01-02T"+test.want {
			t.Errorf("%+v starts at %v", test, got.Start)
		}
	}
}

func TestAVDIFHeaderMayGiveTheRateOfRealSamples(t *testing.T) {
	const length = 1600 // 8000 samples a second, in 4 kHz
	c := randomCodes(1, 8*length, 1, 1, 1, 2)
	o := Overrides{FreqMHz: 600, BWMHz: 0.004}
	for _, kHz := range []byte{4, 8, 12} {
		frames := c.vdifFrames(length, 0)
		for _, frame := range frames {
			copy(frame[16:], []byte{kHz, 0, 0, 1, 0xed, 0xfe, 0xab, 0xac})
		}
		for _, count := range []int{2, 8} { // the first two are within one second
			paths := save(t, joined(frames[:count]))
			if kHz == 12 {
				wantRefusal(t, paths, o, "--sample-rate")
			} else if got := readAll(t, paths, o, 64); got.Rate != 8000 || got.gaps != nil || got.Samples != int64(count*length) {
				t.Errorf("%d frames that say %d kHz: %d samples at %v Hz, with gaps %v", count, kHz, got.Samples, got.Rate, got.gaps)
			}
		}
	}
}
