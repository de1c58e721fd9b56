package client

import (
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

// storedSpool makes a spool as format 1 has it, with a part for each byte.
func storedSpool(t *testing.T, record string) *spooled {
	dir := t.TempDir()
	files := map[string]string{"record.json": record}
	for _, digit := range "01234" {
		files["000000000000000"+string(digit)+".raw"] = "x"
	}
	for name, text := range files {
		if err := os.WriteFile(filepath.Join(dir, name), []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	s, err := new(spooled), error(nil)
	if s.spoolRecord, err = readSpoolRecord(dir); err == nil {
		s.Spool, err = intake.Adopt(dir)
	}
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = s.Remove() })
	return s
}

func TestASpoolIsTrimmedOnlyAsFarAsNoBatchIsMissing(t *testing.T) {
	p := &spoolPass{spooled: storedSpool(t, `{"format":1}`)}
	for from := range int64(4) {
		p.batches = append(p.batches, markedBatch{from: from, mark: format.Mark{Sample: from, From: from}, marked: true})
	}
	for _, step := range []struct{ saved, first int64 }{{3, 0}, {0, 0}, {1, 1}, {2, 3}} {
		p.saved(step.saved)
		parts, _ := filepath.Glob(filepath.Join(p.Dir, "*.raw"))
		if r, err := readSpoolRecord(p.Dir); err != nil || r.Mark.Sample != step.first || int64(len(parts)) != 5-step.first {
			t.Fatalf("after batch %d it resumes at %d, with %d parts: %v", step.saved, r.Mark.Sample, len(parts), err)
		}
	}
}

// Some of a record's keys are the names of fields, and a spool must keep its privacy if those change.
func TestASpoolOfFormat1KeepsItsOptions(t *testing.T) {
	s := storedSpool(t, `{"format":1,
		"overrides":{"FreqMHz":1,"BWMHz":2,"Rate":3,"Start":"s","Layout":"l","NPol":2,"Threads":[4],"Kind":"k","Header":{"A":"b"}},
		"options":{"distributed_by":"stream","project":"p","NeverPublic":true,"Owner":"o","Append":true}}`)
	overrides := Overrides{FreqMHz: 1, BWMHz: 2, Rate: 3, Start: "s", Layout: "l", NPol: 2, Threads: []int{4}, Kind: "k", Header: map[string]string{"A": "b"}}
	options := IngestOptions{Distribution: Distribution{Key: "stream"}, Access: Access{Project: "p"}, NeverPublic: true, Owner: "o", Append: true}
	if !reflect.DeepEqual(s.Overrides, overrides) || !reflect.DeepEqual(s.Options, options) {
		t.Errorf("it is read as %s", s.encode())
	}
}
