package history

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Promise names one of those in docs/promises.md.
type Promise string

// The promises that a record can break.
const (
	Saved     Promise = "saved"     // what is acknowledged is never lost
	Faithful  Promise = "faithful"  // a read gives the samples that were sent
	Steady    Promise = "steady"    // a version's rows and checksum never change, even as it moves
	Right     Promise = "right"     // a result matches the reference
	Latest    Promise = "latest"    // versions come and go atomically, and every read sees the latest
	Once      Promise = "once"      // a key makes one job, and a job has one outcome
	Finishes  Promise = "finishes"  // work goes on through a fault, and a job ends done unless cancelled
	Clear     Promise = "clear"     // an error is of a kind that the call allows, and names what is unavailable
	Repaired  Promise = "repaired"  // every row gets two copies again
	Collected Promise = "collected" // files that nothing needs are deleted
)

// Violation is a broken promise, with the part of the record that shows it.
type Violation struct {
	Promise  Promise
	Reason   string
	Evidence []Op
}

func (v Violation) String() string {
	text := fmt.Sprintf("%s: %s", v.Promise, v.Reason)
	for _, op := range v.Evidence {
		text += "\n    " + op.String()
	}
	return text
}

type checker struct {
	ops   []Op
	found []Violation
}

func (c *checker) broke(p Promise, reason string, evidence ...Op) {
	c.found = append(c.found, Violation{p, reason, evidence})
}

// good returns the Ops of some kinds that succeeded, in the order of their returns.
func (c *checker) good(kinds ...Kind) []Op {
	return slices.DeleteFunc(slices.Clone(c.ops), func(op Op) bool { return op.Error != nil || !slices.Contains(kinds, op.Kind) })
}

// Violations returns every way in which a record breaks the promises.
func Violations(ops []Op) []Violation {
	c := &checker{ops: remembered(ops)}
	for _, rule := range []func(){c.deadlines, c.batches, c.descriptions, c.reads, c.jobs, c.versions, c.errors} {
		rule()
	}
	return c.found
}

// remembered leaves out what restores have given up, and the replies that may have shown it.
func remembered(ops []Op) []Op {
	kept := slices.Clone(ops)
	for _, restore := range ops {
		if restore.Kind == Rewound {
			kept = slices.DeleteFunc(kept, func(op Op) bool { return op.Kind != Missed && op.Return > restore.Call && op.Call < restore.Return })
		}
	}
	return kept
}

func (c *checker) deadlines() {
	for _, op := range c.good(Missed) {
		c.broke(op.Promise, fmt.Sprintf("at %.1f s, %s", op.Return.Seconds(), op.Note))
	}
}

// wasOutOfReach reports whether a batch that the cluster had on record was asked for while both its copies may have been away.
func (c *checker) wasOutOfReach(batch Op) bool {
	const rejoining = 10 * time.Second // for a node that has returned to serve again
	return batch.Again && slices.ContainsFunc(c.ops, func(fault Op) bool {
		return fault.TwoOut && fault.Call <= batch.Return && batch.Call <= fault.Return+rejoining
	})
}

// batches holds an ingest to what it has acknowledged: a later attempt is not
// asked for it again, and a later reader sees at least the unbroken prefix.
func (c *checker) batches() {
	acks, begun := map[client.Ref][]Op{}, c.begun()
	for _, op := range c.good(Batch) {
		for _, ack := range acks[op.Ref] {
			if ack.From == op.From && ack.Return < op.Call && !op.Earlier && !c.wasOutOfReach(op) {
				c.broke(Saved, "an acknowledged batch had to be sent again", ack, op)
			}
		}
		acks[op.Ref] = append(acks[op.Ref], op)
	}
	for _, op := range c.good(Info, List, Check, Close, Move) {
		for _, seen := range op.Seen {
			begin, ok := begun[seen.Ref]
			if !ok {
				continue
			}
			if least := prefix(acks[seen.Ref], begin.From, op.Call); seen.Samples < least {
				c.broke(Saved, fmt.Sprintf("%s lacks some of its first %d samples, which were acknowledged", seen.Ref, least), op)
			}
			if seen.Samples > begin.To || !seen.Open && seen.Samples != begin.To {
				c.broke(Faithful, fmt.Sprintf("%s is not as long as its source", seen.Ref), begin, op)
			}
		}
	}
}

func (c *checker) begun() map[client.Ref]Op {
	begun := map[client.Ref]Op{}
	for _, op := range c.good(Begin) {
		begun[op.Ref] = op
	}
	for _, op := range c.good(Close) {
		if begin, ok := begun[op.Ref]; ok && op.To > 0 {
			begin.To = min(begin.To, op.To)
			begun[op.Ref] = begin
		}
	}
	return begun
}

// prefix returns how far the batches acknowledged before a time run on from a sample.
func prefix(acks []Op, from int64, before time.Duration) int64 {
	for {
		i := slices.IndexFunc(acks, func(ack Op) bool { return ack.From == from && ack.Return < before })
		if i < 0 {
			return from
		}
		from = acks[i].To
	}
}

// descriptions requires every reply to agree on a version's rows and checksum.
// Those of an open ingest depend on its length, which never shrinks.
func (c *checker) descriptions() {
	type extent struct {
		client.Ref
		samples int64
	}
	type sighting struct {
		Seen
		op Op
	}
	first, longest, begun := map[extent]sighting{}, map[client.Ref]sighting{}, c.begun()
	for _, op := range c.good(Info, List, Check, Close, Move) {
		for _, seen := range op.Seen {
			at := extent{Ref: seen.Ref}
			if _, ingested := begun[seen.Ref]; ingested {
				at.samples = seen.Samples
			}
			if was, ok := first[at]; !ok {
				first[at] = sighting{seen, op}
			} else if was.Rows != seen.Rows || was.Checksum != seen.Checksum || was.Samples != seen.Samples {
				c.broke(Steady, fmt.Sprintf("two replies differ on %s", seen.Ref), was.op, op)
			}
			if was := longest[seen.Ref]; seen.Samples > was.Samples {
				longest[seen.Ref] = sighting{seen, op}
			} else if seen.Samples < was.Samples && was.op.Return < op.Call {
				c.broke(Latest, fmt.Sprintf("%s shrank", seen.Ref), was.op, op)
			}
		}
	}
}

// reads works out again what each read of an ingest should have given. A result
// must be near the reference of the job that made it, and the same each time.
func (c *checker) reads() {
	begun, made, first := c.begun(), map[client.Ref]Op{}, map[client.Ref]Op{}
	for _, op := range c.good(Job) {
		for _, ref := range op.Results {
			made[ref] = op
		}
	}
	for _, op := range c.good(Read) {
		if begin, ok := begun[op.Ref]; ok && op.Digest != begin.Noise.Digest(op.From, op.To) {
			c.broke(Faithful, "a read differs from what was sent", begin, op)
		}
		job, ok := made[op.Ref]
		switch was, again := first[op.Ref]; {
		case !ok:
		case op.Key != job.Key || op.Against == nil:
			c.broke(Right, "a version is not the result of the job that claims it", job, op)
		case op.Against.Err() != nil:
			c.broke(Right, op.Against.Err().Error(), job, op)
		case again && was.Digest != op.Digest:
			c.broke(Steady, "two reads of a result differ", was, op)
		default:
			first[op.Ref] = op
		}
	}
}

func (c *checker) jobs() {
	submitted, ended, cancelled := map[string]Op{}, map[string]Op{}, map[string]bool{}
	for _, op := range c.good(Submit) {
		if was, ok := submitted[op.Key]; ok && was.Job != op.Job {
			c.broke(Once, "one key made two jobs", was, op)
		}
		submitted[op.Key] = op
	}
	for _, op := range c.good(Cancel) {
		cancelled[op.Key] = true
	}
	for _, op := range c.good(Job, Cancel) {
		if was, ok := ended[op.Key]; ok && (was.State != op.State || !slices.Equal(was.Results, op.Results)) {
			c.broke(Once, "a job had two outcomes", was, op)
		}
		ended[op.Key] = op
		if op.Kind == Job && op.State != "done" && (op.State != "cancelled" || !cancelled[op.Key]) {
			c.broke(Finishes, "a job did not make its result", submitted[op.Key], op)
		}
	}
}

const (
	// Rebalance is the placement that only a signal's owner or an administrator may force.
	Rebalance = "rebalance"
	// AdminSuffix ends the name of a user who is an administrator.
	AdminSuffix = "-admin"
)

func (op Op) forcesRebalance() bool {
	return op.Kind == Submit && op.Request != nil && op.Request.Placement == Rebalance
}

// trespasses reports whether op forces a rebalance that its user has no right to. Names start with their owner's and a dot.
func (op Op) trespasses() bool {
	if !op.forcesRebalance() {
		return false
	}
	user, _, _ := strings.Cut(op.Request.Into, ".")
	return !strings.HasPrefix(op.Ref.Name, user+".") && !strings.HasSuffix(user, AdminSuffix)
}

// errors allows only what says to try again, and what the model of versions judges.
func (c *checker) errors() {
	for _, op := range c.ops {
		switch {
		case op.trespasses() && op.Error == nil:
			c.broke(Clear, "a forced rebalance of another user's signal was not refused", op)
		case op.trespasses() && op.failed(errs.Denied):
		case op.Error == nil, op.failed(errs.Unavailable), op.failed(errs.Overloaded):
		case op.failed(errs.NotFound) && slices.Contains(lookups, op.Kind):
		default:
			c.broke(Clear, "a sound request failed with "+string(op.Error.Kind), op)
		}
	}
}
