package config

import (
	"errors"
	"os"
	"path/filepath"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Admin is the user that a cluster starts with.
const Admin = "admin"

// The files of a user's directory. A node's has nodesCertFile too.
const (
	clientFile    = "client.json"
	nodesCertFile = "ca.pem"
	userCertFile  = "user.pem"
	userKeyFile   = "user.key"
)

func userFiles(own *trust.Pair, nodesCert *[]byte) map[string]*[]byte {
	return map[string]*[]byte{userCertFile: &own.Cert, userKeyFile: &own.Key, nodesCertFile: nodesCert}
}

// Credential is a user's directory.
type Credential struct {
	header
	Cluster string `json:"cluster"`
	User    string `json:"user"`
	// Nodes and SQL have each node's addresses, or "" for one that was removed.
	Nodes       []string `json:"nodes"`
	SQL         []string `json:"sql"`
	SQLPassword string   `json:"sql_password"`
	// Withdrawn is the nodes' certificates to refuse.
	Withdrawn trust.Withdrawn `json:"withdrawn,omitempty"`

	Dir      string          `json:"-"`
	Identity *trust.Identity `json:"-"`
}

// OpenCredential reads a user's directory. Given a cluster's directory, it
// reads that of Admin.
func OpenCredential(dir string) (*Credential, error) {
	dir, err := filepath.Abs(dir)
	if err != nil {
		return nil, err
	}
	if _, err := os.Stat(filepath.Join(dir, clusterFile)); err == nil {
		dir = filepath.Join(dir, "users", Admin)
	}
	c := &Credential{Dir: dir}
	if err := readSettings(filepath.Join(dir, clientFile), c); errors.Is(err, errs.NotFound) {
		return nil, errs.NotFound.Errorf("%s holds no credentials: name a directory made by `chirpdb cluster start`, `cluster init` or `user add`, or make a lost one again with `chirpdb user renew NAME`", dir)
	} else if err != nil {
		return nil, err
	}
	var own trust.Pair
	var nodesCert []byte
	if err := readFiles(dir, userFiles(&own, &nodesCert)); err != nil {
		return nil, err
	}
	if c.Identity, err = trust.NewIdentity(own, nodesCert, nil); err != nil {
		return nil, err
	}
	c.Identity.Withdraw(c.Withdrawn)
	c.recallOrigin()
	return c, nil
}

func withdrawnOf(nodes []Node) trust.Withdrawn {
	w := trust.Withdrawn{}
	for i, n := range nodes {
		w.Note(i, n.lastIssued(), n.Removed)
	}
	return w
}

func (c *Credential) setNodes(nodes []Node) {
	c.Nodes, c.SQL, c.Withdrawn = make([]string, len(nodes)), make([]string, len(nodes)), withdrawnOf(nodes)
	for i, n := range nodes {
		if !n.Removed {
			c.Nodes[i], c.SQL[i] = string(n.Address), n.Address.SQL()
		}
	}
}
