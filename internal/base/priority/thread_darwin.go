package priority

import "time"

// Raise does nothing here, where threads have no nice values of their own.
func Raise(int) {}

// Compute does nothing either.
func Compute(time.Time) (end func()) { return func() {} }
