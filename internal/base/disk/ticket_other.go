//go:build !linux

package disk

import (
	"errors"
	"os"
)

// HoldTicket is unsupported on this system.
func HoldTicket(*os.File, int64) error { return errors.ErrUnsupported }

// TicketHeld reports false on this system.
func TicketHeld(*os.File, int64, int64) bool { return false }
