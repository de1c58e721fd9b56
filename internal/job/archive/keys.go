package archive

import (
	"context"
	"crypto/sha256"
	"fmt"
	"maps"
	"slices"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// A key is known by 96 bits of a hash. The first 16 choose its bucket, which
// holds a row for each of its keys: the rest of those bits, and the job's ID.
const (
	hashBytes = 10
	idBytes   = 15
	rowBytes  = hashBytes + idBytes
	// bucketsAtOnce keeps a commit within the catalog's limit, at 100 jobs a second.
	bucketsAtOnce = 32
)

// bucket maps hashes to IDs.
type bucket map[string]string

func locate(user, key string) (bucketKey, hash string) {
	sum := sha256.Sum256(fmt.Appendf(nil, "%q%s", user, key))
	return fmt.Sprintf("%s%x", bucketPrefix, sum[:2]), string(sum[2 : 2+hashBytes])
}

func bucketIn(e catalog.Entry) bucket {
	b := bucket{}
	for row := range slices.Chunk(e.Value[:len(e.Value)/rowBytes*rowBytes], rowBytes) {
		b[string(row[:hashBytes])] = string(row[hashBytes:])
	}
	return b
}

func (b bucket) save(key string) catalog.Op {
	if len(b) == 0 {
		return catalog.Delete(key)
	}
	var rows []byte
	for hash, id := range b {
		rows = fmt.Appendf(rows, "%s%*.*s", hash, idBytes, idBytes, id)
	}
	return catalog.Put(key, rows)
}

// Key returns the ID of the job that has a user's key, or "", and the condition that this is still so.
// The job's record may have gone, if the pages outgrew their budget.
func (a Archive) Key(ctx context.Context, user, key string) (id string, same catalog.Cond, err error) {
	bucketKey, hash := locate(user, key)
	entry, err := a.Catalog.Get(ctx, bucketKey)
	return bucketIn(entry)[hash], entry.Same(), err
}

func (a Archive) addKeys(ctx context.Context, jobs []api.Job) error {
	added := map[string]bucket{}
	for _, job := range jobs {
		if job.Request.Key == "" {
			continue
		}
		key, hash := locate(job.User, job.Request.Key)
		if added[key] == nil {
			added[key] = bucket{}
		}
		added[key][hash] = job.ID
	}
	for keys := range slices.Chunk(slices.Collect(maps.Keys(added)), bucketsAtOnce) {
		entries, err := a.Catalog.GetMany(ctx, keys...)
		if err != nil {
			return err
		}
		err = a.rewrite(ctx, entries, func(key string, b bucket) {
			for hash, id := range added[key] {
				b[hash] = max(b[hash], id) // a key that was freed may be a later job's by now
			}
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// FreeKeys forgets, in one of 256 slices of the buckets, the keys of jobs whose IDs sort before some text.
func (a Archive) FreeKeys(ctx context.Context, slice byte, before string) error {
	entries, _, err := a.Catalog.List(ctx, fmt.Sprintf("%s%02x", bucketPrefix, slice), catalog.ListOptions{})
	if err != nil {
		return err
	}
	return a.rewrite(ctx, entries, func(_ string, b bucket) {
		maps.DeleteFunc(b, func(_, id string) bool { return id < before })
	})
}

// rewrite saves those buckets that change alters.
func (a Archive) rewrite(ctx context.Context, entries []catalog.Entry, change func(key string, b bucket)) error {
	for some := range slices.Chunk(entries, bucketsAtOnce) {
		var conds []catalog.Cond
		var ops []catalog.Op
		for _, entry := range some {
			old := bucketIn(entry)
			b := maps.Clone(old)
			if change(entry.Key, b); !maps.Equal(b, old) {
				conds, ops = append(conds, entry.Same()), append(ops, b.save(entry.Key))
			}
		}
		if len(ops) == 0 {
			continue
		}
		if _, err := a.Catalog.Commit(ctx, conds, ops...); err != nil {
			return err
		}
	}
	return nil
}

// BucketOf returns the key of the catalog that Key reads.
func BucketOf(user, key string) string {
	bucketKey, _ := locate(user, key)
	return bucketKey
}
