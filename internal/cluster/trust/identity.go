package trust

import (
	"crypto/tls"
	"crypto/x509"
	"errors"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
)

// Identity is one party's own pair, and the authorities that it believes.
type Identity struct {
	own     tls.Certificate
	nodes   *x509.CertPool
	callers *x509.CertPool
	origin  atomic.Pointer[Origin]

	mu struct {
		sync.RWMutex
		withdrawn Withdrawn
	}
}

// NewIdentity takes the authorities' certificates in PEM. A client has no need
// of usersCert.
func NewIdentity(own Pair, nodesCert, usersCert []byte) (*Identity, error) {
	cert, err := tls.X509KeyPair(own.Cert, own.Key)
	if err != nil {
		return nil, fmt.Errorf("reading the credential: %w", err)
	}
	id := &Identity{own: cert, nodes: x509.NewCertPool()}
	if !id.nodes.AppendCertsFromPEM(nodesCert) {
		return nil, errors.New("the nodes' authority is not a PEM certificate")
	}
	id.callers = id.nodes.Clone()
	if usersCert != nil && !id.callers.AppendCertsFromPEM(usersCert) {
		return nil, errors.New("the users' authority is not a PEM certificate")
	}
	return id, nil
}

// Self returns who this identity is.
func (id *Identity) Self() Peer { return peerOf(id.own.Leaf) }

// Issuer returns the name of the authority that signed its certificate.
func (id *Identity) Issuer() string { return id.own.Leaf.Issuer.CommonName }

// Server returns the settings of a port for nodes and users.
func (id *Identity) Server() *tls.Config {
	c := id.config()
	c.ClientAuth, c.ClientCAs = tls.RequireAndVerifyClientCert, id.callers
	return c
}

// Client returns the settings for reaching a node with this name: AnyNode, or
// a NodeName.
func (id *Identity) Client(name string) *tls.Config {
	c := id.config()
	c.RootCAs, c.ServerName = id.nodes, AnyNode
	c.VerifyConnection = func(state tls.ConnectionState) error {
		peer := PeerOf(&state)
		if name != peer.Name { // a NodeName is always the subject, but not always a DNS name
			if err := state.VerifiedChains[0][0].VerifyHostname(name); err != nil {
				return err
			}
		}
		return id.Admit(peer)
	}
	return c
}

func (id *Identity) config() *tls.Config {
	return &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{id.own}, DynamicRecordSizingDisabled: true}
}

// Peer is the other end of a connection.
type Peer struct {
	IsNode bool
	Name   string // a user's name, or a NodeName
	Serial string // tells one of a user's credentials from another

	node, generation int
}

// Generation returns that of a node's certificate.
func (p Peer) Generation() int { return p.generation }

// PeerOf returns who is on a connection accepted with the Server settings.
func PeerOf(state *tls.ConnectionState) Peer { return peerOf(state.VerifiedChains[0][0]) }

// UserOf returns the user on a connection that asked for a certificate without verifying it, if it was shown a user's.
func (id *Identity) UserOf(state tls.ConnectionState) (user Peer, ok bool) {
	if len(state.PeerCertificates) == 0 {
		return Peer{}, false
	}
	cert := state.PeerCertificates[0]
	if _, err := cert.Verify(x509.VerifyOptions{Roots: id.callers, KeyUsages: []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}}); err != nil {
		return Peer{}, false
	}
	user = peerOf(cert)
	return user, !user.IsNode
}

// Only a node's certificate has names to serve under, whatever a user is called.
func peerOf(cert *x509.Certificate) Peer {
	p := Peer{IsNode: cert.VerifyHostname(AnyNode) == nil, Name: cert.Subject.CommonName, Serial: cert.SerialNumber.Text(16)}
	if p.IsNode { // and so both numbers were written by IssueNode
		p.node, _ = strconv.Atoi(strings.TrimSuffix(p.Name, "."+AnyNode))
		p.generation, _ = strconv.Atoi(cert.Subject.SerialNumber)
	}
	return p
}
