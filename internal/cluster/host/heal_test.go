package host_test

import (
	"context"
	"os"
	"os/exec"
	"testing"
	"time"
)

// privateEnv marks a run of the test binary that has a network of its own.
const privateEnv = "CHIRPDB_TEST_PRIVATE_NETWORK"

// BenchmarkHeal times the first commit after every packet has been lost for 29 s, just
// past one of TCP's retries. A proxy cannot show this, since it acknowledges what it holds.
func BenchmarkHeal(b *testing.B) {
	if os.Getenv(privateEnv) == "" {
		cmd := exec.Command("unshare", "--map-root-user", "--net", must(os.Executable()), "-test.run=^$", "-test.bench=Heal", "-test.benchtime=1x")
		cmd.Env, cmd.Stdout = append(os.Environ(), privateEnv+"=1"), os.Stdout
		b.Skip("run in a network namespace, with error ", cmd.Run())
	}
	link := func(state string) { check(exec.Command("ip", "link", "set", "lo", state).Run()) }
	link("up")
	c := newCluster(b, 4)
	time.Sleep(3 * time.Second)
	for b.Loop() {
		link("down")
		time.Sleep(29 * time.Second)
		link("up")
		b.ReportMetric(timed(func() {
			c.await("a commit", func() bool {
				ctx, cancel := context.WithTimeout(b.Context(), time.Second)
				defer cancel()
				_, err := c.Catalog().Commit(ctx, nil)
				return err == nil
			})
		}).Seconds(), "s-to-commit")
	}
}
