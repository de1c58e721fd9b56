package flow

// Memo is an Env whose node can remember, for later jobs, a small digest of some stored rows. An Env that wraps
// another is not one, so nothing is remembered of rows that a job views, blanks or levels in its own way.
type Memo interface {
	// Digest fills a digest for each of some reads, either by calling compute or as earlier calls did. What
	// compute gives for one must depend only on its rows and on kind, which must be comparable.
	Digest(rows []Read, kind any, digests [][]byte, compute func() error) error
}

// Digest is that of a Memo, and otherwise calls compute.
func Digest(env Env, rows []Read, kind any, digests [][]byte, compute func() error) error {
	if memo, ok := env.(Memo); ok {
		return memo.Digest(rows, kind, digests, compute)
	}
	return compute()
}
