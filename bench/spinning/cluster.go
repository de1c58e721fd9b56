//go:build linux

package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/sleep"
)

// cluster is some nodes on this machine, each with one modelled disk. The catalog is on none of those.
type cluster struct {
	program, home string
	disks         []*disk
	nodes         []*exec.Cmd
}

func (c *cluster) dir() string { return filepath.Join(c.home, "cluster") }

// run runs a command of the program, whose words are parted by spaces, and returns its JSON.
func (c *cluster) run(ctx context.Context, format string, args ...any) ([]byte, error) {
	words := fmt.Sprintf(format, args...)
	out, err := exec.CommandContext(ctx, c.program, append([]string{"--cluster", c.dir(), "--json"}, strings.Fields(words)...)...).Output()
	if exit, ok := errors.AsType[*exec.ExitError](err); ok {
		err = fmt.Errorf("%s: %s", words, exit.Stderr)
	}
	return out, err
}

func (c *cluster) do(ctx context.Context, format string, args ...any) error {
	_, err := c.run(ctx, format, args...)
	return err
}

// start returns once all the nodes are up.
func (c *cluster) start(ctx context.Context, nodes, port int) error {
	hosts := make([]string, nodes)
	for n := range hosts {
		hosts[n] = fmt.Sprintf("127.0.0.%d:%d", n+1, port+10*n)
	}
	if err := c.do(ctx, "cluster init --segments-per-node 1 --hosts %s", strings.Join(hosts, ",")); err != nil {
		return err
	}
	for n := range nodes {
		if err := c.startNode(strconv.Itoa(n)); err != nil {
			return err
		}
	}
	_ = c.do(ctx, "catalog create") // earlier releases have no such command, and need none
	for range 120 {
		var status struct{ Nodes []struct{ Up bool } }
		out, _ := c.run(ctx, "cluster status") // it fails until they are
		up := 0
		if json.Unmarshal(out, &status) == nil {
			for _, n := range status.Nodes {
				if n.Up {
					up++
				}
			}
		}
		if up == nodes || !sleep.For(ctx, time.Second/2) {
			return ctx.Err()
		}
	}
	return errors.New("the nodes did not start")
}

func (c *cluster) startNode(n string) error {
	d, err := mount(filepath.Join(c.home, "disk"+n))
	if err != nil {
		return err
	}
	c.disks = append(c.disks, d)
	data := filepath.Join(c.home, "data"+n)
	if err := os.Mkdir(data, 0o700); err != nil {
		return err
	}
	node := exec.Command(c.program, "node", "--dir", filepath.Join(c.dir(), "nodes", n), "--segment-dirs", d.dir, "--data-dir", data,
		"--cores", "2", "--memory", "1536MiB", "--repair-after", repairAfter.String())
	node.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	if err := node.Start(); err != nil {
		return err
	}
	c.nodes = append(c.nodes, node)
	return nil
}

// killLast ends the last node that runs, with its member of the catalog.
func (c *cluster) killLast() {
	last := c.nodes[len(c.nodes)-1]
	c.nodes = c.nodes[:len(c.nodes)-1]
	_ = syscall.Kill(-last.Process.Pid, syscall.SIGKILL) // it may have ended
	_ = last.Wait()                                      // which only says that it was killed
}

// close removes all that the cluster has made.
func (c *cluster) close() (err error) {
	for len(c.nodes) > 0 {
		c.killLast()
	}
	for _, d := range c.disks {
		err = errors.Join(err, d.unmount())
	}
	return errors.Join(err, os.RemoveAll(c.home))
}

// take returns what all the heads have done since the last call.
func (c *cluster) take() (all tally) {
	for _, d := range c.disks {
		all.add(d.head.take())
	}
	return all
}
