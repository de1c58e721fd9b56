package sql_test

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/sys/unix"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/knownbug"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog/catalogtest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc/rpctest"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/server/clustertest"
	"github.com/kestrel-ridge/chirpdb/internal/server/pgwire"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
)

// These tests are of which nodes the drivers pass over, and which they believe.

// connectByAsyncpg returns "connected", or the name of the exception.
func connectByAsyncpg(t *testing.T, url string, seconds int) string {
	python := cmp.Or(os.Getenv("CHIRPDB_PYTHON"), "python3")
	need(t, python, "-c", "import asyncpg")
	return strings.TrimSpace(output(t, "", python, "testdata/connect.py", url, fmt.Sprint(seconds)))
}

// listenAsNode returns a SQL port, and the address of the node that would have it.
func listenAsNode(t *testing.T) (net.Listener, config.Address) {
	address := config.Address(fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, config.PortsPerNode)))
	port, err := pgwire.Listen(address.SQL())
	must(t, err)
	t.Cleanup(func() { _ = port.Close() })
	return port, address
}

func TestAsyncpgPassesOverAPausedNode(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 3, 1)
	admin, err := config.OpenCredential(c.UserDir(config.Admin))
	must(t, err)
	_, paused := listenAsNode(t) // the kernel takes its connections, and nothing answers
	if got := connectByAsyncpg(t, admin.URL(paused, c.Nodes[0].Address), 8); got != "connected" {
		t.Errorf("with the paused node first, asyncpg gives %s", got)
	}

	t.Run("and a silent machine", func(t *testing.T) {
		port, silent := listenAsNode(t)
		socket, err := port.(syscall.Conn).SyscallConn()
		must(t, err)
		dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET | unix.BPF_K}}
		var filtering error
		must(t, socket.Control(func(fd uintptr) {
			filtering = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		}))
		if errors.Is(filtering, unix.EPERM) {
			t.Skip("dropping packets needs CAP_NET_ADMIN")
		}
		must(t, filtering)
		var broken error
		switch got := connectByAsyncpg(t, admin.URL(silent, c.Nodes[0].Address), 8); got { // the string allows each node 5 s
		case "TimeoutError":
			broken = errors.New("it was still waiting for the first node after 8 s")
		case "connected":
		default:
			t.Fatal(got)
		}
		knownbug.Expect(t, "asyncpg waits for a first node whose machine is silent", broken)
	})
}

// replaced is a machine that has been replaced, but still has its node's address.
type replaced struct {
	*config.NodeDir
	port net.Listener
	// before and after are connection strings with a user's ca.pem from those times.
	before, after string
}

func newReplaced(t *testing.T, format func(*config.Credential, ...config.Address) (string, error)) replaced {
	port, address := listenAsNode(t)
	c, err := config.InitLocal(t.TempDir(), 3, 1, address.Port(), config.Local{})
	must(t, err)
	old, err := config.OpenNode(c.NodeDir(0))
	must(t, err)
	handedOut := filepath.Join(t.TempDir(), "admin")
	must(t, os.CopyFS(handedOut, os.DirFS(c.UserDir(config.Admin))))
	must(t, c.ReplaceNode(0, "", func(config.Node) error { return nil }))
	urlOf := func(dir string) string {
		credential, err := config.OpenCredential(dir)
		must(t, err)
		url, err := format(credential, address)
		must(t, err)
		return url
	}
	return replaced{old, port, urlOf(handedOut), urlOf(c.UserDir(config.Admin))}
}

// askPassword asks the next client for its password in clear, and returns it, or "" if the client refuses.
func (r replaced) askPassword() string {
	socket, err := r.port.Accept()
	if err != nil {
		return ""
	}
	defer socket.Close()
	_, _ = pgproto3.NewBackend(socket, socket).ReceiveStartupMessage() // which asks for TLS
	_, _ = socket.Write([]byte("S"))
	conn := tls.Server(socket, &tls.Config{Certificates: r.Identity.Server().Certificates})
	client := pgproto3.NewBackend(conn, conn)
	if _, err := client.ReceiveStartupMessage(); err != nil {
		return ""
	}
	client.Send(&pgproto3.AuthenticationCleartextPassword{})
	_ = client.Flush()
	reply, _ := client.Receive()
	if m, ok := reply.(*pgproto3.PasswordMessage); ok {
		return m.Password
	}
	return ""
}

// withPassword makes the string of `cluster url --with-password`.
func withPassword(c *config.Credential, nodes ...config.Address) (string, error) {
	return c.URL(nodes...), nil
}

// leakByAsyncpg requires that asyncpg refuses the machine with the new ca.pem. It returns an error if it gives its password with the old one.
func (r replaced) leakByAsyncpg(t *testing.T) error {
	try := func(url string) (outcome, password string) {
		heard := make(chan string, 1)
		go func() { heard <- r.askPassword() }()
		return connectByAsyncpg(t, url, 60), <-heard
	}
	if outcome, password := try(r.after); outcome != "SSLCertVerificationError" || password != "" {
		t.Fatalf("with the new ca.pem, asyncpg gives %s, and the password %q", outcome, password)
	}
	if _, password := try(r.before); password != "" {
		return errors.New("with the old ca.pem, asyncpg gave its password")
	}
	return nil
}

func TestAsyncpgKeepsItsPasswordFromAWithdrawnNode(t *testing.T) {
	must(t, newReplaced(t, (*config.Credential).CertificateURL).leakByAsyncpg(t))
}

func TestAsyncpgKeepsAPasswordInItsStringFromAWithdrawnNode(t *testing.T) {
	knownbug.Expect(t, "SQL clients with an old ca.pem believe a withdrawn node", newReplaced(t, withPassword).leakByAsyncpg(t))
}

// connectByJDBC returns a line for each URL, with the session's user or the cause of the failure.
func connectByJDBC(t *testing.T, urls ...string) string {
	jar := cmp.Or(os.Getenv("PGJDBC"), "/usr/share/java/postgresql.jar")
	need(t, "javac", "-version")
	need(t, "test", "-e", jar)
	return output(t, "", append([]string{"java", "-cp", jar, "testdata/Connect.java"}, urls...)...)
}

func TestJDBCRefusesAWithdrawnNode(t *testing.T) {
	t.Parallel()
	r := newReplaced(t, (*config.Credential).JDBCURL)
	go r.askPassword()
	if got := connectByJDBC(t, r.after); got != "SSLHandshakeException\n" {
		t.Errorf("with the new ca.pem, JDBC gives %s", got)
	}
}

// The user's ca.pem excludes a node, and was copied along with a key that others can read.
func TestEveryDriverLogsInByCertificate(t *testing.T) {
	t.Parallel()
	c := clustertest.Start(t, 4, 1)
	chirpdb := func(dir string, args ...string) string {
		return strings.TrimSpace(output(t, "", append([]string{clustertest.Binary(t), "--cluster", dir}, args...)...))
	}
	before, after := filepath.Join(t.TempDir(), "before"), filepath.Join(t.TempDir(), "a b&c+d")
	must(t, os.CopyFS(before, os.DirFS(c.UserDir(config.Admin))))
	chirpdb(c.Dir, "cluster", "remove", "3")
	must(t, os.CopyFS(after, os.DirFS(c.UserDir(config.Admin))))
	must(t, os.Chmod(filepath.Join(after, "user.key"), 0o644))
	url := chirpdb(after, "cluster", "url")

	t.Run("psql", func(t *testing.T) {
		need(t, "psql", "--version")
		contains(t, output(t, "", "psql", url, "-wXAtc", "SELECT current_user"), config.Admin)
	})
	t.Run("asyncpg", func(t *testing.T) { contains(t, connectByAsyncpg(t, url, 60), "connected") })
	t.Run("JDBC", func(t *testing.T) {
		if got := connectByJDBC(t, chirpdb(after, "cluster", "url", "--jdbc"), chirpdb(before, "cluster", "url", "--jdbc")); got != "admin\nadmin\n" {
			t.Error(got)
		}
	})
	t.Run("an old directory leaves out the withdrawn node", func(t *testing.T) {
		old, err := client.Open(before)
		must(t, err)
		defer old.Close()
		url, err := old.SQLCertificateURL(t.Context())
		must(t, err)
		parsed, err := pgconn.ParseConfig(url)
		if must(t, err); len(parsed.Fallbacks) != 2 {
			t.Errorf("three nodes are left, and the string is %s", url)
		}
	})

	byPgx := func(options, want string) {
		t.Helper()
		db, err := pgconn.Connect(t.Context(), url+options)
		if codeOf(err) != want {
			t.Errorf("with %q pgx gives %v, and not %s", options, err, want)
		} else if err == nil {
			must(t, db.Close(t.Context()))
		}
	}
	const accepted, badPassword, withdrawn = "<nil>", "28P01", "28000"
	other, err := config.Init(t.TempDir(), []string{"a", "b", "c"}, 1, nil)
	must(t, err)
	admin, err := config.OpenCredential(after)
	must(t, err)
	foreign := fmt.Sprintf("&sslcert=%s/user.pem&sslkey=%[1]s/user.key", other.UserDir(config.Admin))
	chirpdb(c.Dir, "user", "add", "ann")
	byPgx("", accepted)
	byPgx("&user=ann", badPassword)
	byPgx(fmt.Sprintf("&sslcert=%s/node.pem&sslkey=%[1]s/node.key", c.NodeDir(0)), badPassword)
	byPgx(foreign, badPassword)
	t.Run("a password counts beside another database's certificate", func(t *testing.T) { // which libpq sends, unlike pgx
		need(t, "psql", "--version")
		contains(t, output(t, "", "psql", url+foreign+"&password="+admin.SQLPassword, "-wXAtc", "SELECT current_user"), config.Admin)
	})
	chirpdb(c.Dir, "user", "renew", config.Admin)
	byPgx("", withdrawn)
}

func TestPgxRefusesAWithdrawnNode(t *testing.T) {
	t.Run("by certificate", func(t *testing.T) { newReplaced(t, (*config.Credential).CertificateURL).expectRefusalByPgx(t) })
	// Channel binding is no help, since the machine still has what it checked passwords with.
	t.Run("by password", func(t *testing.T) { newReplaced(t, withPassword).expectRefusalByPgx(t) })
}

func (r replaced) expectRefusalByPgx(t *testing.T) {
	ctx := t.Context()
	users, err := user.New(ctx, catalogtest.Client(t, 0, catalogtest.Start(t)), r.FirstUser)
	must(t, err)
	server := pgwire.New(pgwire.Config{Identity: r.Identity, Gate: context.Cause, Peers: rpctest.New(t, 1)[0].Peers, Users: users, Service: sql.New(sql.Config{Now: time.Now, SetAside: func(int64) {}})})
	var serving sync.WaitGroup
	serving.Go(func() { server.Serve(ctx, r.port) })
	t.Cleanup(serving.Wait)

	_, err = pgconn.Connect(ctx, r.after)
	if _, refused := errors.AsType[*tls.CertificateVerificationError](err); !refused {
		t.Errorf("with the new ca.pem, pgx gives %v", err)
	}
}
