package api

import (
	"fmt"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
)

// MaxMembers bounds the versions that a join reads, counting those that its members read.
const MaxMembers = 256

// Member is a version that a join reads, and where its samples lie in the join.
type Member struct {
	signal.Ref
	Channel int   `json:"first_channel"`
	NChan   int   `json:"nchan"`
	First   int64 `json:"first_sample"`
	Samples int64 `json:"samples"`
	// Flipped says that it has the other sideband. Its channels are read in reverse order, each with its spectrum reversed.
	Flipped bool `json:"flipped,omitempty"`
	// Nested counts the versions that it reads in turn, if it is a join too.
	Nested int `json:"nested,omitempty"`

	Rows     int64  `json:"rows"`
	Bytes    int64  `json:"bytes"`
	Checksum string `json:"checksum"`
}

// AsMember returns a version as the only member of a join.
func (s *Signal) AsMember() Member {
	return Member{Ref: s.Ref(), NChan: s.NChan, Samples: s.Samples, Nested: s.VersionsRead(), Rows: s.Rows, Bytes: s.Bytes, Checksum: s.Checksum}
}

// VersionsRead counts a join's members, and theirs.
func (s *Signal) VersionsRead() (n int) {
	for _, m := range s.Members {
		n += 1 + m.Nested
	}
	return n
}

// IsJoin reports whether the version reads other versions' rows, and has none of its own. An amendment does.
func (s *Signal) IsJoin() bool { return len(s.Members) > 0 }

// IsAmendment reports whether the version is an earlier one of its recording, described anew.
func (s *Signal) IsAmendment() bool { return s.IsJoin() && s.Members[0].Name == s.Name }

// CountMembers gives a join the sums of its members' rows, bytes and checksums.
func (s *Signal) CountMembers() {
	var sum uint64
	s.Rows, s.Bytes = 0, 0
	for _, m := range s.Members {
		checksum, _ := strconv.ParseUint(m.Checksum, 16, 64) // we wrote it
		s.Rows, s.Bytes, sum = s.Rows+m.Rows, s.Bytes+m.Bytes, sum+checksum
	}
	s.Checksum = fmt.Sprintf("%016x", sum)
}

// JoinRequest makes one observation of several recorders' bands.
type JoinRequest struct {
	Name    string   `json:"name"`
	Members []string `json:"members"` // NAME or NAME@VERSION, in any order
	// Private makes a join under a free name private to its owner from the first.
	Private bool `json:"private,omitempty"`
}

// AmendRequest makes a new version of a recording's rows. Zero values leave the description as it is.
type AmendRequest struct {
	Signal  string  `json:"signal"`
	FreqMHz float64 `json:"freq_mhz,omitempty"`
	BWMHz   float64 `json:"bw_mhz,omitempty"`
	Rate    float64 `json:"sample_rate_hz,omitempty"`
	Start   string  `json:"start,omitempty"`
	// Header has the keys to set. An empty value removes its key.
	Header map[string]string `json:"header,omitempty"`
}
