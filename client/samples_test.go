package client_test

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// sample returns the path of a sample file, or skips the test if there is none.
func sample(t *testing.T, name string) string {
	path := filepath.Join("../../shared/samples", name)
	if _, err := os.Stat(path); err != nil {
		t.Skip(err)
	}
	return path
}

func ingestFile(t *testing.T, c *client.Client, path string) client.Signal {
	recording, err := client.OpenRecording([]string{path}, client.Overrides{})
	expect(t, err, nil)
	defer recording.Close()
	info, err := c.Ingest(t.Context(), filepath.Base(path), client.FromRecording(recording), client.IngestOptions{})
	expect(t, err, nil)
	return info.Signal
}

func power(z complex64) float64 {
	return float64(real(z))*float64(real(z)) + float64(imag(z))*float64(imag(z))
}

// The expected results were made by another program, baseband-tasks.
func theSyntheticPulses(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	for _, base := range []string{"synthetic/pulse_usb", "synthetic/pulse_lsb"} {
		input := ingestFile(t, c, sample(t, base+".dada"))
		raw, err := os.ReadFile(sample(t, base+".baseband-tasks.c64"))
		expect(t, err, nil)
		want := signal.As[complex64](raw)
		for _, method := range []string{"transpose", "blocks"} {
			request := dedisperse(input.Name, 10, "")
			request.Method = method
			job, err := c.Run(t.Context(), request, nil)
			expect(t, err, nil)
			if job.FirstSample != 3839 || 2*int(job.Samples) != len(want) {
				t.Fatalf("%s by %s has %d samples from %d", base, method, job.Samples, job.FirstSample)
			}
			out, err := c.Info(t.Context(), job.Signal)
			expect(t, err, nil)
			got := signal.As[complex64](read(t, c, out.Signal, out.Range(0, out.Samples)))
			total := make([]float64, out.Samples)
			var difference, norm float64
			for i, z := range want {
				ours := got[i%2*len(total)+i/2]
				total[i/2] += power(ours)
				difference, norm = difference+power(ours-z), norm+power(z)
			}
			peak := job.FirstSample + int64(slices.Index(total, slices.Max(total)))
			if off := math.Sqrt(difference / norm); peak != 30000 || !(off <= 2e-6) {
				t.Errorf("%s by %s peaks at %d, and is off by %g", base, method, peak, off)
			}
		}
	}
}

func aRealRecording(t *testing.T, cluster *clustertest.Cluster) {
	c := cluster.Client()
	s := ingestFile(t, c, sample(t, "dada/sample.dada"))
	values, total := signal.As[int8](read(t, c, s, s.Range(0, s.Samples))), 0
	for _, v := range values {
		total += int(v) * int(v)
	}
	if s.Samples != 16000 || s.Start.String() != "2013-07-02T01:39:20Z" || total != 623096 || !slices.Equal(values[:6], []int8{-38, -38, -38, -38, -105, 60}) {
		t.Errorf("%+v starts with %v, and has power %d", s, values[:6], total)
	}

	_, err := c.Submit(t.Context(), dedisperse(s.Name, 14.2, ""))
	if expect(t, err, client.ErrInvalid); !strings.Contains(err.Error(), "921796 samples") || !strings.Contains(err.Error(), "16000 samples") {
		t.Errorf("the error lacks the sweep or the length: %v", err)
	}
	job, err := c.Run(t.Context(), dedisperse(s.Name, 0.05, ""), nil)
	expect(t, err, nil)
	out, err := c.Info(t.Context(), job.Signal)
	expect(t, err, nil)
	found, err := c.Verify(t.Context(), out.Signal)
	expect(t, err, nil)
	expect(t, found.Err(), nil)
}
