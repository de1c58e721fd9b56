package store

import (
	"testing"

	"github.com/kestrel-ridge/chirpdb/internal/base/memnet"
)

// The catalog in memory is only a model of etcd, so the tests that depend most on its transactions run on the real one too.

func TestTheStagedRacesOnRealEtcd(t *testing.T) { memnet.AgainInRealTime(t, "race_*_test.go", "") }

func TestTheChurnOnRealEtcd(t *testing.T) { memnet.AgainInRealTime(t, "*_test.go", "^TestChurn") }

func TestTheLargeDropsOnRealEtcd(t *testing.T) {
	memnet.AgainInRealTime(t, "largedrop_test.go", "")
}
