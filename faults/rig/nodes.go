//go:build linux

package rig

import (
	"context"
	"errors"
	"fmt"
	"os/exec"

	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
)

// Command runs chirpdb as the administrator, and reads the cluster's directory again.
func (r *Rig) Command(ctx context.Context, args ...string) error {
	if out, err := exec.CommandContext(ctx, r.config.Program, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("chirpdb %q: %w: %s", args, err, out)
	}
	now, err := config.Open(r.Dir)
	if err == nil {
		r.Cluster = now
	}
	return err
}

// newAddress gives a node an address that none has had, and returns that of its proxy.
func (r *Rig) newAddress(node int) (string, error) {
	if node >= maxNodes {
		return "", fmt.Errorf("a rig has at most %d nodes", maxNodes)
	}
	port := firstPort + r.addresses*config.PortsPerNode
	r.addresses++
	front, back := config.Address(fmt.Sprint(r.subnet, "1:", port)), config.Address(fmt.Sprint(r.subnet, "2:", port))
	if r.config.Direct {
		r.listen[node] = front
		return string(front), nil
	}
	r.listen[node] = back
	return string(front), errors.Join(r.forward(node, string(front), string(back)), r.forward(node, front.Catalog(), back.Catalog()))
}

// Add adds a node, and starts it.
func (r *Rig) Add(ctx context.Context) error {
	node := len(r.Nodes)
	host, err := r.newAddress(node)
	if err != nil {
		return err
	}
	if err := r.Command(ctx, "cluster", "add", "--dir", r.Dir, "--host", host); err != nil {
		return err
	}
	return r.Boot(node)
}

// Remove drains a node, and retires it.
func (r *Rig) Remove(ctx context.Context, node int) error {
	if p := r.processes[node].Load(); p != nil {
		p.doomed.Store(true) // it ends by itself
	}
	defer r.Kill(node)
	return r.Command(ctx, "cluster", "remove", fmt.Sprint(node), "--dir", r.Dir)
}

// Replace gives the place of a node that is down to one at a new address, and starts that.
func (r *Rig) Replace(ctx context.Context, node int) error {
	host, err := r.newAddress(node)
	if err != nil {
		return err
	}
	if err := r.Command(ctx, "cluster", "replace", fmt.Sprint(node), "--dir", r.Dir, "--host", host); err != nil {
		return err
	}
	return r.Boot(node)
}

// Restore leaves a backup of the catalog on a node that is down.
func (r *Rig) Restore(ctx context.Context, node int, backup string, flags ...string) error {
	disks, err := r.diskFlags(node)
	if err != nil {
		return err
	}
	return r.Command(ctx, append(append([]string{"catalog", "restore", backup, "--users", "*", "--dir", r.NodeDir(node)}, disks...), flags...)...)
}
