package etcd

import (
	"time"

	"github.com/xiang90/probing"
)

// noProber takes the place of etcd's probers, which shake hands with every other member every few seconds, only to log what they find.
type noProber struct{}

func (noProber) AddHTTP(string, time.Duration, []string) error { return nil }
func (noProber) Remove(string) error                           { return nil }
func (noProber) RemoveAll()                                    {}
func (noProber) Reset(string) error                            { return nil }
func (noProber) Status(string) (probing.Status, error)         { return stoppedProbe{}, nil }

// stoppedProbe ends etcd's watch on a probe before that asks anything else.
type stoppedProbe struct{ probing.Status }

func (stoppedProbe) StopNotify() <-chan struct{} {
	stopped := make(chan struct{})
	close(stopped)
	return stopped
}
