package priority

import "time"

// Raise does nothing here, where threads have no nice values of their own.
func Raise(int) {}

// Compute does nothing either.
func Compute(time.Time) (end func()) { return func() {} }

// Spread does nothing, since threads have no affinity here.
func Spread() (end func()) { return func() {} }

// ShareSeats does nothing, since Spread does nothing.
func ShareSeats(string) {}
