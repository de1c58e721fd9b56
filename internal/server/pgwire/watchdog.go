package pgwire

import (
	"errors"
	"net"
	"os"
	"os/exec"
	"sync"
	"syscall"

	"golang.org/x/sys/unix"
)

// watchdogName is the first argument with which this program runs as a watchdog.
const watchdogName = "chirpdb-sql-watchdog"

// A watchdog is a child process that shares a port, and resets the connections that its node leaves waiting.
// It has a session of its own, so that it runs on when the node's process group is stopped.
type watchdog struct {
	// stop returns once the child has let go of the port.
	stop func()
	// accepts is a pipe that takes a byte for each connection that the node accepts. The child ends when it closes.
	accepts *os.File
}

func init() {
	if os.Args[0] == watchdogName {
		const firstExtraFile = 3
		watch(firstExtraFile, syscall.Stdin)
		os.Exit(0)
	}
}

func startWatchdog(l *net.TCPListener) (*watchdog, error) {
	var shared int // not from l.File, which would put the node's own port in blocking mode as it is handed on
	err := control(l, func(fd int) (err error) {
		shared, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	})
	if err != nil {
		return nil, err
	}
	port := os.NewFile(uintptr(shared), "SQL port")
	defer port.Close()
	stdin, accepts, err := os.Pipe()
	if err != nil {
		return nil, err
	}
	defer stdin.Close()
	cmd := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{watchdogName}, Env: append(os.Environ(), "GOMAXPROCS=1"),
		Stdin: stdin, ExtraFiles: []*os.File{port}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	if err := cmd.Start(); err != nil {
		return nil, errors.Join(err, accepts.Close())
	}
	stop := func() { _, _, _ = accepts.Close(), cmd.Process.Kill(), cmd.Wait() } // it has nothing to save or to report
	return &watchdog{sync.OnceFunc(stop), accepts}, nil
}

// accepted tells the child that the node is running. It never waits, even for a child that has stopped reading.
func (w *watchdog) accepted() {
	_ = control(w.accepts, func(fd int) error {
		_, err := unix.Write(fd, []byte{0})
		return err
	})
}

// watch is the child's work. It returns when the node has gone.
func watch(port, accepts int) {
	const patienceMillis, forever = (quietSeconds + probes) * 1000, -1
	for news := make([]byte, 4096); ; {
		readable(forever, port, accepts)
		if !readable(patienceMillis, accepts) {
			resetWaiting(port)
		} else if n, _ := unix.Read(accepts, news); n == 0 {
			return
		}
	}
}

// readable waits until any of some descriptors can be read, and reports whether that was in time.
func readable(millis int, fds ...int) bool {
	var polls []unix.PollFd
	for _, fd := range fds {
		polls = append(polls, unix.PollFd{Fd: int32(fd), Events: unix.POLLIN})
	}
	for {
		if ready, err := unix.Poll(polls, millis); !errors.Is(err, unix.EINTR) {
			return ready > 0
		}
	}
}

// resetWaiting resets every connection that waits at a port, which does not block.
func resetWaiting(port int) {
	for {
		conn, _, err := unix.Accept(port)
		if err != nil {
			return
		}
		_, _ = unix.SetsockoptLinger(conn, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1}), unix.Close(conn) // the client may have gone
	}
}
