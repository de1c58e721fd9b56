// Package unmetered keeps libraries' metrics out of Prometheus's default registry, which nothing here serves.
//
// etcd registers some 150 as the program starts. Each starts a goroutine and waits for it, which wakes
// another thread, since initialisation is bound to the first. Go initialises the packages that are
// ready in the order of their paths, so this one, which needs only Prometheus, comes before etcd's.
package unmetered

import "github.com/prometheus/client_golang/prometheus"

func init() {
	prometheus.DefaultRegisterer = prometheus.WrapRegistererWith(nil, nil) // documented to do nothing
}
