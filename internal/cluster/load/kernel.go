package load

import (
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/base/monotonic"
)

// kernel is the Machine that the process runs on.
type kernel struct{}

// counters is one reading of the kernel's running totals. Times are seconds.
type counters struct {
	at       time.Time
	busy     map[int64]float64 // by processor, stolen time included
	allowed  []uint64          // the processors that this process may use
	runnable float64           // threads on the whole machine, at this instant
	ownCPU   float64
	resident float64 // bytes of this process
	passed   float64 // bytes that it read and wrote, in files and sockets
	stolen   float64 // from the whole machine, by its host

	diskBusy, diskWait float64 // means over the node's devices; wait counts each request
	diskBytes, ownDisk float64
	diskRequests       float64
	devices            int
	received, sent     float64 // apart from loopback
}

// readCounters returns what it could read, with an error for the rest.
func (k kernel) readCounters(devices map[uint64]bool) (counters, error) {
	c := counters{at: monotonic.Now(), busy: map[int64]float64{}, devices: len(devices)}
	fs, errFS := procfs.NewDefaultFS()
	self, errSelf := procfs.Self()
	if err := errors.Join(errFS, errSelf); err != nil {
		return c, err
	}
	stat, errStat := fs.Stat()
	for cpu, t := range stat.CPU {
		c.busy[cpu] = t.User + t.Nice + t.System + t.IRQ + t.SoftIRQ + t.Steal
	}
	c.stolen = stat.CPUTotal.Steal
	c.runnable = max(0, float64(stat.ProcessesRunning)-1) // less the thread that asks
	status, errStatus := self.NewStatus()
	own, errOwn := self.Stat()
	io, errIO := self.IO()
	c.allowed, c.ownCPU, c.ownDisk = status.CpusAllowedList, own.CPUTime(), float64(io.ReadBytes+io.WriteBytes)
	c.resident, c.passed = float64(own.ResidentMemory()), float64(io.RChar+io.WChar)

	disks, errDisks := os.ReadFile("/proc/diskstats")
	c.addDisks(string(disks), devices)
	return c, errors.Join(errStat, errStatus, errOwn, errIO, errDisks, k.readLink(&c))
}

// addDisks takes in some devices' lines of /proc/diskstats. A machine may have hundreds of others, which are not worth parsing.
func (c *counters) addDisks(text string, devices map[uint64]bool) {
	const major, minor, reads, sectorsRead, writes, sectorsWritten, busyMs, waitMs = 0, 1, 3, 5, 7, 9, 12, 13
	var fields []string
	number := func(field int) float64 {
		n, _ := strconv.ParseUint(fields[field], 10, 64) // the kernel wrote it
		return float64(n)
	}
	for line := range strings.Lines(text) {
		fields = slices.AppendSeq(fields[:0], strings.FieldsSeq(line))
		if len(fields) > waitMs && devices[unix.Mkdev(uint32(number(major)), uint32(number(minor)))] {
			c.diskBusy += number(busyMs) / 1000 / float64(len(devices))
			c.diskWait += number(waitMs) / 1000 / float64(len(devices))
			c.diskBytes += (number(sectorsRead) + number(sectorsWritten)) * 512
			c.diskRequests += number(reads) + number(writes)
		}
	}
}

// readLink takes the busiest link, since a bond or a bridge repeats its members' bytes.
func (kernel) readLink(c *counters) error {
	fs, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	links, err := fs.NetDev()
	for name, link := range links {
		if name != "lo" {
			c.received, c.sent = max(c.received, float64(link.RxBytes)), max(c.sent, float64(link.TxBytes))
		}
	}
	return err
}

// id is the same for processes that share a kernel and a network.
// Machines cloned from one image can have the same name, but not the same
// addresses.
func (kernel) id() uint64 {
	name, _ := os.Hostname()         // either is enough
	addrs, _ := net.InterfaceAddrs() // without the other
	return xxh3.HashString(fmt.Sprint(name, addrs))
}
