package etcd

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"maps"
	bitops "math/bits"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"go.etcd.io/etcd/pkg/v3/traceutil"
	"go.etcd.io/etcd/server/v3/etcdserver"
	"go.etcd.io/etcd/server/v3/storage/backend"
	"go.etcd.io/etcd/server/v3/storage/datadir"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/timeouts"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

var randomFlips = flag.Int("flips", 40, "how many random bits TestRotIsRefusedOrHarmless flips, besides those that it aims at")

// sourceEnv has the test binary found a catalog on the log in a directory, and print its records. Rot may kill the process.
const sourceEnv = "CHIRPDB_TEST_SOURCE"

func TestMain(m *testing.M) {
	if source := os.Getenv(sourceEnv); source != "" {
		fmt.Print(listing(foundAlone(source+"-founded", source)))
		return
	}
	if path := os.Getenv(copyEnv); path != "" {
		check(backend.NewDefaultBackend(serverLog(), path).Close())
		return
	}
	if rot := os.Getenv(misleadEnv); rot != "" {
		misleadings[rot].run(os.Args[1])
		return
	}
	if what := os.Getenv(lateWatchEnv); what != "" {
		history, rotten, _ := strings.Cut(what, "/")
		watchLate(os.Args[1], history, rotten)
		return
	}
	if os.Getenv(swapEnv) != "" {
		tallyAfterSwap(os.Args[1])
		return
	}
	m.Run()
}

func check(err error) {
	if err != nil {
		panic(err)
	}
}

func must[T any](v T, err error) T {
	check(err)
	return v
}

// alone describes the founder of a catalog of one member.
func alone(dir, source string) Spec {
	check(os.MkdirAll(dir, 0o700))
	c := Spec{Dir: dir, Founder: true, Source: source, Timeouts: timeouts.For(0)}
	c.Credentials = Credentials{filepath.Join(dir, "cert"), filepath.Join(dir, "key"), filepath.Join(dir, "ca")}
	authority := must(trust.NewAuthority("nodes"))
	pair := must(authority.IssueNode(0, 0))
	for path, text := range map[string][]byte{c.CertFile: pair.Cert, c.KeyFile: pair.Key, c.CAFile: authority.Cert} {
		check(os.WriteFile(path, text, 0o600))
	}
	c.ID, c.Cluster = 1<<16, recovery.Cluster{Incarnation: 1, Replicas: []recovery.Replica{{ID: 1 << 16, Addr: "127.0.0.1:1"}}}
	return c
}

// foundAlone runs such a founder in this process.
func foundAlone(dir, source string) *etcdserver.EtcdServer {
	_, s := foundChild(dir, source)
	return s
}

func foundChild(dir, source string) (*child, *etcdserver.EtcdServer) {
	c := &child{Spec: alone(dir, source)}
	c.conns = newConnTable(must(c.Identity()), c.Timeouts.Dial)
	s := must(c.apply(must(c.copyLog(dir))))
	check(c.prove(s))
	return c, s
}

func listing(s *etcdserver.EtcdServer) string {
	var text strings.Builder
	fmt.Fprintln(&text, "revision", s.KV().Rev())
	for kv, err := range records(s) {
		check(err)
		fmt.Fprintf(&text, "%s %d %x %x\n", kv.Key, kv.ModRevision, kv.Lease, kv.Value)
	}
	return text.String()
}

// cutLog returns a member's files as a power cut leaves them, and its records. The database has old records, history,
// deletions and pins. The last commits that it has are not in its tally, and some more are only in the log.
func cutLog(t *testing.T) (dir, want string) {
	running, dir := t.TempDir(), t.TempDir()
	s := foundAlone(running, "")
	defer s.HardStop()
	<-s.ReadyNotify()
	g, clients, port := newGuard(s), Clients(s, fullQuota), must(net.Listen("tcp", "127.0.0.1:0"))
	go clients.Serve(port) //nolint:errcheck // it ends with the test
	defer clients.Stop()
	cat := must(catalog.New(catalog.Config{Members: []catalog.Member{{Addr: port.Addr().String()}}}))
	defer cat.Close()
	write := func(from, to int) {
		for i := from; i < to; i++ {
			key := func(i int) string { return fmt.Sprintf("record/%03d", i) }
			ops := []catalog.Op{catalog.Put(key(i), bytes.Repeat([]byte{byte(i)}, 100+i%8/7*5000))}
			if i%5 == 4 {
				ops = append(ops, catalog.Delete(key(i-2)), catalog.Put("pin/"+key(i), nil).InSession())
			}
			must(cat.Commit(t.Context(), []catalog.Cond{{Key: key(i)}}, ops...))
		}
	}
	write(0, 20)
	<-must(s.KV().Compact(traceutil.TODO(), s.KV().Rev()))
	write(20, 40)
	g.advance(g.current(), s.KV().Rev())
	write(40, 42)
	s.Backend().ForceCommit()
	flushed := must(os.ReadFile(datadir.ToBackendFileName(running)))
	write(42, 50)
	check(os.CopyFS(dir, os.DirFS(running)))
	check(os.WriteFile(datadir.ToBackendFileName(dir), flushed, 0o600))
	return dir, listing(s)
}

// aimedBits returns some bits of each kind of field in a database, by name. It follows bbolt's pages from the root.
func aimedBits(db []byte) (bits map[string]int, pages []int) {
	le, bits := binary.LittleEndian, map[string]int{}
	size := int(le.Uint32(db[24:]))
	aim := func(what string, at int, which ...int) {
		for _, bit := range which {
			bits[fmt.Sprint(what, ", bit ", bit)] = 8*at + bit
		}
	}
	var walk func(at int, bucket string)
	walk = func(at int, bucket string) {
		branch, count := db[at+8]&1 == 1, int(le.Uint16(db[at+10:]))
		if count == 0 {
			return
		}
		pages = append(pages, at)
		aim(fmt.Sprintf("the count at %d in %q", at, bucket), at+10, bitops.TrailingZeros(uint(count)))
		if le.Uint32(db[at+12:]) > 0 {
			aim("a page's overflow", at+12, 0)
		}
		for e := at + 16; e < at+16+16*count; e += 16 {
			if branch {
				aim("a branch's pointer", e+8, 0, 1, 2)
				aim("a branch's key", e+int(le.Uint32(db[e:]))+7, 0, 3)
				walk(size*int(le.Uint64(db[e+8:])), bucket)
				continue
			}
			key := e + int(le.Uint32(db[e+4:]))
			value := key + int(le.Uint32(db[e+8:]))
			switch name := string(db[key:value]); {
			case bucket == "":
				aim("the name of bucket "+name, key, 0)
				if root := int(le.Uint64(db[value:])); root != 0 {
					walk(size*root, name)
				} else {
					walk(value+16, name)
				}
			case bucket == "meta" && name != "confState":
				aim("the setting "+name, value+min(7, int(le.Uint32(db[e+12:]))-1), 0, 1, 2, 3, 4)
			case bucket == "lease":
				aim("a lease's id", value+1, 1)
			case bucket == "key" && strings.HasSuffix(name, "t"):
				aim(fmt.Sprintf("the deleted key at %d", key), value+int(le.Uint32(db[e+12:]))-1, 0)
				aim("a deletion's mark", value-1, 0)
			case bucket == "key":
				aim("a change's place", key+7, 0, 4)
				aim("a record's revision", value+2+int(db[value+1])+3, 0, 2)
			}
		}
	}
	meta := size
	if le.Uint64(db[64:]) > le.Uint64(db[size+64:]) {
		meta = 0
	}
	aim("the root's number", meta+32, 0)
	walk(size*int(le.Uint64(db[meta+32:])), "")
	return bits, pages
}

// Whatever bit rots in its database, a founder gives up, or ends with exactly the records that it should have.
func TestRotIsRefusedOrHarmless(t *testing.T) {
	source, want := cutLog(t)
	sound := must(os.ReadFile(datadir.ToBackendFileName(source)))
	found := func(t *testing.T, db []byte) (string, error) {
		dir := filepath.Join(t.TempDir(), "log")
		check(os.MkdirAll(datadir.ToSnapDir(dir), 0o700))
		check(os.Symlink(datadir.ToWALDir(source), datadir.ToWALDir(dir)))
		check(os.WriteFile(datadir.ToBackendFileName(dir), db, 0o600))
		founder := exec.CommandContext(t.Context(), must(os.Executable()))
		founder.Env = append(os.Environ(), sourceEnv+"="+dir)
		got, err := founder.Output()
		return string(got), err
	}
	if got, err := found(t, sound); got != want {
		t.Fatalf("with no rot, it has\n%s\nand error %v; want\n%s", got, err, want)
	}

	bits, pages := aimedBits(sound)
	random := rand.New(rand.NewPCG(1, 0))
	for i := range *randomFlips {
		bits[fmt.Sprint("random ", i)] = 8*pages[random.IntN(len(pages))] + random.IntN(8*512)
	}
	for _, what := range slices.Sorted(maps.Keys(bits)) {
		t.Run(what, func(t *testing.T) {
			t.Parallel()
			rotten := slices.Clone(sound)
			rotten[bits[what]/8] ^= 1 << (bits[what] % 8)
			if got, err := found(t, rotten); err == nil && got != want {
				t.Errorf("with byte %d changed, it founded a catalog with other records: %.12s, and not %.12s", bits[what]/8, got, want)
			}
		})
	}
}

// A restore would otherwise prefer its backup to the sound log.
func TestAFullDiskIsNotTakenForRot(t *testing.T) {
	if _, err := os.Stat("/dev/full"); err != nil {
		t.Skip(err)
	}
	spec := alone(t.TempDir(), "")
	check(os.MkdirAll(datadir.ToSnapDir(spec.Dir), 0o700))
	check(os.Symlink("/dev/full", datadir.ToBackendFileName(spec.Dir)))
	founder := must(Start(spec, os.Stdin, func() {}))
	_, err := founder.Applied(t.Context())
	if state := founder.State(); state.Damaged || !state.Full || !strings.Contains(fmt.Sprint(err), "no room") {
		t.Errorf("it ended as %+v, with error %v", state, err)
	}
}

func TestASmallCatalogIsFoundedOnADiskWithLittleRoom(t *testing.T) {
	onSmallDisk := func(dir string, command ...string) *exec.Cmd {
		const script = `mkdir "$0" && mount -t tmpfs -o size=2m tmpfs "$0" && exec "$@"`
		return exec.Command("unshare", slices.Concat([]string{"--map-root-user", "--mount", "sh", "-c", script, dir}, command)...)
	}
	if err := onSmallDisk(filepath.Join(t.TempDir(), "probe"), "true").Run(); err != nil {
		t.Skip("a disk can't be mounted in a namespace: ", err)
	}
	source, want := cutLog(t)
	founder := onSmallDisk(source+"-founded", must(os.Executable()))
	founder.Env = append(os.Environ(), sourceEnv+"="+source)
	if got, err := founder.CombinedOutput(); string(got) != want {
		t.Errorf("it ended with %v: %.500s", err, got)
	}
}
