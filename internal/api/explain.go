package api

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"text/tabwriter"

	"github.com/dustin/go-humanize"
)

func size(bytes int64) string { return humanize.IBytes(uint64(max(0, bytes))) }

// Text renders the explanation for a terminal.
func (e Explanation) Text() string {
	var b strings.Builder
	fmt.Fprintf(&b, "Input: %s on %d of %s\n", size(e.InputBytes), e.Holders, countNodes(e.ClusterNodes))
	if e.WillCacheOn > 0 {
		fmt.Fprintf(&b, "Cache: to be filled on %s, for this signal's jobs\n", countNodes(e.WillCacheOn))
	} else if e.CachedOn > 0 {
		fmt.Fprintf(&b, "Cache: on %s\n", countNodes(e.CachedOn))
	}
	fmt.Fprintf(&b, "Nodes: %v\n", e.Rates)
	if e.Trunk > 0 {
		fmt.Fprintf(&b, "Rooms: two, joined by %.0f MB/s\n", e.Trunk/1e6)
	}
	fmt.Fprintf(&b, "Plan:  %s by %s on %s, %s, second copy %s\n", e.Placement, e.Method, countNodes(e.Nodes), seconds(e.PredictedSeconds), e.SecondCopy)
	fmt.Fprintf(&b, "Why:   %s\n\n", e.Why)

	const heading = "seconds\tcpu\tdisk\tnetwork\tqueue\twire\tspill\t"
	costs := func(c Cost) string {
		return fmt.Sprintf("%.3f\t%.3f\t%.3f\t%.3f\t%.3f\t%s\t%s\t", c.Seconds, c.CPU, c.Disk, c.Network, c.Queue, size(c.WireBytes), size(c.SpillBytes))
	}
	rows := []string{"\tplacement\tmethod\tcopy\tnodes\tprice\twork\t" + heading}
	for _, p := range e.Plans {
		mark := ""
		if p.Chosen {
			mark = "*"
		}
		rows = append(rows, fmt.Sprintf("%s\t%s\t%s\t%s\t%d\t%s\t%.3f\t%s", mark, p.placement(), p.Method, p.SecondCopy, p.Nodes, p.ifPriced(fmt.Sprintf("%.3f", p.Price)), p.Work, costs(p.Cost)))
	}
	rows = append(rows, "", "stage\ttasks\tnodes\t"+heading)
	for _, st := range e.Stages {
		rows = append(rows, fmt.Sprintf("%s\t%d\t%d\t%s", st.Name, st.Tasks, st.Nodes, costs(st.Predicted)))
	}
	table := tabwriter.NewWriter(&b, 0, 0, 2, ' ', tabwriter.AlignRight)
	_, _ = fmt.Fprintln(table, strings.Join(rows, "\n")) // a strings.Builder cannot fail
	_ = table.Flush()
	for _, r := range e.Refused {
		fmt.Fprintf(&b, "\nNot by %s: %s\n", r.Method, r.Reason)
	}
	return b.String()
}

// Motions renders the explanation as the rows of an SQL EXPLAIN: a tree with
// the last stage at the top, and a motion wherever data changes nodes.
func (e Explanation) Motions() []string {
	lines := []string{fmt.Sprintf("Commit  (method=%s placement=%s nodes=%d time=%s)", e.Method, e.Placement, e.Nodes, seconds(e.PredictedSeconds))}
	step := func(format string, args ...any) {
		lines = append(lines, strings.Repeat("   ", len(lines)-1)+"  ->  "+fmt.Sprintf(format, args...))
	}
	for _, st := range slices.Backward(e.Stages) {
		c, moved := st.Predicted, st.Predicted.WireBytes-st.SentCopies()
		if st.SentCopies() > 0 {
			step("Mirror Motion %d:%d  (bytes=%s)", st.Nodes, e.ClusterNodes, size(st.StoreBytes))
		}
		step("Stage %s  (tasks=%d nodes=%d time=%s cpu=%.3f disk=%.3f network=%.3f queue=%.3f)",
			st.Name, st.Tasks, st.Nodes, seconds(c.Seconds), c.CPU, c.Disk, c.Network, c.Queue)
		if moved > 1<<10 && st.Nodes == 1 {
			step("Gather Motion %d:1  (bytes=%s)", st.Sources, size(moved))
		} else if moved > 1<<10 {
			step("Redistribute Motion %d:%d  (bytes=%s)", st.Sources, st.Nodes, size(moved))
		}
	}
	if len(e.Plans) > 0 && e.Plans[0].MoveSeconds > 0 {
		step("Redistribute Motion %d:%d  (lasting, bytes=%s time=%s)", e.Holders, e.ClusterNodes, size(e.InputBytes), seconds(e.Plans[0].MoveSeconds))
	}
	step("Signal Scan  (nodes=%d bytes=%s)", e.Holders, size(e.InputBytes))
	lines = append(lines, "Why: "+e.Why)
	for _, p := range e.Plans {
		if !p.Chosen {
			lines = append(lines, fmt.Sprintf("Rejected: %s  (time=%s price=%s cpu=%.3f disk=%.3f network=%.3f queue=%.3f)",
				p.name(), seconds(p.Seconds), p.ifPriced(seconds(p.Price)), p.CPU, p.Disk, p.Network, p.Queue))
		}
	}
	for _, r := range e.Refused {
		lines = append(lines, fmt.Sprintf("Refused: %s: %s", r.Method, r.Reason))
	}
	return lines
}

// Unplaceable is the price of a plan whose nodes are all down, or that cannot fit the disks. JSON has no infinity.
const Unplaceable = math.MaxFloat64

// ifPriced returns the text of a plan's price, or a dash if it is Unplaceable.
func (p Plan) ifPriced(text string) string {
	if p.Price == Unplaceable {
		return "-"
	}
	return text
}

// Why sets the winner against the best plan that differs by more than width.
func Why(plans []Plan, uses int) string {
	won := plans[0]
	if len(plans) == 1 {
		return "It is the only plan that the request allows."
	}
	rival := plans[max(1, slices.IndexFunc(plans, func(p Plan) bool { return p.Placement != won.Placement }))]
	switch {
	case rival.Price == Unplaceable:
		return fmt.Sprintf("There is too little disk, or no node up, for %s.", rival.name())
	case won.Placement == Rebalance && rival.Placement != Rebalance:
		return fmt.Sprintf("The signal had %d recent jobs. Moving it once takes %s, and then each job takes %s instead of %s with %s.",
			uses, seconds(won.MoveSeconds), seconds(won.Seconds-won.MoveSeconds), seconds(rival.Seconds), rival.name())
	case won.Placement == Cache && won.MoveSeconds > 0 && rival.Placement != Cache:
		return fmt.Sprintf("Caching the rows takes %s, and then each job takes %s instead of %s with %s.",
			seconds(won.MoveSeconds), seconds(won.Seconds-won.MoveSeconds), seconds(rival.Seconds), rival.name())
	case rival.Seconds >= won.Seconds:
		return fmt.Sprintf("It takes %s, against %s for %s, which mostly waits for %s.",
			seconds(won.Seconds), seconds(rival.Seconds), rival.name(), rival.limit())
	default:
		return fmt.Sprintf("It takes %s. With %s it would be %s, but other jobs would lose more than this one gained.",
			seconds(won.Seconds), rival.name(), seconds(rival.Seconds))
	}
}

func (p Plan) name() string {
	name := fmt.Sprintf("%s by %s on %s", p.placement(), p.Method, countNodes(p.Nodes))
	if p.SecondCopy == Computed {
		name += " with the second copy computed"
	}
	return name
}

func (p Plan) placement() string {
	if p.Apart {
		return p.Placement + " apart"
	}
	return p.Placement
}

func (c Cost) limit() string {
	switch max(c.CPU, c.Disk, c.Network, c.Queue) {
	case c.Queue:
		return "other jobs"
	case c.Network:
		return "the network"
	case c.Disk:
		return "disks"
	default:
		return "processors"
	}
}

func countNodes(n int) string {
	if n == 1 {
		return "1 node"
	}
	return fmt.Sprintf("%d nodes", n)
}

func seconds(s float64) string {
	if s >= 10 {
		return fmt.Sprintf("%.1f s", s)
	}
	return fmt.Sprintf("%.3f s", s)
}
