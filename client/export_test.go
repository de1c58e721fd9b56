package client

import "time"

// askNoNode keeps a client whose attempts are made up from asking real nodes about withdrawals.
func (c *Client) askNoNode() { c.peers.learnt.Store(new(time.Now().AddDate(1, 0, 0))) }

// KnownNodes returns the nodes that a client would call.
func KnownNodes(c *Client) []int { return c.nodes() }

func (c *Client) SetHome(node int) { c.home.Store(int64(node)) }

func (c *Client) Suspects(node int) bool { return c.peers.Suspect(node) }

// Hedged counts the calls that have turned from a silent node.
func (c *Client) Hedged() int64 { return c.peers.Hedges().Silent }
