package main

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// int8Array returns a .npy file.
func int8Array(samples []byte) []byte {
	text := fmt.Sprintf("{'descr': '|i1', 'fortran_order': False, 'shape': (%d,), }\n", len(samples))
	return slices.Concat(binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(text))), []byte(text), samples)
}

func TestAFileWithNoStartIsKnownAgainByItsSamples(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3)
	const length = 600_000 // several batches
	scans := make([]byte, 3*length)
	_, _ = rand.NewChaCha8([32]byte{}).Read(scans) // it never fails
	write := func(name string, samples []byte) {
		succeed(t, os.WriteFile(filepath.Join(s.dir, name), int8Array(samples), 0o600))
	}
	wantScans := func(name string, n int64) {
		t.Helper()
		if info, err := s.admin.Info(t.Context(), name); err != nil || info.Open || info.Samples != n*length {
			t.Fatalf("%s has %d samples, want %d scans: %v", name, info.Samples, n, err)
		}
	}
	redirected := func(file string) (string, error) {
		shell := exec.Command("sh", "-c", `"$0" ingest obs - --append --cluster "$1" <"$2"`, clustertest.Binary(t), s.Dir, filepath.Join(s.dir, file))
		said, err := shell.CombinedOutput()
		return string(said), err
	}
	for i, name := range []string{"a.npy", "b.npy", "c.npy"} {
		write(name, scans[i*length:][:length])
	}
	s.run(true, "ingest", "obs", "a.npy")
	s.run(true, "ingest", "obs", "b.npy", "--append")
	for range 2 {
		if said, err := redirected("c.npy"); err != nil {
			t.Fatal(said)
		}
	}
	wantScans("obs", 3)

	s.run(true, "dump", "obs", "-o", "obs.dump")
	s.run(true, "load", "loaded", "obs.dump")
	s.run(false, "ingest", "loaded", "b.npy", "--append")
	wantScans("loaded", 3)

	s.run(false, "ingest", "obs", "b.npy", "--append", "--header", "OBSERVER=ann")
	if said, err := redirected("a.npy"); err == nil || !strings.Contains(said, "has these very samples already, from its sample 0 on") {
		t.Errorf("%v: %s", err, said)
	}
	s.run(true, "drop", "obs@2")
	s.run(false, "ingest", "obs", "b.npy", "--append")
	succeed(t, os.Chtimes(filepath.Join(s.dir, "c.npy"), time.Time{}, time.Unix(1e9, 0)))
	s.run(false, "ingest", "obs", "c.npy", "--append")
	wantScans("obs", 3)

	scans[2*length-1]++
	write("differs_at_its_end.npy", scans[length:][:length])
	s.run(true, "ingest", "obs", "differs_at_its_end.npy", "--append")
	wantScans("obs", 4)
}
