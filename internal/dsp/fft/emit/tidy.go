package emit

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// These passes work on the lines of one kernel, in which each of Let's names is assigned once.

var (
	names = regexp.MustCompile(`\bv\d+\b`)
	let   = regexp.MustCompile(`^(v\d+) := (.*)$`)
	fused = regexp.MustCompile(`^(v\d+) := (v\d+)\.MulAdd\((v\d+), (.*)\)$`)
)

// dropUnused removes the values that nothing uses.
func dropUnused(lines []string) (kept []string) {
	used := map[string]bool{}
	for _, line := range slices.Backward(lines) {
		if m := let.FindStringSubmatch(line); m != nil && !used[m[1]] {
			continue
		}
		for _, name := range names.FindAllString(line, -1) {
			used[name] = true
		}
		kept = append(kept, line)
	}
	slices.Reverse(kept)
	return kept
}

// spareCopies rewrites each MulAdd whose receiver is needed later. On x86 the instruction
// overwrites that register, and Go 1.27 makes its copy only in the first 15 of the 31, spilling
// even while others are free. So the code overwrites the other factor if that is done with, or
// else copies by adding zero.
func (e *Emitter) spareCopies(lines []string) []string {
	if e.Lanes < 8 {
		return lines
	}
	last, madeAt, depth := map[string]int{}, map[string]int{}, 0
	for i, line := range lines {
		for _, name := range names.FindAllString(line, -1) {
			if _, ok := madeAt[name]; !ok {
				madeAt[name] = depth
			}
			if last[name] = max(last[name], i); depth > madeAt[name] { // a loop needs it again
				last[name] = len(lines)
			}
		}
		depth += strings.Count(line, "{") - strings.Count(line, "}")
	}
	doubles := map[string]bool{} // the values of type Vd
	for i, line := range lines {
		if m := let.FindStringSubmatch(line); m != nil && !strings.Contains(m[2], "Float32") {
			doubles[m[1]] = strings.Contains(m[2], "Vd") || doubles[names.FindString(m[2])]
		}
		switch m := fused.FindStringSubmatch(line); {
		case m == nil || last[m[2]] == i:
		case last[m[3]] == i:
			lines[i] = fmt.Sprintf("%s := %s.MulAdd(%s, %s)", m[1], m[3], m[2], m[4])
		case e.Lanes == 16 && !doubles[m[2]]:
			lines[i] = fmt.Sprintf("%s := %s.Add(Vf{}).MulAdd(%s, %s)", m[1], m[2], m[3], m[4])
		}
	}
	return lines
}

// joinLets puts independent neighbours on one line, which makes the files a third as long.
// The compiler tells the order of columns apart only up to the 255th.
func joinLets(lines []string) (joined []string) {
	var left, right []string
	text := func() string { return strings.Join(left, ", ") + " := " + strings.Join(right, ", ") }
	onThisLine := func(name string) bool { return slices.Contains(left, name) }
	for _, line := range append(lines, "") {
		m := let.FindStringSubmatch(line)
		if len(left) > 0 && (m == nil || len(text())+len(line) > 160 || slices.ContainsFunc(names.FindAllString(m[2], -1), onThisLine)) {
			joined, left, right = append(joined, text()), nil, nil
		}
		if m != nil {
			left, right = append(left, m[1]), append(right, m[2])
		} else if line != "" {
			joined = append(joined, line)
		}
	}
	return joined
}
