package version

import (
	"context"
	"errors"
	"fmt"
	"math"
	"sync"

	"github.com/hashicorp/golang-lru/v2/simplelru"

	"github.com/kestrel-ridge/chirpdb/internal/storage/manifest"
	"github.com/kestrel-ridge/chirpdb/internal/storage/placement"
	"github.com/kestrel-ridge/chirpdb/internal/storage/replica"
	"github.com/kestrel-ridge/chirpdb/internal/storage/segment"
)

const (
	// pageCacheBytes bounds a node's decoded pages. It holds about 300,000 pieces.
	pageCacheBytes = 64 << 20
	// TopBit is set in the serial numbers of top pages, so that they can be found without the catalog.
	TopBit = 1 << 63
)

// pageCache keeps the pages that were used last.
type pageCache struct {
	mu    sync.Mutex
	pages *simplelru.LRU[segment.Name, *manifest.Page]
	bytes int64
}

func (c *pageCache) get(name segment.Name) (*manifest.Page, bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pages == nil {
		c.pages, _ = simplelru.NewLRU[segment.Name, *manifest.Page](math.MaxInt, nil) // only a size below 1 is refused
	}
	return c.pages.Get(name)
}

// add must follow a get.
func (c *pageCache) add(name segment.Name, page *manifest.Page) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.pages.Contains(name) {
		return
	}
	c.pages.Add(name, page)
	for c.bytes += page.Memory(); c.bytes > pageCacheBytes; {
		_, oldest, _ := c.pages.RemoveOldest()
		c.bytes -= oldest.Memory()
	}
}

// Opener returns a reader of pages. Those that it reads in the background don't enter the cache.
func (s *Store) Opener(ctx context.Context, class segment.Class, groups *placement.Groups) manifest.Opener {
	return func(file replica.Piece) (*manifest.Page, error) {
		name := file.Copies[0].File
		if page, ok := s.pages.get(name); ok {
			return page, nil
		}
		data := make([]byte, file.Size)
		_, err := s.Files.FetchVerified(ctx, class, s.InReach(groups, file), data)
		if errors.Is(err, replica.ErrNoCopy) {
			if now, unread := s.Groups(ctx); unread == nil && (len(file.Further) > 0 || now.Moved(placement.FirstGroup(file))) {
				_, err = s.Files.FetchVerified(ctx, class, now.Anywhere(file), data)
			}
		}
		if err != nil {
			return nil, fmt.Errorf("the list of its rows is unavailable: %w", err)
		}
		page, err := manifest.Decode(data)
		if err != nil {
			return nil, fmt.Errorf("reading file %s: %w", name, err)
		}
		if class != segment.Background {
			s.pages.add(name, page)
		}
		return page, nil
	}
}

// NewBuilder returns a builder whose pages belong to a live owner, and enter groups.
func (s *Store) NewBuilder(ctx context.Context, owner uint64, groups *placement.Groups) *manifest.Builder {
	return s.newBuilder(ctx, segment.Interactive, owner, groups, placement.FurtherHomes)
}

func (s *Store) newBuilder(ctx context.Context, class segment.Class, owner uint64, groups *placement.Groups, further int) *manifest.Builder {
	return &manifest.Builder{Leaf: s.Leaf, Open: s.Opener(ctx, segment.Interactive, groups), Write: func(data []byte, top bool) (replica.Piece, error) {
		name := replica.NewName(owner)
		if top {
			name.Serial |= TopBit
		}
		file, err := s.Files.Write(ctx, class, name, replica.Blob(int64(len(data))), data, replica.Target{})
		if err != nil {
			return file, err
		}
		files := []replica.Piece{file}
		s.enter(groups, files, further)
		return files[0], nil
	}}
}

// LostPage returns the copies of a page of a tree that is lost in all of them, even if this node still has it in memory, or else nil.
func (s *Store) LostPage(ctx context.Context, tree *manifest.Page, groups *placement.Groups) ([]replica.Copy, error) {
	for _, child := range tree.Children {
		_, found, err := s.SurveyCopies(ctx, groups, []replica.Piece{child.File}, replica.ByReread)
		if err == nil && replica.AllGone(found[0]) { // only now, since this reports a further copy that has yet to be made as damaged
			found, err = s.Files.Survey(ctx, []replica.Piece{groups.Anywhere(child.File)}, replica.ByReread, replica.EveryNode)
		}
		if err != nil {
			return nil, err
		}
		if replica.AllGone(found[0]) {
			return groups.Locate(child.File).Copies, nil
		}
		if child.Level == 0 {
			continue
		}
		below, err := s.Opener(ctx, segment.Interactive, groups)(child.File)
		if err != nil {
			return nil, err
		}
		if lost, err := s.LostPage(ctx, below, groups); lost != nil || err != nil {
			return lost, err
		}
	}
	return nil, nil
}
