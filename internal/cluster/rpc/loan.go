package rpc

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"sync/atomic"
	"unsafe"
)

// A loan lets a housemate copy some of this process's memory, in place of its being encrypted and sent.
// The call itself still goes by the socket, with a ticket that says where the bytes lie.
//
// The lender may end a loan at any time, and then reuse the memory. So the borrower reads the loan's token after each
// copy. Invariant: every byte that a borrower returns was copied while the loan stood.
type loan struct {
	token atomic.Uint64 // random, and 0 once the loan has ended
	fixed runtime.Pinner
}

const (
	word = 8
	// leastLoan is the fewest bytes that are worth lending.
	leastLoan = 64 << 10
	// mostExtents is how many the kernel copies in one call, less one for the token.
	mostExtents = 1023
)

// extent is some bytes of another process's memory.
type extent struct{ address, size uint64 }

// lend returns a ticket for the concatenated parts, which must not change until end is called.
// A ticket is pairs of words: the token's address and value, and then each part's address and size.
func lend(parts ...[]byte) (ticket []byte, end func()) {
	l := new(loan)
	l.token.Store(rand.Uint64() | 1)
	list := func(at unsafe.Pointer, value uint64) {
		l.fixed.Pin(at)
		ticket = binary.NativeEndian.AppendUint64(binary.NativeEndian.AppendUint64(ticket, uint64(uintptr(at))), value)
	}
	list(unsafe.Pointer(&l.token), l.token.Load())
	for _, part := range parts {
		if len(part) > 0 {
			list(unsafe.Pointer(&part[0]), uint64(len(part)))
		}
	}
	return ticket, func() {
		if l.token.Swap(0) != 0 {
			l.fixed.Unpin()
		}
	}
}

// borrowed reads the bytes of a loan.
type borrowed struct {
	ctx            context.Context
	process        int
	tokenAt, token uint64
	unread         []extent
	size           int64
}

var errLoanEnded = errors.New("it took back the bytes that it had lent")

func borrow(ctx context.Context, process int, ticket []byte) (*borrowed, error) {
	if len(ticket) == 0 || len(ticket)%(2*word) != 0 {
		return nil, errors.New("the list of the bytes that it lent is cut short")
	}
	b := &borrowed{ctx: ctx, process: process, tokenAt: binary.NativeEndian.Uint64(ticket), token: binary.NativeEndian.Uint64(ticket[word:])}
	for ticket = ticket[2*word:]; len(ticket) > 0; ticket = ticket[2*word:] {
		e := extent{binary.NativeEndian.Uint64(ticket), binary.NativeEndian.Uint64(ticket[word:])}
		b.unread, b.size = append(b.unread, e), b.size+int64(e.size)
	}
	return b, nil
}

func (b *borrowed) Read(p []byte) (int, error) {
	if len(b.unread) == 0 {
		return 0, io.EOF
	} else if err := b.ctx.Err(); err != nil || len(p) == 0 {
		return 0, err
	}
	from, n := b.take(len(p))
	token := make([]byte, word) // a copy that stops short leaves it 0
	_, err := readProcess(b.process, append(from, extent{b.tokenAt, word}), p[:n], token)
	if err != nil {
		return 0, fmt.Errorf("reading the bytes that it lent: %w", err)
	}
	if binary.NativeEndian.Uint64(token) != b.token {
		return 0, errLoanEnded
	}
	b.skip(from)
	return n, nil
}

// take returns the next extents, of n bytes in all and at most so many.
func (b *borrowed) take(most int) (next []extent, n int) {
	for _, e := range b.unread[:min(len(b.unread), mostExtents)] {
		e.size = min(e.size, uint64(most-n))
		if next, n = append(next, e), n+int(e.size); n == most {
			break
		}
	}
	return next, n
}

// skip moves past what take returned, whose last extent may be only the start of one.
func (b *borrowed) skip(taken []extent) {
	b.unread = b.unread[len(taken)-1:]
	whole, part := b.unread[0], taken[len(taken)-1].size
	if b.unread[0] = (extent{whole.address + part, whole.size - part}); part == whole.size {
		b.unread = b.unread[1:]
	}
}
