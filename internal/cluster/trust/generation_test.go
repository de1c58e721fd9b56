package trust

import (
	"crypto/x509"
	"encoding/pem"
	"testing"
	"time"
)

func TestAFewExclusionsCoverEveryEarlierGeneration(t *testing.T) {
	a := newAuthorities().nodes
	dated := GenerationAt(time.Date(2031, time.March, 5, 6, 7, 8, 0, time.UTC))
	for _, good := range []int{dated, dated + 1, 1 << 30, 1<<30 - 1, GenerationAt(time.Time{}), GenerationAt(time.Unix(1<<40, 0)), Forever} {
		ca, roots := must(a.Excluding(Withdrawn{1: good}, nil)), x509.NewCertPool()
		if !roots.AppendCertsFromPEM(ca) || len(ca) > 4096 {
			t.Fatalf("for generation %d the file has %d bytes", good, len(ca))
		}
		believed := func(node, generation int) bool {
			block, _ := pem.Decode(must(a.IssueNode(node, generation)).Cert)
			_, err := must(x509.ParseCertificate(block.Bytes)).Verify(x509.VerifyOptions{Roots: roots})
			return err == nil
		}
		generations := []int{0, 1, 2, 17, good}
		for bit := range generationBits {
			generations = append(generations, good-1<<bit, good+1<<bit, good^1<<bit)
		}
		for _, generation := range generations {
			if generation < 0 || generation >= Forever {
				continue
			}
			if believed(1, generation) != (generation >= good) || !believed(11, generation) {
				t.Errorf("node 1 is good from generation %d, but of generation %d Go believes its own: %t, and another node's: %t",
					good, generation, believed(1, generation), believed(11, generation))
			}
		}
	}
}
