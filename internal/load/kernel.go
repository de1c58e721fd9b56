package load

import (
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"
	"github.com/zeebo/xxh3"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/internal/segment"
)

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
	received, sent     float64 // apart from loopback
}

// device returns the device of a directory and its free bytes.
func device(dir string) (id uint64, free int64, err error) {
	var file unix.Stat_t
	free, _, err = segment.Space(dir)
	if err := errors.Join(err, unix.Stat(dir, &file)); err != nil {
		return 0, 0, fmt.Errorf("%s: %w", dir, err)
	}
	return uint64(file.Dev), free, nil //nolint:unconvert // the types differ by platform
}

// readCounters returns what it could read, with an error for the rest.
func readCounters(devices map[uint64]int64) (counters, error) {
	c := counters{at: time.Now(), busy: map[int64]float64{}}
	fs, errFS := procfs.NewDefaultFS()
	block, errBlock := blockdevice.NewDefaultFS()
	self, errSelf := procfs.Self()
	if err := errors.Join(errFS, errBlock, errSelf); err != nil {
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

	disks, errDisks := block.ProcDiskstats()
	for _, d := range disks {
		if _, ours := devices[unix.Mkdev(d.MajorNumber, d.MinorNumber)]; ours {
			c.diskBusy += float64(d.IOsTotalTicks) / 1000 / float64(len(devices))
			c.diskWait += float64(d.WeightedIOTicks) / 1000 / float64(len(devices))
			c.diskBytes += float64(d.ReadSectors+d.WriteSectors) * 512
		}
	}
	return c, errors.Join(errStat, errStatus, errOwn, errIO, errDisks, c.readLink())
}

// readLink takes the busiest link, since a bond or a bridge repeats its members' bytes.
func (c *counters) readLink() error {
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

// cpuShare is the part of its processors that the node would get if it used
// cores of them, against the threads of other programs. It also returns the
// mean number of its own runnable threads.
//
// carrying is the processor time that the node's traffic took outside its process.
//
// Busy time cannot tell one rival on a processor from ten. The run queue can,
// but is counted for the whole machine, so its excess is laid on the
// processors that were full.
func cpuShare(from, to *counters, cores int, carrying float64) (share, own float64) {
	seconds := to.at.Sub(from.at).Seconds()
	use := func(cpu int64) float64 { return min(1, (to.busy[cpu]-from.busy[cpu])/seconds) }
	const full = 0.85
	var machine, fullOnMachine, ours, fullOfOurs float64
	for cpu := range to.busy {
		if machine += use(cpu); use(cpu) > full {
			fullOnMachine++
		}
	}
	for _, cpu := range to.allowed {
		if ours += use(int64(cpu)); use(int64(cpu)) > full {
			fullOfOurs++
		}
	}
	if ours <= 0 {
		return 1, 0
	}
	waiting := max(0, (from.runnable+to.runnable)/2-machine) * fullOfOurs / max(1, fullOnMachine)
	foreign := max(0, 1-(to.ownCPU-from.ownCPU+carrying)/seconds/ours)
	// A program that has just ended is still in the busy time, but not in the queue.
	rivals := min(foreign*(ours+waiting), to.runnable+(to.stolen-from.stolen)/seconds)
	return min(1, float64(len(to.allowed))/(float64(cores)+rivals)), (1 - foreign) * (ours + waiting)
}

// foreignCPU is the time that the node's processors spent outside its process.
func foreignCPU(from, to *counters) float64 {
	busy := 0.0
	for _, cpu := range to.allowed {
		busy += to.busy[int64(cpu)] - from.busy[int64(cpu)]
	}
	return max(0, busy-(to.ownCPU-from.ownCPU))
}

// quietDisk is the traffic of others, in bytes a second, that a file system
// makes by itself in freeing a dropped signal.
const quietDisk = 4e6

// diskShare is the same for the node's devices. One program can keep many
// requests waiting, so a deep queue counts as two rivals at most.
func diskShare(from, to *counters) float64 {
	bytes := to.diskBytes - from.diskBytes
	if bytes-(to.ownDisk-from.ownDisk) < quietDisk*to.at.Sub(from.at).Seconds() {
		return 1
	}
	busy := to.diskBusy - from.diskBusy
	rivals := min(2*busy, max(busy, to.diskWait-from.diskWait)) / to.at.Sub(from.at).Seconds()
	return 1 / (1 + rivals*max(0, 1-(to.ownDisk-from.ownDisk)/bytes))
}

// linkRate is the bytes a second in the busier direction.
func linkRate(from, to *counters) float64 {
	return max(0, to.received-from.received, to.sent-from.sent) / to.at.Sub(from.at).Seconds()
}

// machineID is the same for processes that share a kernel and a network.
// Machines cloned from one image can have the same name, but not the same
// addresses.
func machineID() uint64 {
	name, _ := os.Hostname()         // either is enough
	addrs, _ := net.InterfaceAddrs() // without the other
	return xxh3.HashString(fmt.Sprint(name, addrs))
}
