package trust

import (
	"fmt"
	"time"
)

// A node's certificates have generations, which rise by one each time it is replaced. A restore that gives up a node may have
// lost every record of those, and so leaps to a generation that it takes from the time: firstDated, plus the seconds since 2026.
const (
	firstDated = 1 << 20
	lastDated  = Forever - 1<<20 // which leaves room for replacements

	generationBits = 31
)

// GenerationAt returns a generation beyond any that was issued before some time, if nodes are replaced less than once a second.
func GenerationAt(t time.Time) int {
	since := t.Sub(time.Date(2026, time.January, 1, 0, 0, 0, 0, time.UTC))
	return int(min(firstDated+max(int64(since/time.Second), 0), lastDated))
}

// generationName is the DNS name that only one generation of a node's certificates has, so that Excluding can single it out.
// Releases up to 0.3.0.dev0 gave every generation the name of the first.
func generationName(node, generation int) string {
	if generation == 0 {
		return NodeName(node)
	}
	return generationDomain(node, generation, 0)
}

// generationDomain has the names of the generations after the first that differ from one only in some low bits.
// Each other bit is a label, the highest last.
func generationDomain(node, generation, lowBits int) string {
	domain := fmt.Sprintf("%d.successor.chirpdb", node)
	for bit := generationBits - 1; bit >= lowBits; bit-- {
		domain = fmt.Sprintf("%d.%s", generation>>bit&1, domain)
	}
	return domain
}

// domainsBefore returns a few domains that have the names of all the generations before one, but for the first.
func domainsBefore(node, generation int) (domains []string) {
	if generation == Forever {
		return []string{generationDomain(node, 0, generationBits)}
	}
	for bit := range generationBits {
		if generation>>bit&1 == 1 {
			domains = append(domains, generationDomain(node, generation-1<<bit, bit))
		}
	}
	return domains
}
