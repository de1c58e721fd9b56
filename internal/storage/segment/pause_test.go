package segment_test

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
)

// pausingDisk asks for its process to be paused during the first probe after it is armed. The end of standard input says that the pause is over.
type pausingDisk struct {
	segment.Disk
	armed atomic.Bool
}

func (d *pausingDisk) Size(name string) (int64, error) {
	if d.armed.Swap(false) {
		fmt.Println("pause")
		_, _ = io.Copy(io.Discard, os.Stdin)
		time.Sleep(disk.HangLimit / 2) // within the limit, but too late to race with a timer that ran out meanwhile
	}
	return d.Disk.Size(name)
}

// The process is really stopped, since on a fake clock a pause is the same as a slow disk.
func TestAPauseOfItsProcessDoesNotFailADiskInRealTime(t *testing.T) {
	const child = "CHIRPDB_TEST_PAUSED_PROBE"
	if os.Getenv(child) != "" {
		d := &pausingDisk{Disk: segmenttest.NewDisk()}
		s := open(d)
		d.armed.Store(true)
		s.Probe()
		fmt.Println(s.Status().Failure)
		return
	}
	t.Parallel()
	cmd := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	cmd.Env, cmd.Stderr = append(os.Environ(), child+"=1"), os.Stderr
	stdin, inErr := cmd.StdinPipe()
	stdout, outErr := cmd.StdoutPipe()
	if err := errors.Join(inErr, outErr, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	lines := bufio.NewReader(stdout)
	if line, err := lines.ReadString('\n'); line != "pause\n" {
		t.Fatalf("the process says %q, %v", line, err)
	}
	stopErr := cmd.Process.Signal(syscall.SIGSTOP)
	time.Sleep(disk.HangLimit + 100*time.Millisecond)
	if err := errors.Join(stopErr, cmd.Process.Signal(syscall.SIGCONT), stdin.Close()); err != nil {
		t.Fatal(err)
	}
	out, err := io.ReadAll(lines)
	if err := errors.Join(err, cmd.Wait()); err != nil {
		t.Fatalf("%v: %s", err, out)
	}
	if failure, _, _ := strings.Cut(string(out), "\n"); failure != "<nil>" {
		t.Fatal(failure)
	}
}
