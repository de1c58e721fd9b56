package config

import (
	"errors"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// Admin is the user that a cluster starts with.
const Admin = "admin"

// The files of a user's directory. A node's has nodesCertFile too.
const (
	clientFile    = "client.json"
	nodesCertFile = "ca.pem"
	passFile      = "pgpass" // made when it is asked for
)

func userFiles(own *trust.Pair, nodesCert *[]byte) map[string]*[]byte {
	return map[string]*[]byte{"user.pem": &own.Cert, "user.key": &own.Key, nodesCertFile: nodesCert}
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
	return c, nil
}

// URL returns a PostgreSQL connection string, password included, that has a client try some nodes in turn.
// They are in the query, the one form that libpq, pgx and SQLAlchemy all read.
// Clients refuse the withdrawn certificates that nodesCertFile excludes. If that file is old, channel binding
// still keeps libpq and pgx from giving such a node the password.
func (c *Credential) URL(nodes ...Address) string {
	var hosts, ports []string
	for _, node := range nodes {
		host, port := Address(node.SQL()).split()
		hosts, ports = append(hosts, host), append(ports, strconv.Itoa(port))
	}
	query := fmt.Sprintf("host=%s&port=%s&sslmode=verify-full&channel_binding=require&sslrootcert=%s",
		escape(strings.Join(hosts, ",")), strings.Join(ports, ","), escape(filepath.Join(c.Dir, nodesCertFile)))
	if len(nodes) > 1 {
		query += "&connect_timeout=5" // for each node: one that is paused or cut off would never refuse
	}
	u := url.URL{Scheme: "postgresql", User: url.UserPassword(c.User, c.SQLPassword), Path: "/chirpdb", RawQuery: query}
	return u.String()
}

// HidePassword moves the password out of a string from URL, into a private file that
// the string then names. Anyone on a machine can read the arguments of its processes.
func (c *Credential) HidePassword(text string) (string, error) {
	u, err := url.Parse(text)
	if err != nil {
		return "", err
	}
	path := filepath.Join(c.Dir, passFile)
	u.User, u.RawQuery = url.User(c.User), u.RawQuery+"&passfile="+escape(path)
	return u.String(), disk.WriteFile(path, []byte("*:*:*:*:"+c.SQLPassword+"\n"))
}

// escape quotes a value in a connection string. libpq decodes %20 as a space, but not +.
func escape(value string) string {
	return strings.NewReplacer("+", "%20", "%2C", ",").Replace(url.QueryEscape(value))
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
