package user

import (
	"context"
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"errors"
	"fmt"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/catalog"
)

// decoySecret returns the cluster's secret, which the first node to ask makes.
func decoySecret(ctx context.Context, c *catalog.Catalog) (string, error) {
	for {
		entry, err := c.Get(ctx, decoyKey)
		if err != nil || entry.Rev != 0 {
			return string(entry.Value), err
		}
		_, err = c.Commit(ctx, []catalog.Cond{entry.Same()}, catalog.Put(decoyKey, []byte(rand.Text())))
		if err != nil && !errors.Is(err, errs.Conflict) {
			return "", err
		}
	}
}

// Decoy returns a verifier for a user who does not exist, which no password matches. A stranger cannot
// tell it from a real one: its salt has the same length and alphabet, and is the same on every node.
func (r *Registry) Decoy(name string) api.Verifier {
	mac := hmac.New(sha256.New, []byte(r.decoy))
	mac.Write([]byte(name))
	salt, key := base32.StdEncoding.EncodeToString(mac.Sum(nil)), sha256.Sum256([]byte(rand.Text()))
	return api.Verifier{Salt: []byte(salt[:len(rand.Text())]), Iterations: 4096, StoredKey: key[:], ServerKey: key[:]}
}

// Veil returns a function that gives each word a short code, from which nobody outside the cluster can tell the word.
// The codes last, and differ with the subject, so that those of one's own subject show nothing of another's.
func Veil(ctx context.Context, c *catalog.Catalog, subject []string) (func(word string) string, error) {
	secret, err := decoySecret(ctx, c)
	return func(word string) string {
		mac := hmac.New(sha256.New, []byte("veil "+secret)) // Decoy answers strangers, so it must have another key
		fmt.Fprintln(mac, subject, word)
		return strings.ToLower(base32.StdEncoding.EncodeToString(mac.Sum(nil)[:5]))
	}, err
}
