package detect

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/kestrel-ridge/chirpdb/internal/dsp/flow"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/proof"
	"github.com/kestrel-ridge/chirpdb/internal/dsp/recipe"
)

// mostCleared is the share of a result's weight that may be cleared beside gaps without a warning.
const mostCleared = 0.1

// clearing ends a task's proof. It has the sum of the weights that the task stores in one result, before and after it cleared any.
type clearing struct {
	Result        int32
	Before, After float32
}

// clearingKey is that of a task's *clearing in its context.
type clearingKey struct{}

type countsCleared struct{ flow.Program }

// CountingCleared returns a program whose proofs also hold what ClearedWarnings needs. It must be the outermost.
func CountingCleared(p flow.Program, r *recipe.Recipe) flow.Program {
	if !r.ChecksLeaks() {
		return p
	}
	return countsCleared{p}
}

func (p countsCleared) Run(ctx context.Context, task flow.Task, env flow.Env) (flow.Proof, error) {
	var c clearing
	inner, err := p.Program.Run(context.WithValue(ctx, clearingKey{}, &c), task, env)
	if err != nil {
		return nil, err
	}
	return binary.Append(inner, binary.LittleEndian, c)
}

func (p countsCleared) Check(proofs [][]flow.Proof) error {
	inner := make([][]flow.Proof, len(proofs))
	for stage := range proofs {
		for _, whole := range proofs[stage] {
			rest, _, ok := cutClearing(whole)
			if !ok {
				return proof.Failed("a task's proof is cut short")
			}
			inner[stage] = append(inner[stage], rest)
		}
	}
	return p.Program.Check(inner)
}

func cutClearing(p flow.Proof) (rest flow.Proof, c clearing, ok bool) {
	at := max(0, len(p)-binary.Size(c))
	_, err := binary.Decode(p[at:], binary.LittleEndian, &c)
	return p[:at], c, err == nil
}

// clearUntrusted clears those of some means of a result that gaps would have moved, and counts their weight.
func clearUntrusted(ctx context.Context, r *recipe.Recipe, result int, m finished) error {
	if c, counts := ctx.Value(clearingKey{}).(*clearing); counts {
		c.Result, c.Before = int32(result), c.Before+m.totalWeight()
		defer func() { c.After += m.totalWeight() }()
	}
	if err := clearImbalanced(ctx, r, result, m); err != nil {
		return err
	}
	return clearLeaky(ctx, r, result, m)
}

// ClearedWarnings returns one for each result that has lost much valid data beside gaps, given proofs that have passed their Check.
func ClearedWarnings(r *recipe.Recipe, proofs [][]flow.Proof) map[int]string {
	if !r.ChecksLeaks() {
		return nil
	}
	before, after := map[int]float64{}, map[int]float64{}
	for _, stage := range proofs {
		for _, p := range stage {
			_, c, _ := cutClearing(p)
			before[int(c.Result)] += float64(c.Before)
			after[int(c.Result)] += float64(c.After)
		}
	}
	warnings := map[int]string{}
	for result, all := range before {
		if cleared := all - after[result]; cleared > mostCleared*all {
			warnings[result] = fmt.Sprintf("%.0f%% of the valid data have no weight, since the gaps or zapped times beside them would have given false values: "+
				"another number of --channels, fewer --bins or a greater --average may keep more", 100*cleared/all)
		}
	}
	return warnings
}
