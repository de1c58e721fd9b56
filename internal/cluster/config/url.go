package config

import (
	"encoding/pem"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// Copies of a user's key for SQL drivers, which are made when a connection string needs them.
const (
	privateKeyFile = "sql.key" // libpq refuses a key that others can read
	derKeyFile     = "sql.pk8" // JDBC reads no PEM
)

// secondsPerNode is how long a driver tries each node of several. One that is paused or cut off would never refuse.
const secondsPerNode = 5

// Predates reports whether a node is known to have been withdrawn since the user's directory was written.
// A connection string must not name its address, where a driver would believe the old machine.
func (c *Credential) Predates(node int) bool { return c.Identity.Withdrawn()[node] > c.Withdrawn[node] }

// URL returns a PostgreSQL connection string, password included, that has a client try some nodes in turn.
// If nodesCertFile is too old to exclude a withdrawn node, channel binding keeps libpq and pgx from giving it the password.
func (c *Credential) URL(nodes ...Address) string {
	return c.url(url.UserPassword(c.User, c.SQLPassword), "channel_binding=require", nodes)
}

// CertificateURL is like URL, but logs in by the user's certificate. No driver can then give a secret to a withdrawn node.
func (c *Credential) CertificateURL(nodes ...Address) (string, error) {
	key := userKeyFile
	info, err := os.Stat(filepath.Join(c.Dir, key))
	if err == nil && info.Mode().Perm()&0o077 != 0 {
		key, err = privateKeyFile, copyKey(c.Dir, privateKeyFile)
	}
	login := fmt.Sprintf("channel_binding=disable&sslcert=%s&sslkey=%s", c.pathInURL(userCertFile), c.pathInURL(key))
	return c.url(url.User(c.User), login, nodes), err
}

// url puts the nodes in the query, the one form that libpq, pgx, asyncpg and SQLAlchemy all read.
func (c *Credential) url(user *url.Userinfo, login string, nodes []Address) string {
	u := url.URL{Scheme: "postgresql", User: user, Path: "/chirpdb"}
	var hosts, ports []string
	var options string
	for _, node := range nodes {
		host, port := Address(node.SQL()).split()
		hosts, ports = append(hosts, host), append(ports, strconv.Itoa(port))
		if strings.Contains(host, ":") { // asyncpg can't read IPv6 in the query, and prefers this. The others prefer the query.
			u.Host = nodes[0].SQL()
		}
		if strings.HasSuffix(host, ".") { // its certificate has the dot too, but TLS allows none in a server's name
			options = "&sslsni=0"
		}
	}
	if len(nodes) > 1 {
		options += fmt.Sprint("&connect_timeout=", secondsPerNode)
	}
	u.RawQuery = fmt.Sprintf("host=%s&port=%s&sslmode=verify-full&%s&sslrootcert=%s%s",
		escape(strings.Join(hosts, ",")), strings.Join(ports, ","), login, c.pathInURL(nodesCertFile), options)
	return u.String()
}

// JDBCURL is CertificateURL for PostgreSQL's JDBC driver. That can't find an IPv6 address
// in a certificate, so it checks only that it has reached some node, as our own clients do.
func (c *Credential) JDBCURL(nodes ...Address) (string, error) {
	var addresses []string
	for _, node := range nodes {
		addresses = append(addresses, node.SQL())
	}
	text := fmt.Sprintf("jdbc:postgresql://%s/chirpdb?user=%s&sslmode=verify-ca&sslcert=%s&sslkey=%s&sslrootcert=%s&connectTimeout=%d",
		strings.Join(addresses, ","), escape(c.User), c.pathInURL(userCertFile), c.pathInURL(derKeyFile), c.pathInURL(nodesCertFile), secondsPerNode)
	return text, copyKey(c.Dir, derKeyFile)
}

// copyKey writes privateKeyFile or derKeyFile in a user's directory.
func copyKey(dir, name string) error {
	key, err := os.ReadFile(filepath.Join(dir, userKeyFile))
	if err != nil {
		return err
	}
	if name == derKeyFile {
		block, _ := pem.Decode(key)
		if block == nil {
			return errs.Invalid.Errorf("%s in %s is not in PEM: copy the directory again", userKeyFile, dir)
		}
		key = block.Bytes
	}
	if err := disk.WriteFile(filepath.Join(dir, name), key); err != nil {
		return fmt.Errorf("the driver needs its own copy of %s, so make its directory writable: %w", userKeyFile, err)
	}
	return nil
}

// renewKeyCopies gives a user's new key to the connection strings that name a copy of the old.
func renewKeyCopies(dir string) error {
	for _, name := range []string{privateKeyFile, derKeyFile} {
		if _, err := os.Stat(filepath.Join(dir, name)); err != nil {
			continue
		}
		if err := copyKey(dir, name); err != nil {
			return err
		}
	}
	return nil
}

func (c *Credential) pathInURL(file string) string { return escape(filepath.Join(c.Dir, file)) }

// escape quotes a value in a connection string. libpq decodes %20 as a space, but not +.
func escape(value string) string {
	return strings.NewReplacer("+", "%20", "%2C", ",").Replace(url.QueryEscape(value))
}
