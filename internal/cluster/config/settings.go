// Package config keeps a cluster's directory, and runs a cluster of processes
// on one machine.
//
//	cluster.json   the nodes and their addresses
//	authority/     the keys that sign credentials; only administrators need them
//	nodes/N/       all that node N needs, to be copied to its machine
//	users/NAME/    all that a user needs, to be handed to them
//	drafts/        credentials that an interrupted command was making
//	users-behind   marks a change that an interrupted command has not passed on to users/
package config

import (
	"encoding/json"
	"errors"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// format is the version of every settings file.
const format = 1

// nodeFormat is that of a node's settings, which list its build's migrations once it has joined the cluster. Releases that don't read that list
// refuse the number, and so can neither run the node nor restore a catalog on it. They would delete files that they don't understand.
// joinedFormat is how 0.3.0 marked a node that had joined.
const nodeFormat, joinedFormat = 3, 2

// DefaultPort is the first port on each host. It is below the ranges from
// which systems pick the ports of outgoing connections.
const DefaultPort = 7400

// Address is a node's host:port, at which it answers clients and other nodes.
// The node also has the next two ports.
type Address string

// PortsPerNode is how many consecutive ports a node has.
const PortsPerNode = 3

// Catalog returns where the node's catalog member, if it has one, listens.
func (a Address) Catalog() string { return a.plus(1) }

// SQL returns where the node speaks the PostgreSQL protocol.
func (a Address) SQL() string { return a.plus(2) }

// Port returns the first of the node's ports.
func (a Address) Port() int {
	_, port := a.split()
	return port
}

func (a Address) plus(n int) string {
	host, port := a.split()
	return string(join(host, port+n))
}

// split takes apart an address that ParseAddress or join made.
func (a Address) split() (host string, port int) {
	host, digits, _ := net.SplitHostPort(string(a))
	port, _ = strconv.Atoi(digits)
	return host, port
}

// machine returns the host in one spelling. Names are not looked up.
func (a Address) machine() string {
	host, _ := a.split()
	if ip := net.ParseIP(host); ip != nil {
		return ip.String()
	}
	return strings.TrimSuffix(strings.ToLower(host), ".")
}

func (a Address) loopback() bool {
	machine := a.machine()
	return machine == "localhost" || net.ParseIP(machine).IsLoopback()
}

func join(host string, port int) Address {
	return Address(net.JoinHostPort(host, strconv.Itoa(port)))
}

// ParseAddress checks a host:port.
func ParseAddress(text string) (Address, error) {
	host, port := Address(text).split()
	if port < 1 || port > 1<<16-PortsPerNode || strings.ContainsAny(host, " \t/@?#") {
		return "", errs.Invalid.Errorf("%q is not an address: write HOST:PORT, with a port from 1 to %d", text, 1<<16-PortsPerNode)
	}
	return join(host, port), nil
}

// Node is one node's place in the cluster. Its number and those of its
// segments are never used again.
type Node struct {
	ID       int     `json:"node"`
	Address  Address `json:"address"`
	Segments []int   `json:"segments"`
	Removed  bool    `json:"removed,omitempty"`
	// RemovedAt is when this directory last saw its removal through. It is zero if that was another copy, or an earlier release.
	RemovedAt time.Time `json:"removed_at,omitzero"`
	// Generation rises each time it is replaced or given up. Certificates of earlier ones are refused.
	Generation int `json:"generation,omitempty"`
	// Remade is the generation of its last directory that was made while the catalog was down. Users refuse earlier
	// certificates at once. Other nodes do so only when it is Generation, since the new machine may never be started.
	Remade int `json:"remade,omitempty"`
	// GivenUp is set from a restore that gives the node up until the catalog is next reached. Any certificate made meanwhile may be withdrawn.
	GivenUp bool `json:"being_given_up,omitempty"`
}

// lastIssued returns the generation of the node's newest certificate.
func (n Node) lastIssued() int { return max(n.Generation, n.Remade) }

// Unregistered reports whether the node's newest certificate was made while the catalog was down, and is not known to have joined.
func (n Node) Unregistered() bool { return n.Remade > n.Generation }

// header starts every settings file.
type header struct {
	Format int `json:"format"`
}

// readSettings decodes a settings file. An absent one is errs.NotFound.
func readSettings(path string, v any) error {
	text, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return errs.NotFound.Errorf("%s has no %s", filepath.Dir(path), filepath.Base(path))
	} else if err != nil {
		return err
	}
	text = []byte(strings.TrimPrefix(string(text), "\ufeff"))
	var h header
	if err := json.Unmarshal(text, &h); err == nil && h.Format != format && (h.Format < format || h.Format > nodeFormat || filepath.Base(path) != nodeFile) {
		return errs.Invalid.Errorf("%s has format %d, and this program reads format %d: use the release that wrote it", path, h.Format, format)
	}
	if err := json.Unmarshal(text, v); err != nil {
		return errs.Invalid.Errorf("reading %s: %w", path, err)
	}
	return nil
}

func writeSettings(path string, v any) error {
	text, err := json.MarshalIndent(v, "", "  ")
	if err != nil {
		return err
	}
	return disk.WriteFile(path, append(text, '\n'))
}

// writeFiles puts files in a directory that only its owner may enter.
func writeFiles(dir string, files map[string]*[]byte) error {
	if err := disk.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	for name, content := range files {
		if err := disk.WriteFile(filepath.Join(dir, name), *content); err != nil {
			return err
		}
	}
	return nil
}

// readFiles fills in the contents of some files of a directory.
func readFiles(dir string, files map[string]*[]byte) (err error) {
	for name, content := range files {
		if *content, err = os.ReadFile(filepath.Join(dir, name)); err != nil {
			return err
		}
	}
	return nil
}
