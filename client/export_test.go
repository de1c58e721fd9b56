package client

// KnownNodes returns the nodes that a client would call.
func KnownNodes(c *Client) []int { return c.nodes() }
