package memory

import "io"

// Lender is a reader whose bytes are in memory, and can be used where they lie.
type Lender interface {
	io.Reader
	// Lend returns the next n bytes, or all that remain if they are fewer, without
	// copying them. They must not be changed. After the last it returns io.EOF.
	Lend(n int) ([]byte, error)
}
