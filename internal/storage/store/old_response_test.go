package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/astro/dump"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// withOldResponse is a cluster as 0.3.0 left it, in which filtered came from raw and a response of 0.2.0, and heir from filtered.
// If the response is untraced, it came from a deleted step, which may have used the observation crab. Otherwise it came from crab.
func withOldResponse(t *testing.T, untraced bool) (_ *cluster, dumps map[string]dump.Head, pieces [][]byte) {
	c := newCluster(t, 2).withProjects()
	c.storeOld("raw", observed("B1937", 1400, 10), 1)
	c.storeOld("crab", observed("B0531", 430, 99), 1)
	behind := map[bool]string{true: "step", false: "crab"}[untraced]
	c.storeOldResult("response", observed("B0329", 800, 50), behind)
	c.commit(catalog.PutJSON("table/name/step", version.Head{Owner: ann.Name, Last: 1}))
	c.upgrade()
	c.derive("filtered", "raw", "response")
	c.derive("heir", "filtered")
	dumps = map[string]dump.Head{}
	for _, name := range []string{"filtered", "heir"} {
		dumps[name], pieces = c.dumpHere(name)
	}
	start := c.peek("raw").Start
	c.forgetIDs()
	for name, input := range map[string]string{"filtered": "raw", "heir": "filtered"} {
		v, err := c.stores[0].Resolve(c.ctx, name)
		c.must(err)
		v.Made = &api.Provenance{Release: "0.3.0", Input: signal.Ref{Name: input, Version: 1}, RecordingStart: &start}
		if v.Sources, v.Embargoes = []string{"raw", "response", behind}, nil; name == "filtered" {
			v.Made.Response = signal.Ref{Name: "response", Version: 1}
		} else {
			v.Sources = append(v.Sources, "filtered@1")
		}
		c.commit(v.Put())
		head := dumps[name]
		head.Release, head.IDs, head.Signal.Made, head.Signal.Embargoes, head.Signal.Access = "0.3.0", v.IDs(), v.Made, nil, api.Access{}
		dumps[name] = head
	}
	return c, dumps, pieces
}

func TestAResultOfAnEarlierReleaseEscapesNoEmbargoThroughAResponse(t *testing.T) {
	for _, test := range []struct {
		name, result string
		deleted      []string
		untraced     bool
	}{
		{"that is kept", "filtered", nil, true},
		{"that has gone", "filtered", []string{"response"}, true},
		{"of a step that has gone", "heir", []string{"filtered"}, true},
		{"that has gone with its step and the recording", "heir", []string{"response", "filtered", "raw"}, true},
		{"whose origin is known", "heir", []string{"filtered", "raw"}, false},
	} {
		t.Run(test.name, func(t *testing.T) {
			memnet.Test(t, func(t *testing.T) {
				c, dumps, pieces := withOldResponse(t, test.untraced)
				for _, name := range test.deleted {
					c.miscounted = true // its holding stays
					c.commit(catalog.Delete(version.RefKey(version.RecordPrefix, signal.Ref{Name: name, Version: 1})))
				}
				c.upgrade()
				id := c.beginLoad(dumps[test.result], "loaded")
				c.loadPieces(id, 0, pieces)
				c.must(second(c.stores[0].FinishLoad(c.ctx, ann, id)))

				expect := func(who api.Caller, reads bool) {
					t.Helper()
					c.expectReaders(who, map[string]bool{test.result: reads, "loaded": reads})
				}
				expect(eve, !test.untraced)
				expect(ann, true)
				c.must(c.setProject(ann, "crab", "bob"))
				expect(eve, false)
			})
		})
	}
}

func TestAResultOfAnEarlierReleaseEscapesNoEmbargoThroughAResponseWhoseNameWasTaken(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, dumps, pieces := withOldResponse(t, true)
		// In this history 0.2.0 made filtered, and then gave the name of its response to a recording.
		for _, name := range []string{"filtered", "response"} {
			c.miscounted = true // its holding stays
			c.commit(catalog.Delete(version.RefKey(version.RecordPrefix, signal.Ref{Name: name, Version: 1})))
		}
		w := c.oldWriter(observed("B1133", 150, 500))
		c.commit(w.version("response", 2, 0, []replica.Piece{w.piece(0)}, false)...)
		v, err := c.stores[0].LoadRecord(c.ctx, signal.Ref{Name: "heir", Version: 1})
		c.must(err)
		v.Sources = []string{"filtered", "raw", "response@1"}
		c.commit(v.Put())
		head := dumps["heir"]
		head.IDs = v.IDs()
		c.upgrade()
		id := c.beginLoad(head, "loaded")
		c.loadPieces(id, 0, pieces)
		c.must(second(c.stores[0].FinishLoad(c.ctx, ann, id)))
		c.expectReaders(eve, map[string]bool{"heir": false, "loaded": false})
		c.expectReaders(ann, map[string]bool{"heir": true, "loaded": true})
	})
}
