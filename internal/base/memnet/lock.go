package memnet

// Lock is a mutex that may be held across a wait. A goroutine that waits for a sync.Mutex stops the virtual clock.
type Lock chan struct{}

// NewLock returns one that is free.
func NewLock() Lock { return make(Lock, 1) }

// Lock waits until the lock is free, and takes it.
func (l Lock) Lock() { l <- struct{}{} }

// Unlock frees it.
func (l Lock) Unlock() { <-l }

// OnceFunc is sync.OnceFunc for a function that waits.
func OnceFunc(f func()) func() {
	mu, done := NewLock(), false
	return func() {
		mu.Lock()
		defer mu.Unlock()
		if !done {
			done = true
			f()
		}
	}
}
