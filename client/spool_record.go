package client

import (
	"encoding/json"
	"errors"
	"io/fs"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/astro/format"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/spool/intake"
)

const spoolFormat = 1

// spoolRecord says what a spool is for, and how far it has come. spool_state.go decides each change of one.
type spoolRecord struct {
	Format int `json:"format"`
	// Cluster and User are empty if the credentials could not be read.
	Cluster       string        `json:"cluster"`
	User          string        `json:"user"`
	Credentials   string        `json:"credentials"`
	Name          string        `json:"name"`
	Overrides     Overrides     `json:"overrides"`
	Options       IngestOptions `json:"options"`
	UnknownOrigin bool          `json:"unknown_origin,omitempty"`

	// Source is drawn before the ingest begins, so a repeat of that request finds the same version. A replay shares its original's.
	Source string `json:"source"`
	// Ref is saved before any batch is sent. From then on the spool opens no version.
	Ref Ref `json:"ref,omitzero"`
	// Mark is saved before the bytes that it makes needless are deleted. The version has its batch, and every one before.
	Mark format.Mark `json:"mark,omitzero"`
	// Samples is saved before the version is closed, and then only that is repeated.
	Samples int64 `json:"samples,omitempty"`
	// Skip counts the pipe's samples that went to an earlier version. Mark counts them too, and Samples does not.
	Skip int64 `json:"skip,omitempty"`
	// Asked is a replay's own options, if it has taken its original's with that one's Skip.
	Asked *IngestOptions `json:"asked,omitempty"`
	// Refused is the last failure, if it won't pass by itself. Manual says that only Salvage may then store the spool.
	Refused string `json:"refused,omitempty"`
	Manual  bool   `json:"manual,omitempty"`
	// Misstated says that the command's options could not be read, so these are not all that were meant.
	Misstated bool `json:"misstated,omitempty"`

	// Signal is the ID of the signal that the scan was to be a part of, and Near one of its versions. They say how private the scan is now.
	Signal string `json:"signal,omitempty"`
	Near   Ref    `json:"near,omitzero"`

	// BehindFirst has the options of the scan that was to begin an append's signal, if that still waited when the append began.
	BehindFirst *IngestOptions `json:"first_scan,omitempty"`

	// The recording is the pipe's bytes from Origin on, which is where Mark and Barren count from.
	// If the pipe goes on with something else, it ends at Stop, for the reason Broken. That is empty if all the rest is lost.
	Origin int64  `json:"origin,omitempty"`
	Stop   int64  `json:"stop,omitempty"`
	Broken string `json:"broken,omitempty"`
	// Barren has bytes after the mark that hold no sample, and may have been deleted.
	Barren intake.Stretches `json:"barren,omitempty"`

	// OtherThreads are the VDIF threads that Overrides don't choose. With AllThreads the spool stays until each is among StoredThreads.
	OtherThreads  []int `json:"other_threads,omitempty"`
	StoredThreads []int `json:"stored_threads,omitempty"`
	AllThreads    bool  `json:"all_threads,omitempty"`
}

var errLaterSpool = errs.Corrupt.Errorf("its record is a later release's")

func readSpoolRecord(dir string) (r spoolRecord, _ error) {
	text, err := intake.Record(dir)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return r, err
	}
	if len(text) == 0 { // it is being made or removed, unless it has parts
		s, err := intake.Look(dir)
		if err != nil || s.Status().End == 0 {
			return r, fs.ErrNotExist
		}
		text, _ = intake.Record(dir) // which is written before any part
	}
	err = json.Unmarshal(text, &r)
	switch {
	case r.Format > spoolFormat:
		return spoolRecord{}, errLaterSpool
	case err != nil || r.Format != spoolFormat:
		return spoolRecord{}, errs.Corrupt.Errorf("its record is damaged, so store it with `chirpdb ingest NAME %s`", quote(dir))
	}
	if r.Near.Version == 0 { // release 0.5.0 did not write it
		r.Near = r.Ref
	}
	return r, nil
}

func (r spoolRecord) check() error {
	if _, err := json.Marshal(r); err != nil {
		return errs.Invalid.Errorf("an option has a number that is not finite: %w", err)
	}
	return nil
}

// encode may be called once check has passed.
func (r spoolRecord) encode() []byte {
	text, _ := json.Marshal(r)
	return text
}

// whyNotFor refuses an earlier spool that is for another cluster or user than r is.
func (r spoolRecord) whyNotFor(earlier spoolRecord) error {
	switch {
	case earlier.Cluster == "" && earlier.Credentials != r.Credentials:
		return errs.Denied.Errorf("it is for the credentials in %s", earlier.Credentials)
	case earlier.Cluster != "" && (r.Cluster != earlier.Cluster || r.User != earlier.User):
		return errs.Denied.Errorf("it is for %s of cluster %s, whose credentials were in %s", earlier.User, earlier.Cluster, earlier.Credentials)
	}
	return nil
}

// asksOtherThan reports whether some options name another owner, project or date.
func (o IngestOptions) asksOtherThan(owner string, access Access) bool {
	return o.Project != "" && o.Project != access.Project || o.Owner != "" && o.Owner != owner ||
		(o.NeverPublic || !o.PublicFrom.IsZero()) && !o.PublicFrom.Equal(access.PublicFrom.Time)
}

// withoutTerms returns the record for a signal that has its owner and access already, which may have been set since.
func (r spoolRecord) withoutTerms() spoolRecord {
	r.Options.Access, r.Options.NeverPublic, r.Options.Owner, r.UnknownOrigin = Access{}, false, "", false
	return r
}

// accounted returns the bytes that the spool no longer needs.
func (r spoolRecord) accounted(head int64) (set intake.Stretches) {
	set.Add(intake.Stretch{From: r.Origin + r.Mark.Head, To: r.Origin + r.Mark.From})
	for _, barren := range r.Barren {
		set.Add(intake.Stretch{From: r.Origin + max(barren.From, head), To: r.Origin + barren.To})
	}
	set.Add(intake.Stretch{To: r.Origin})
	return set
}

func quote(word string) string { return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'" }
