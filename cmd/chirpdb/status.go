package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

func init() {
	clusterCommand.AddCommand(&cobra.Command{
		Use:   "status [--dir D]",
		Short: "Show which nodes are up, their free space and load, and what has only one copy",
		Args:  cobra.NoArgs,
		RunE: func(cmd *cobra.Command, _ []string) error {
			var s clusterStatus
			dir, err := openCluster()
			if errors.Is(err, errs.NotFound) { // it may be a user's directory
				s, err = statusForUser(cmd.Context())
			} else if err == nil {
				s, err = statusOf(cmd.Context(), dir)
			}
			if err != nil {
				return err
			}
			return cmp.Or(report(s, s.print), s.verdict())
		},
	})
}

type clusterStatus struct {
	Nodes []nodeStatus `json:"nodes"`
	// Storage is nil, and Problem says why, if the catalog could not be asked.
	Storage *api.StorageHealth `json:"storage,omitempty"`
	Problem string             `json:"problem,omitempty"`
	api.JobCounts
}

type nodeStatus struct {
	config.Status
	State string `json:"state,omitempty"` // in the catalog
	// MaintainedUntil is set while the node is under maintenance.
	MaintainedUntil  time.Time     `json:"maintained_until,omitzero"`
	Health           []api.Verdict `json:"health,omitempty"`
	DrainingSegments []int         `json:"draining_segments,omitempty"`
}

// statusForUser has one node ask the others, since only the cluster's directory has the keys to ask them directly.
func statusForUser(ctx context.Context) (clusterStatus, error) {
	c, err := client.Open(cmp.Or(global.dir, global.cluster), global.via...)
	if err != nil {
		return clusterStatus{}, err
	}
	defer c.Close()
	status, err := c.Status(ctx)
	s := clusterStatus{Storage: &status.Storage, JobCounts: status.JobCounts}
	for _, m := range status.Nodes {
		own := config.Status{Node: m.ID, Address: config.Address(m.Address), Up: m.Up, NodeStatus: m.Status}
		s.Nodes = append(s.Nodes, nodeStatus{own, m.State, m.MaintainedUntil, m.Health, m.DrainingSegments})
	}
	return s, err
}

func statusOf(ctx context.Context, dir *config.Cluster) (clusterStatus, error) {
	var s clusterStatus
	statuses, err := dir.Status(ctx)
	if err != nil {
		return s, err
	}
	var up []int
	for _, n := range statuses {
		if s.Nodes = append(s.Nodes, nodeStatus{Status: n}); n.Up {
			up = append(up, n.Node)
		}
	}
	if len(up) == 0 {
		s.Problem = "no node is serving; " + dir.WhyNoneServes(statuses)
		return s, nil
	}
	health, err := askHealth(ctx, dir, up, &s.JobCounts)
	if err != nil {
		s.Problem = err.Error()
		return s, nil
	}
	_ = dir.NoteFounded() // the directory may be read-only
	if dir.Adopt(health.Nodes) {
		if statuses, err = dir.Status(ctx); err != nil {
			return s, err
		}
		s.Nodes = nil
		for _, n := range statuses {
			s.Nodes = append(s.Nodes, nodeStatus{Status: n})
		}
	}
	s.Storage = &health.StorageHealth
	for i, n := range s.Nodes {
		if n.Node < len(health.Nodes) {
			s.Nodes[i].State, s.Nodes[i].MaintainedUntil = health.Nodes[n.Node].State, health.Nodes[n.Node].MaintainedUntil
			s.Nodes[i].Health, s.Nodes[i].DrainingSegments = health.Nodes[n.Node].Health, health.Nodes[n.Node].DrainingSegments
			if n.Up && !health.Nodes[n.Node].Up {
				s.Nodes[i].Up, s.Nodes[i].Problem = false, "it answers, but the catalog counts it as down. "
			}
		}
	}
	return s, nil
}

func askHealth(ctx context.Context, dir *config.Cluster, via []int, counts *api.JobCounts) (client.Health, error) {
	c, err := connectTo(dir, via)
	if err != nil {
		return client.Health{}, err
	}
	defer c.Close()
	jobs, err := c.Jobs(ctx, client.JobFilter{Active: true})
	if err != nil {
		return client.Health{}, err
	}
	*counts = api.CountJobs(jobs)
	return persistently(func() (client.Health, error) { return c.Health(ctx) })
}

// persistently asks again if a node finds the catalog unavailable. It has just listed the jobs, so it is more likely slow than lost.
func persistently(ask func() (client.Health, error)) (health client.Health, err error) {
	const tries, pause = 4, time.Second
	for try := 1; ; try++ {
		if health, err = ask(); try == tries || !errors.Is(err, errs.Unavailable) {
			return health, err
		}
		time.Sleep(pause)
	}
}

func (s clusterStatus) print(w io.Writer) {
	fmt.Fprintln(w, "NODE\tADDRESS\tUP\tSTATE\tPID\tSTORED\tFREE\tTASKS\tMEMORY\tOTHER LOAD\tNOTE")
	for _, n := range s.Nodes {
		for _, segment := range n.Segments {
			if segment.Failure != "" {
				n.Problem += fmt.Sprintf("segment %d has failed: %s. ", segment.Segment, segment.Failure)
			} else if s.Storage != nil && slices.Contains(s.Storage.DrainedSegments, segment.Segment) {
				n.Problem += fmt.Sprintf("segment %d is drained. ", segment.Segment)
			} else if slices.Contains(n.DrainingSegments, segment.Segment) && slices.Contains(n.Catalog.Segments, segment.Segment) {
				n.Problem += fmt.Sprintf("segment %d is draining, and has %d files left, and the catalog's log. ", segment.Segment, segment.Files)
			} else if slices.Contains(n.DrainingSegments, segment.Segment) {
				n.Problem += fmt.Sprintf("segment %d is draining, and has %d files left. ", segment.Segment, segment.Files)
			} else if segment.Full {
				n.Problem += fmt.Sprintf("segment %d is full. ", segment.Segment)
			}
			for _, dir := range segment.LostDirs {
				n.Problem += fmt.Sprintf("segment %d has lost its directory %s. ", segment.Segment, dir)
			}
		}
		if n.Catalog.Refuge != "" {
			n.Problem += fmt.Sprintf("the catalog's log is in %s for now, since its proper disk failed, filled or was drained. ", n.Catalog.Refuge)
		}
		if n.Catalog.Joining {
			n.Problem += "its member of the catalog is joining. "
		}
		if !n.MaintainedUntil.IsZero() {
			n.Problem = fmt.Sprintf("under maintenance until %s. ", timeText(n.MaintainedUntil)) + n.Problem
		}
		stored, free := n.Space()
		busy := "\t\t\t"
		if n.Up {
			busy = fmt.Sprintf("%s\t%d\t%s of %s\t%.0f%%", sizeText(free), n.Tasks, sizeText(n.MemoryUsed), sizeText(n.Memory), 100*(1-n.CPUShare))
		}
		fmt.Fprintf(w, "%d\t%s\t%t\t%s\t%d\t%s\t%s\t%s\n", n.Node, n.Address, n.Up, n.State, n.PID, sizeText(stored), busy, n.Problem)
	}
	fmt.Fprintln(w)
	s.describeReleases(w)
	if s.Storage == nil {
		fmt.Fprintln(w, "The number of copies is unknown:", s.Problem)
		return
	}
	fmt.Fprintf(w, "Jobs: %d running, %d queued.\n", s.Running, s.Queued)
	for _, n := range s.Nodes {
		for _, v := range n.Health {
			fmt.Fprintf(w, "Work is steered away because %s.\n", v)
		}
	}
	for _, r := range s.Storage.AtRisk {
		name := r.String()
		if r.InTrash {
			name += ", in the trash,"
		}
		if r.Unconverted {
			fmt.Fprintf(w, "%s is of an earlier release, and can't be converted or read yet: %s.\n", name, r.Problem)
		} else {
			fmt.Fprintf(w, "%s has %d rows with only one copy and %d with none within reach; they lack nodes %v.\n", name, r.SingleRows, r.UnavailableRows, r.Nodes)
		}
		if r.Result && r.UnavailableRows > 0 {
			fmt.Fprintf(w, "If those are lost for good, %s.\n", api.Remedy(r.Ref, true))
		}
	}
	down := slices.DeleteFunc(slices.Clone(s.Nodes), func(n nodeStatus) bool { return n.Up || n.State != "active" })
	if len(down) > 1 {
		fmt.Fprintln(w, "Several nodes are down, so a rebuild may leave room for jobs and ingests, or wait for their rack. If they will not return, drain them.")
	}
	for _, work := range s.Storage.Unfinished {
		fmt.Fprintf(w, "Some rows that %s has saved have fewer than two copies within reach.\n", work)
	}
	for _, ingest := range s.Storage.Unnoted {
		fmt.Fprintf(w, "The note of the open ingest %s lacks a copy, so a restore with loss may miss its batches. If that lasts, free some disk space, or close it.\n", ingest)
	}
	if s.Storage.LostAndFound {
		fmt.Fprintln(w, "Some files in lost+found may have fewer than two copies within reach.")
	}
	if s.Storage.Restricted > 0 {
		fmt.Fprintf(w, "The upgrade could not tell who may read %s: SELECT name, version, detail FROM events WHERE action = 'restrict'\n",
			countText(s.Storage.Restricted, "version, and has restricted it", "versions, and has restricted them"))
	}
	describeMargins(w, s.Storage)
	switch {
	case s.Storage.Migration != nil:
		fmt.Fprintf(w, "The cluster is being upgraded: %s.\n", s.Storage.Migration)
	case s.Storage.Partial:
		fmt.Fprintln(w, "More versions may lack copies: there were too many to look at them all.")
	case len(s.Storage.Auditing) > 0:
		fmt.Fprintf(w, "The files of nodes %v are still being compared with the catalog.\n", s.Storage.Auditing)
	case s.Storage.Converting:
		fmt.Fprintln(w, "Versions of an earlier release are still being converted.")
	case s.Storage.Clear() && len(s.Nodes) >= leastForStripes:
		fmt.Fprintln(w, "Every row has two copies. Or it is sealed, and at least as safe.")
	case s.Storage.Clear():
		fmt.Fprintln(w, "Every row has two copies.")
	}
}

// describeReleases says which of the nodes that answer run which release, if those differ.
func (s clusterStatus) describeReleases(w io.Writer) {
	nodes := map[string][]int{}
	for _, n := range s.Nodes {
		if release := cmp.Or(n.Release, "0.4.0 or earlier"); n.Cores > 0 {
			nodes[release] = append(nodes[release], n.Node)
		}
	}
	var parts []string
	for _, release := range slices.Sorted(maps.Keys(nodes)) {
		parts = append(parts, fmt.Sprintf("%v run %s", nodes[release], release))
	}
	if len(parts) > 1 {
		fmt.Fprintf(w, "Nodes %s. Releases can't mix: install the latest of them on every node.\n", strings.Join(parts, ", and nodes "))
	}
}

// leastForStripes is the fewest nodes on which a recording can be sealed.
const leastForStripes = 8

func describeMargins(w io.Writer, h *api.StorageHealth) {
	var parts []string
	for _, margin := range slices.Sorted(maps.Keys(h.BytesByMargin)) {
		parts = append(parts, fmt.Sprintf("%d for %s", margin, sizeText(h.BytesByMargin[margin])))
	}
	if len(parts) > 0 {
		fmt.Fprintf(w, "Margin, in nodes that may yet be lost: %s.\n", strings.Join(parts, ", "))
	} else if h.MarginsUnknown {
		fmt.Fprintln(w, "The bytes at each margin are not yet known, while the nodes count what lost+found shares with versions.")
	}
	if h.BytesCrowded > 0 {
		fmt.Fprintf(w, "%s would not survive the loss of a rack, until the other racks have enough nodes that are up and have room.\n", sizeText(h.BytesCrowded))
	}
	if h.Weakened > 0 {
		fmt.Fprintf(w, "%s files, but could still lose a node.\n", countText(h.Weakened, "version lacks some of its", "versions lack some of their"))
	}
	if u := h.Unsealed; u.Versions > 0 {
		fmt.Fprintf(w, "Waiting to be sealed: %s, in %s. `chirpdb seal NAME` seals one at once.\n", sizeText(u.Bytes), countText(u.Versions, "version of a recording", "versions of recordings"))
	}
	if since := h.Unsealed.Oldest; !since.IsZero() {
		fmt.Fprintf(w, "A seal has been unfinished since %s.\n", timeText(since))
	}
	if h.BytesShort > 0 {
		fmt.Fprintf(w, "Third copies of %s are out of reach, or yet to be made. They need a disk that is over a quarter free.\n", sizeText(h.BytesShort))
	}
}

// verdict fails unless every row is known to have a copy within reach.
func (s clusterStatus) verdict() error {
	if s.Storage == nil {
		return errs.Unavailable.Errorf("the number of copies is unknown: %s", s.Problem)
	}
	if s.Storage.Migration != nil {
		return errs.Unavailable.Errorf("only administration is served until the upgrade has finished")
	}
	for _, r := range s.Storage.AtRisk {
		if r.UnavailableRows > 0 {
			return errs.Unavailable.Errorf("some rows have no copy within reach, as in %s: bring back their nodes or disks, or else %s", r.Ref, api.Remedy(r.Ref, r.Result))
		}
	}
	if s.Storage.MayBeUnavailable {
		return errs.Unavailable.Errorf("some rows may have no copy within reach, and there were too many to look at them all: bring back the nodes or disks that are out")
	}
	return nil
}
