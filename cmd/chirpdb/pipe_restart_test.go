package main

import (
	"bytes"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
)

// An upgrade stops every node, while a recorder can neither stop nor repeat itself.
func TestARecordersPipeRidesThroughAStopOfEveryNode(t *testing.T) {
	t.Parallel()
	const outage = 15 * time.Second // longer than any call but an ingest's goes on trying
	s, ctx := newSite(t, 3), t.Context()
	s.run(true, "generate", "-o", "scan.dada", "--samples", "16000000", "--bw", "16", "--dm", "0", "--period", "0.01")
	s.run(true, "ingest", "file", "scan.dada")
	scan, err := os.ReadFile(filepath.Join(s.dir, "scan.dada"))
	succeed(t, err)

	var said bytes.Buffer
	ingest := exec.CommandContext(ctx, clustertest.Binary(t), "ingest", "piped", "-", "--cluster", s.Dir)
	ingest.Stderr = &said
	pipe, err := ingest.StdinPipe()
	succeed(t, errors.Join(err, ingest.Start()))
	_, err = pipe.Write(scan[:len(scan)/2])
	succeed(t, err)
	s.eventually(func() error {
		if info, err := s.admin.Info(ctx, "piped"); err != nil || info.Samples == 0 {
			return errors.Join(errors.New("no batch is saved"), err)
		}
		return nil
	})

	succeed(t, s.Stop(ctx, s.Members()...))
	go func() {
		defer pipe.Close()
		_, _ = pipe.Write(scan[len(scan)/2:]) // it fails only if the command does
	}()
	time.Sleep(outage)
	s.Restart()
	if err := ingest.Wait(); err != nil {
		t.Fatalf("%v: %s", err, &said)
	}
	if !bytes.Equal(s.read("piped"), s.read("file")) {
		t.Error("the pipe gave other samples than the file")
	}
}
