package priority

// Raise does nothing here, where threads have no nice values of their own.
func Raise() {}

// Compute does nothing either.
func Compute() (end func()) { return func() {} }
