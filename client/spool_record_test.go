package client

import (
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

func TestASpoolIsTrimmedOnlyAsFarAsNoBatchIsMissing(t *testing.T) {
	const part = 1 << 20
	r, w, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	s := &spooled{Spool: intake.Take(r, t.TempDir(), 16*part, nil, func(string) {}), spoolRecord: spoolRecord{Format: 1, Ref: Ref{Name: "scan", Version: 1}}}
	defer s.Release()
	if _, err := w.Write(make([]byte, 5*part)); err != nil || w.Close() != nil || s.Drain(t.Context()) != nil {
		t.Fatal(err)
	}
	p := &spoolPass{spooled: s, recording: new(Recording), version: api.Ingest{Closed: true}}
	for from := range int64(4) {
		p.batches = append(p.batches, markedBatch{from: from, mark: format.Mark{Sample: from, From: from * part}, marked: true})
	}
	for _, step := range []struct{ saved, first int64 }{{3, 0}, {0, 0}, {1, 1}, {2, 3}} {
		p.saved(step.saved)
		if p.Mark.Sample != step.first || !slices.Equal(p.Has(), intake.Stretches{{From: step.first * part, To: 5 * part}}) {
			t.Fatalf("after batch %d it resumes at %d, with the bytes %v", step.saved, p.Mark.Sample, p.Has())
		}
	}
}

// Some of a record's keys are the names of fields, and a spool must keep its privacy if those change.
func TestASpoolOfFormat1KeepsItsOptions(t *testing.T) {
	dir := t.TempDir()
	err := os.WriteFile(filepath.Join(dir, "record.json"), []byte(`{"format":1,
		"overrides":{"FreqMHz":1,"BWMHz":2,"Rate":3,"Start":"s","Layout":"l","NPol":2,"Threads":[4],"Kind":"k","Header":{"A":"b"}},
		"options":{"distributed_by":"stream","project":"p","NeverPublic":true,"Owner":"o","Append":true}}`), 0o600)
	if err != nil {
		t.Fatal(err)
	}
	r, err := readSpoolRecord(dir)
	overrides := Overrides{FreqMHz: 1, BWMHz: 2, Rate: 3, Start: "s", Layout: "l", NPol: 2, Threads: []int{4}, Kind: "k", Header: map[string]string{"A": "b"}}
	options := IngestOptions{Distribution: Distribution{Key: "stream"}, Access: Access{Project: "p"}, NeverPublic: true, Owner: "o", Append: true}
	if err != nil || !reflect.DeepEqual(r.Overrides, overrides) || !reflect.DeepEqual(r.Options, options) {
		t.Errorf("it is read as %s: %v", r.encode(), err)
	}
}
