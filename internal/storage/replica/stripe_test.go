package replica

import (
	"bytes"
	"context"
	"encoding/hex"
	"errors"
	"math/bits"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/klauspost/reedsolomon"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
	"github.com/kestrel-ridge/chirpdb/internal/base/signal"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

// encoded returns the shards of a stripe whose data is fixed.
func encoded(k, m, size int) (*Stripe, [][]byte, error) {
	st, shards := &Stripe{K: k, Members: make([]Member, k+m)}, make([][]byte, k+m)
	for role := range shards {
		for i := range size {
			shards[role] = append(shards[role], byte(37*role+101*i+i*i*role+1))
		}
	}
	return st, shards, st.encode(shards, make([]uint32, len(shards)), 0, make([]byte, m*size))
}

// times multiplies in the field, a bit at a time.
func times(a, b byte) (product byte) {
	for ; b > 0; a, b = a<<1^a>>7*0x1d, b>>1 {
		product ^= b & 1 * a
	}
	return product
}

func TestTheParityIsThatOfTheFormat(t *testing.T) {
	for shape, golden := range map[[2]int]string{{9, 3}: "c91d665456a655a390dc6bfb", {4, 2}: "6906fc4f089e0796"} {
		k := shape[0]
		_, shards, err := encoded(k, shape[1], 4)
		if got := hex.EncodeToString(slices.Concat(shards[k:]...)); err != nil || got != golden {
			t.Errorf("the parity of %v is %s, want %s: %v", shape, got, golden, err)
		}
		_, shards, _ = encoded(k, shape[1], 1000) // which is long enough for the vector kernels
		for r := k; r < len(shards); r++ {
			want := make([]byte, 1000)
			for d := range k {
				inverse := byte(1)
				for times(inverse, byte(r^d)) != 1 {
					inverse++
				}
				for i := range want {
					want[i] ^= times(shards[d][i], inverse)
				}
			}
			if !bytes.Equal(shards[r], want) {
				t.Errorf("role %d of %v does not follow the formula", r, shape)
			}
		}
	}
}

func TestAnyKMembersGiveEachOfTheRest(t *testing.T) {
	for _, shape := range [][2]int{{9, 3}, {6, 3}, {4, 2}, {2, 2}, {2, 1}, {1, 2}} {
		st, shards, err := encoded(shape[0], shape[1], 333)
		if err != nil {
			t.Fatal(err)
		}
		for lost := range uint(1) << len(shards) {
			left := slices.Clone(shards)
			for role := range left {
				if lost>>role&1 == 1 {
					left[role] = nil
				}
			}
			for role := range left {
				if got := make([]byte, 333); bits.OnesCount(lost) == shape[1] && left[role] == nil {
					if err := st.Solve(got, role, left); err != nil || !bytes.Equal(got, shards[role]) {
						t.Fatalf("%v without %b gives role %d wrongly: %v", shape, lost, role, err)
					}
				}
			}
		}
	}
}

// faultyCode gets one bit of the parity wrong.
type faultyCode struct{ reedsolomon.Encoder }

func (c faultyCode) Encode(shards [][]byte) error {
	defer func() { shards[len(shards)-1][5] ^= 1 }()
	return c.Encoder.Encode(shards)
}

//proves:seal-test-decode
func TestWrongParityIsNotStored(t *testing.T) {
	code, _ := (&Stripe{K: 5, Members: make([]Member, 8)}).code()
	codes.Store([2]int{5, 3}, faultyCode{code})
	defer codes.Delete([2]int{5, 3})
	if _, _, err := encoded(5, 3, 100); !errors.Is(err, errs.Corrupt) {
		t.Errorf("it gave %v", err)
	}
}

// sealing writes pieces of some sizes, and returns the order for a stripe with role r on node r. Only the even roles are on their homes already.
func (c *cluster) sealing(m int, sizes ...int) (o Sealing, data [][]byte) {
	o = Sealing{Owner: 9, Class: segment.Background, Pieces: make([]Piece, len(sizes))}
	for node := range len(sizes) + m {
		o.Homes = append(o.Homes, Site{node * perNode, node})
	}
	for role, size := range sizes {
		if data = append(data, noise(size)); size == 0 {
			continue
		}
		p := Piece{Box: signal.Box{Streams: 2, From: 100, To: 100 + int64(size)/4}, Size: int64(size)}
		p.Sum, p.Copies = p.SumOf(data[role]), []Copy{{Site: o.Homes[role-role%2], File: NewName(1)}}
		c.must(c.stores[0].Overwrite(c.ctx, p.Copies[0], data[role]))
		o.Pieces[role] = p
	}
	return o, data
}

// sealed returns a stripe of 4+2, whose pieces are of unlike sizes, and whose last data role is a filler.
func (c *cluster) sealed() ([]Piece, [][]byte) {
	c.t.Helper()
	const longest = 2*codeWindow + 44
	o, data := c.sealing(2, longest, codeWindow+8, 1000, 0)
	made, failures := c.stores[0].SealAll(c.ctx, []Sealing{o})
	c.must(failures[0])
	if want := 2*longest + o.Pieces[1].Size; made[0].Copied != want {
		c.t.Errorf("the seal wrote %d bytes, want %d", made[0].Copied, want)
	}
	return made[0].Pieces[:3], data
}

func (c *cluster) lose(m Member) {
	c.must(c.stores[m.Node].Local()[m.Segment].Remove(c.ctx, m.File))
}

func (c *cluster) surveyed(p Piece) []Condition {
	found, err := c.stores[0].Survey(c.ctx, []Piece{p}, ByReread, EveryNode)
	c.must(err)
	return found[0]
}

func TestAStripeIsReadAndRebuiltAfterAnyLossesThatItShouldSurvive(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7, func(c *Config) { c.Buffers = 1 << 20 }) // which is less than any of them needs
		pieces, data := c.sealed()
		st := pieces[0].Stripe
		if len(pieces[0].Companions()) != 3 || pieces[1].Companions() != nil {
			t.Errorf("the companions are %v", pieces[0].Companions())
		}
		for a := range st.Members {
			for b := range a {
				c.lose(st.Members[a])
				c.lose(st.Members[b])
				for role, p := range pieces {
					got := make([]byte, p.Size-10)
					c.must(c.stores[6].FetchSpan(c.ctx, segment.Job, p, segment.Span{From: 7, To: p.Size - 3}, got))
					margin := 0
					if st.isFiller(a) || st.isFiller(b) {
						margin = 1
					}
					if found := c.surveyed(p); !bytes.Equal(got, data[role][7:p.Size-3]) || p.Margin(found) != margin {
						t.Fatalf("without %d and %d, role %d is misread or has conditions %v", a, b, role, found)
					}
				}
				for _, role := range []int{a, b} {
					c.must(c.stores[role].Restore(c.ctx, segment.Background, st.File(role), st.Members[role].Copy))
				}
				if found := slices.Concat(c.surveyed(st.File(a)), c.surveyed(st.File(b))); !AllSound(found) {
					t.Fatalf("after roles %d and %d were rebuilt, they are %v", a, b, found)
				}
			}
		}
	})
}

func TestASealedPieceIsLostOnlyWhenTooManyHomesSaySo(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 6)
		pieces, data := c.sealed()
		p, members := pieces[0], pieces[0].Stripe.Members
		read := func(p Piece) error { return c.stores[2].FetchRows(c.ctx, segment.Job, p, p, make([]byte, p.Size)) }
		c.lose(members[0])
		c.lose(members[1])
		c.nets[4].Stop()
		if err, found := read(p), c.surveyed(p); !errors.Is(err, ErrNoCopy) || errors.Is(err, ErrEveryCopyBad) || AllGone(found) || p.Margin(found) != -1 {
			t.Errorf("with a third home away it is %v: %v", found, err)
		}
		c.lose(members[5])
		if err, found := read(p), c.surveyed(p); !errors.Is(err, ErrEveryCopyBad) || !LostForGood(found) {
			t.Errorf("with three files gone it is %v: %v", found, err)
		}
		c.must(read(pieces[2]))

		c.nets[4].Start()
		stray := Copy{Site: Site{3, 1}, File: members[1].File.First()}
		c.must(c.stores[0].Overwrite(c.ctx, stray, data[1]))
		p.Stripe = p.Stripe.At(p.Stripe.Sites())
		p.Stripe.Elsewhere = []Copy{stray}
		if c.must(read(p)); LostForGood(c.surveyed(p)) {
			t.Error("a file that is elsewhere was not counted")
		}
	})
}

//proves:seal-source-sum
func TestRowsThatFailTheirChecksumAreNotSealed(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 3)
		o, _ := c.sealing(1, 400, 800)
		c.must(c.stores[0].Overwrite(c.ctx, o.Pieces[0].Copies[0], make([]byte, 400)))
		if _, failures := c.stores[0].SealAll(c.ctx, []Sealing{o}); !errors.Is(failures[0], errs.Corrupt) {
			t.Errorf("the seal gave %v", failures[0])
		}
	})
}

//proves:decode-sum
//proves:verify-sum
func TestAWrongDecodingIsNeitherServedNorStored(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 6)
		pieces, data := c.sealed()
		p, members := pieces[0], pieces[0].Stripe.Members
		falsify := func(role int) { // its pages still pass their checksums
			c.must(c.stores[0].Overwrite(c.ctx, members[role].Copy, make([]byte, members[role].Size)))
		}
		falsify(0)
		falsify(1)
		to, got := Copy{Site: Site{3, 1}, File: members[0].File}, make([]byte, p.Size)
		c.must(c.stores[1].Restore(c.ctx, segment.Background, p.Stripe.File(0), to)) // which first takes the source that it has at hand
		c.holds(Piece{Box: p.Box, Size: p.Size, Sum: p.Sum, Copies: []Copy{to}}, 1, data[0])

		c.lose(members[0])
		falsify(4)
		if err := c.stores[2].FetchRows(c.ctx, segment.Job, p, p, got); !errors.Is(err, ErrNoCopy) {
			t.Errorf("a read gave %v", err)
		}
		if err := c.stores[0].Restore(c.ctx, segment.Background, p.Stripe.File(0), members[0].Copy); err == nil || c.stores[0].Local()[0].Has(members[0].File, p.Size) {
			t.Errorf("a rebuild gave %v, or left a file", err)
		}
	})
}

func TestReadersShareOneDecoding(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		c.lose(pieces[0].Stripe.Members[0])
		for _, s := range c.stores {
			s.cache.dirs = []string{t.TempDir()}
		}
		var readers sync.WaitGroup
		for node, s := range c.stores {
			readers.Go(func() {
				box := signal.Box{Stream: 1, Streams: 1, From: 100 + int64(node), To: 200 + int64(node)*10_000}
				got := make([]byte, 2*box.Len())
				_, err := s.ReadBox(c.ctx, segment.Job, signal.Ref{}, signal.ComplexInt8, pieces[:1], box, got)
				if err != nil || !bytes.HasPrefix(data[0][len(data[0])/2+2*node:], got) {
					t.Errorf("%v was misread: %v", box, err)
				}
			})
		}
		readers.Wait()
		var decoded int64
		for _, s := range c.stores {
			decoded += s.Decoded()
		}
		if decoded != pieces[0].Size {
			t.Errorf("%d bytes were decoded, for a piece of %d", decoded, pieces[0].Size)
		}
	})
}

func TestAReadGoesRoundHomesThatStall(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		p, got := pieces[0], make([]byte, pieces[0].Size)
		source := 1
		if c.stores[6].Decoder(&p) == source {
			source = 2
		}
		for _, node := range []int{0, source} {
			c.onGet(node, func(*http.Request) { <-c.ctx.Done() })
		}
		ctx, cancel := context.WithTimeout(c.ctx, hung/2)
		defer cancel()
		if c.must(c.stores[6].FetchRows(ctx, segment.Job, p, p, got)); !bytes.Equal(got, data[0]) {
			t.Error("the piece was misread")
		}
	})
}

func TestANodeDecodesATenthOfItsReadsForSpeed(t *testing.T) {
	const size, reads = 8 << 20, 1000
	var d detours
	taken := 0
	for range reads {
		if d.earn(size); d.take(size) {
			taken++
		}
	}
	if taken < reads/10 || taken > reads/10+mostDetours/size+1 {
		t.Errorf("it decoded %d of %d", taken, reads)
	}
}

func TestAPieceThatKeepsArrivingIsNotDecoded(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		var asked atomic.Bool
		c.nets[0].Mux.HandleFunc("POST 127.0.0.1"+getPath, func(w http.ResponseWriter, r *http.Request) {
			if asked.Swap(true) {
				c.stores[0].serveGet(w, r)
				return
			}
			_, _ = w.Write(data[0][:codeWindow]) // the read fails if this does
			<-c.ctx.Done()
		})
		p, got := pieces[0], make([]byte, pieces[0].Size)
		c.must(c.stores[6].FetchRows(c.ctx, segment.Job, p, p, got))
		if !bytes.Equal(got, data[0]) || slices.ContainsFunc(c.stores, func(s *Store) bool { return s.Decoded() > 0 }) {
			t.Error("the piece was misread, or decoded")
		}
	})
}

func TestAReadGoesRoundASilentHolderThoughItsAllowanceIsSpent(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c := newCluster(t, 7)
		pieces, data := c.sealed()
		p, got := pieces[0], make([]byte, pieces[0].Size)
		for _, each := range pieces { // so that it has others to compare the silent one with
			c.must(c.stores[6].FetchRows(c.ctx, segment.Job, each, each, got[:each.Size]))
		}
		c.stores[6].detours.take(2 * mostDetours)
		defer c.nets[p.Copies[0].Node].Deafen()()
		began := time.Now()
		if c.must(c.stores[6].FetchRows(c.ctx, segment.Job, p, p, got)); !bytes.Equal(got, data[0]) || time.Since(began) > 600*time.Millisecond {
			t.Errorf("the piece was misread, or took %v", time.Since(began))
		}
	})
}

//proves:salvage-whole-sum
func TestNothingIsSalvagedFromAWrongFileThatIsNotYetShunned(t *testing.T) {
	memnet.Test(t, func(t *testing.T) {
		c, data := newCluster(t, 2), bytes.Repeat([]byte{1}, 400)
		p, err := c.stores[0].Write(c.ctx, segment.Job, NewName(1), Blob(400), data, Target{})
		c.must(err)
		p.Copies = p.Copies[:1]
		c.must(c.stores[0].Overwrite(c.ctx, p.Copies[0], make([]byte, 400)))
		if kept, err := c.stores[0].Salvage(c.ctx, segment.Job, p, data); err != nil || len(kept) > 0 {
			t.Errorf("the salvage keeps %v: %v", kept, err)
		}
	})
}
