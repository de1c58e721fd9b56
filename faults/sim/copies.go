package sim

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/faults/history"
	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment/segmenttest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/version"
)

// This file checks what the cluster says is safe against the files on the disks. It reads the catalog's store and the
// disks directly, and looks for each file on every machine, so it takes no node's word for where anything is.

// catalogNow returns the catalog's keys and values.
func (c *cluster) catalogNow() map[string][]byte {
	c.raft.mu.Lock()
	store := c.raft.groups[slices.Max(slices.Collect(maps.Keys(c.raft.groups)))].store
	c.raft.mu.Unlock()
	all, _ := store.Range(c.life, &pb.RangeRequest{RangeEnd: []byte{0}}) // the present can always be read
	values := map[string][]byte{}
	for _, kv := range all.Kvs {
		values[string(kv.Key)] = catalog.Unseal(kv.Value)
	}
	return values
}

// holders has each file that any holding keeps, by a description of it.
type holders map[string]file

// of leaves only the files of one version.
func (h holders) of(ref client.Ref) holders {
	maps.DeleteFunc(h, func(name string, _ file) bool { return !strings.Contains(name, fmt.Sprint(" of ", ref, " (")) })
	return h
}

// file is a piece or a page, with the machines that have it.
type file struct {
	replica.Piece
	nodes []int
	// members has those that have each member of any stripe.
	members [][]int
}

// anywhere stands for a machine that is never lost. It has every filler, since those need not be read.
const anywhere = -1

func (f file) String() string {
	if f.Stripe != nil {
		return fmt.Sprint("has role ", f.Role, " in a stripe on nodes ", f.members)
	}
	return fmt.Sprint("is only on nodes ", f.nodes)
}

// survives reports whether the file can be read without some machines, and without any so many more.
func (f file) survives(more int, lost ...int) bool {
	isLeft := func(n int) bool { return !slices.Contains(lost, n) }
	if more > 0 {
		fatal := func(n int) bool {
			return n != anywhere && isLeft(n) && !f.survives(more-1, append(slices.Clip(lost), n)...)
		}
		if slices.ContainsFunc(append(slices.Concat(f.members...), f.nodes...), fatal) {
			return false
		}
	}
	left := 0
	for _, nodes := range f.members {
		if slices.ContainsFunc(nodes, isLeft) {
			left++
		}
	}
	return slices.ContainsFunc(f.nodes, isLeft) || f.Stripe != nil && left >= f.Stripe.K
}

// isShort reports whether the file lacks one of its two copies, or any of its stripe.
func (f file) isShort() bool {
	if f.Stripe != nil {
		return !f.survives(f.Stripe.Parity())
	}
	return !f.survives(replica.LeastMargin)
}

// readFile fills dst from the start of a file as far as it can. Give it a clone, whose reads are no steps.
func readFile(disk *segmenttest.Disk, name segment.Name, dst []byte) {
	if f, err := disk.Open(name.String()); err == nil {
		_, _ = f.ReadAt(dst, 0) // the caller's checksum shows a failure
	}
}

// holders looks at the disks of some machines.
func (s *stage) holders(machines []int) holders {
	onDisk := map[string][]int{}
	for _, n := range machines {
		for _, name := range s.files(n) {
			onDisk[name] = append(onDisk[name], n)
		}
	}
	having := func(p replica.Piece) (nodes []int) {
		for _, c := range p.Copies {
			nodes = append(nodes, onDisk[c.File.String()]...)
		}
		slices.Sort(nodes)
		return slices.Compact(nodes)
	}
	find := func(p replica.Piece) file {
		f := file{Piece: p, nodes: having(p)}
		for role := 0; p.Stripe != nil && role < len(p.Stripe.Members); role++ {
			if f.members = append(f.members, having(p.Stripe.File(role))); role < p.Stripe.K && !p.Stripe.Members[role].Rows {
				f.members[role] = []int{anywhere}
			}
		}
		return f
	}
	open := func(file replica.Piece) (*manifest.Page, error) {
		if page, ok := s.pages.Load(file.Copies[0].File); ok {
			return page.(*manifest.Page), nil
		}
		for _, n := range having(file) {
			data := make([]byte, file.Size)
			if readFile(s.disk(n).Clone(), file.Copies[0].File, data); file.SumOf(data) == file.Sum {
				page, err := manifest.Decode(data)
				if err == nil {
					s.pages.Store(file.Copies[0].File, page)
				}
				return page, err
			}
		}
		return &manifest.Page{}, nil
	}
	all := holders{}
	for ref, page := range holdingsIn(s.catalogNow()) {
		for p, err := range page.Files(open, func(*manifest.Child) bool { return true }) {
			if s.must(err); err == nil {
				all[fmt.Sprint("file ", p.Copies[0].File, " of ", ref)] = find(p)
			}
		}
	}
	return all
}

// holdingsIn returns what lists the files of each holding, by its key. It leaves out those that only wait to be deleted:
// of a version that has been dropped for good, and of a load or a job that has been given up.
func holdingsIn(values map[string][]byte) map[string]*manifest.Page {
	pages := map[string]*manifest.Page{}
	for key, value := range values {
		var held version.Holding
		if !strings.HasPrefix(key, "table/holding/") || json.Unmarshal(value, &held) != nil || !isNeeded(held, values) {
			continue
		}
		page := &manifest.Page{Children: held.Tree}
		for key, value := range values {
			var note replica.Piece
			if strings.HasPrefix(key, fmt.Sprintf("table/note/%016x/", held.ID.Owner)) && json.Unmarshal(value, &note) == nil {
				page.Pieces = append(page.Pieces, note)
			} else if strings.HasPrefix(key, version.TailOf(held.ID.Owner)) {
				batches, _ := version.DecodeBatches([]catalog.Entry{{Key: key, Value: value, Rev: 1}}) // with none, the next line fails the case
				page.Pieces = append(page.Pieces, batches[0].Pieces...)
			}
		}
		pages[fmt.Sprint(version.Title(held.Ref), " (", key, ")")] = page
	}
	return pages
}

// isNeeded reports whether a holding's files must be kept for its own sake. An append's holding lists those that it shares.
func isNeeded(held version.Holding, values map[string][]byte) bool {
	switch purpose, _ := version.PurposeOf(held.Ref); purpose {
	case version.ForFound:
		return held.Refs > 0
	case version.ForLoad, version.ForJob:
		return values[version.LiveKey(held.ID.Owner)] != nil
	}
	var r version.Record
	return json.Unmarshal(values[version.RefKey(version.RecordPrefix, held.Ref)], &r) == nil && r.Holding == held.ID && (!r.Dropped || r.InTrash)
}

// verify asks the cluster something. If the answer is yes, no file's copies on some machines may be too few.
// The answer may be of any moment of the call, so a file counts as short only if it is so both before and after.
func (s *stage) verify(what string, machines func() []int, ask func() bool, tooFew func(file) bool) bool {
	before := s.holders(machines())
	if !ask() {
		return false
	}
	after := s.holders(machines())
	for _, name := range slices.Sorted(maps.Keys(after)) {
		if was, existed := before[name]; existed && tooFew(was) && tooFew(after[name]) {
			s.log.Miss(history.Repaired, "%s, and %s %s", what, name, after[name])
			break
		}
	}
	return true
}

// isClear reports whether the cluster's status shows two copies of every row, and checks that. A stripe
// must then survive one loss, and be whole unless some version is shown as weakened.
func (s *stage) isClear() bool {
	var whole bool
	return s.verify("status shows two copies of every row", s.running, func() (clean bool) {
		clean, whole = s.work.AllClear()
		return clean
	}, func(f file) bool { return !f.survives(replica.LeastMargin) || whole && f.isShort() })
}

// survives asks how many losses a version survives, and checks that each of its files does. It returns -1 if there is no answer.
func (s *stage) survives(ref client.Ref) int {
	said, before := -1, s.holders(s.running())
	if info, err := s.work.Inspect(ref); err == nil {
		said = *info.Survives
	}
	for name, f := range s.holders(s.running()).of(ref) {
		if was, existed := before[name]; existed && said >= 0 && !was.survives(said) && !f.survives(said) {
			s.log.Miss(history.Repaired, "%s is said to survive %d losses, and %s %s", ref, said, name, f)
			break
		}
	}
	return said
}

// closedVersions returns those that are listed.
func (s *stage) closedVersions() (all []version.Record) {
	for key, value := range s.catalogNow() {
		var r version.Record
		if strings.HasPrefix(key, version.RecordPrefix) && json.Unmarshal(value, &r) == nil && !r.Dropped && !r.Open {
			all = append(all, r)
		}
	}
	return all
}

// isAllByHand reports whether a version is known to have been placed by hand, along with all that it was appended to.
func (s *stage) isAllByHand(r version.Record) bool {
	var held version.Holding
	if !placement.ByHand(&r.Signal) || json.Unmarshal(s.catalogNow()[fmt.Sprintf("table/holding/%016x/000000", r.Holding.Owner)], &held) != nil {
		return false
	}
	return held.Parent == version.HoldingID{} || slices.ContainsFunc(s.closedVersions(), func(base version.Record) bool { return base.Holding == held.Parent && s.isAllByHand(base) })
}

// awaitMargins waits until every version survives as many losses as it should, and every top page is on three machines.
func (s *stage) awaitMargins() {
	const catalogNeeds = 2 // nodes, which no answer counts among those that may be lost
	s.work.Await(history.Repaired, func() error {
		for _, r := range s.closedVersions() {
			want := 1
			if r.Seal != nil {
				want = r.Seal.Parity
			} else if s.isAllByHand(r) {
				want = 2
			}
			if got := s.survives(r.Ref()); got < min(want, len(s.running())-catalogNeeds) {
				return fmt.Errorf("%s survives %d losses, and not %d", r.Ref(), got, want)
			}
			for name, f := range s.holders(s.running()).of(r.Ref()) {
				if !f.survives(want) {
					return fmt.Errorf("%s %s, and so does not survive %d losses", name, f, want)
				}
			}
			lacksPage := func(n int) bool { return !slices.Contains(s.files(n), r.Root.File.Copies[0].File.String()) }
			if having := slices.DeleteFunc(s.running(), lacksPage); len(having) < 3 {
				return fmt.Errorf("the manifest of %s is only on nodes %v", r.Ref(), having)
			}
		}
		return nil
	})
}

// loseTwo takes two of the three machines with a version's rows at one instant, as soon as it is said to survive that.
// It returns them, and what starts them again.
func (s *stage) loseTwo(ref client.Ref) (lost []int, up func()) {
	s.work.Await(history.Repaired, func() error {
		info, err := s.work.Inspect(ref)
		if err != nil || *info.Survives < 2 || len(info.ThirdSegments) == 0 || s.survives(ref) < 2 {
			return errors.Join(err, fmt.Errorf("%s does not survive two losses", ref))
		}
		lost = []int{info.ThirdSegments[0].Node, info.Segments[0].Node, info.MirrorSegments[0].Node}
		spared := max(0, int(s.hash()%4)-1) // half the time, the third
		lost = slices.Delete(lost, spared, spared+1)
		return nil
	})
	return lost, s.down(true, lost...)
}

// awaitClear waits for that, whether or not every node is up.
func (s *stage) awaitClear() {
	s.work.Await(history.Repaired, func() error {
		if !s.isClear() {
			return errors.New("status does not show two copies of every row")
		}
		return nil
	})
}

// watchStatus checks the status again and again until stop is called. No file may be taken from a running node meanwhile.
func (s *stage) watchStatus() (stop func()) {
	ctx, cancel := context.WithCancel(s.life)
	var watching sync.WaitGroup
	watching.Go(func() {
		for sleep.For(ctx, time.Second/3) {
			s.isClear()
			if all := s.closedVersions(); len(all) > 0 {
				s.survives(all[0].Ref()) // any one
			}
		}
	})
	return func() { cancel(); watching.Wait() }
}

// maintain puts a node under maintenance as soon as it is called safe to stop, and checks that every file is also elsewhere.
func (s *stage) maintain(node int) {
	s.Administer("starting maintenance", func(c *client.Client) (err error) {
		s.verify(fmt.Sprint("node ", node, " is called safe to stop"), s.running, func() bool {
			_, err = c.MaintainNode(s.life, node, 0)
			return err == nil
		}, func(f file) bool { return f.survives(0) && !f.survives(0, node) })
		return err
	})
}

// remove retires a node as soon as the cluster allows, and checks that every file has its two copies elsewhere.
func (s *stage) remove(node int) {
	s.setLeaving(node)
	others := func() []int {
		return slices.DeleteFunc(s.all(), func(n int) bool { return n == node || s.dir.Nodes[n].Removed })
	}
	s.Administer("removing a node", func(c *client.Client) (err error) {
		s.verify(fmt.Sprint("node ", node, " has been removed"), others, func() bool {
			_, err = c.RemoveNode(s.life, node)
			return err == nil
		}, file.isShort)
		return err
	})
	s.down(true, node)
	s.dir.Nodes[node].Removed = true
	s.must(s.dir.Save())
}
