package config

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/xdg-go/scram"

	"github.com/kestrel-ridge/chirpdb/internal/api"
	"github.com/kestrel-ridge/chirpdb/internal/base/disk"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/rpc"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/trust"
)

// RenewPath is where a node takes a user's new credential, as an api.Account.
const RenewPath = rpc.Prefix + "user/renew"

// scramIterations is the least that RFC 7677 allows. More would only slow each
// login: a password is 128 random bits, which no guessing reaches.
const scramIterations = 4096

// UserDir returns a user's directory.
func (c *Cluster) UserDir(name string) string { return filepath.Join(c.Dir, "users", name) }

// draft is a credential that the catalog may or may not have taken.
type draft struct {
	header
	Account  api.Account `json:"account"`
	Pair     trust.Pair  `json:"pair"`
	Password string      `json:"password"`
}

// AddUser makes a credential, and has register enter its account in the
// catalog. Only then is the user's directory replaced, so a refusal leaves an
// existing user's credential alone. A call that was cut short leaves a draft,
// and the next registers that very credential again.
func (c *Cluster) AddUser(who api.Caller, register func(api.Account) error) error {
	if err := api.CheckUserName(who.Name); err != nil {
		return err
	}
	nodes, users, err := c.authorities()
	if err != nil {
		return err
	}
	var d draft
	path := c.draftPath(who.Name)
	resumed := readSettings(path, &d) == nil && d.Account.Caller == who
	if !resumed {
		if d, err = newDraft(who, nodes, users); err != nil {
			return err
		}
		if err := errors.Join(disk.MkdirAll(filepath.Dir(path), 0o700), writeSettings(path, d)); err != nil {
			return err
		}
	}
	switch err := register(d.Account); {
	case errors.Is(err, errs.Conflict) && resumed && os.Remove(path) == nil: // the draft has been withdrawn
		return c.AddUser(who, register)
	case errors.Is(err, errs.Exists), errors.Is(err, errs.NotFound):
		return errors.Join(err, os.Remove(path))
	case err != nil:
		return err
	}
	credential := Credential{header: header{format}, Cluster: c.ID, User: who.Name, SQLPassword: d.Password}
	credential.setNodes(c.Nodes)
	nodesCert, err := c.certForUsers()
	if err != nil {
		return err
	}
	dir := c.UserDir(who.Name)
	if err := writeFiles(dir, userFiles(&d.Pair, &nodesCert)); err != nil {
		return err
	}
	if err := errors.Join(renewKeyCopies(dir), writeSettings(filepath.Join(dir, clientFile), credential)); err != nil {
		return err
	}
	return errors.Join(os.Remove(path), disk.SyncDir(filepath.Dir(path)))
}

func (c *Cluster) draftPath(user string) string { return filepath.Join(c.Dir, "drafts", user) }

// Renew is AddUser for a credential that nobody can have had before. A draft may be of one that has been handed out
// and stolen since. It may also be on its way to the catalog, so it is registered first, and then withdrawn like any other.
func (c *Cluster) Renew(name string, register func(api.Account) error) error {
	who := api.Caller{Name: name}
	if _, err := os.Stat(c.draftPath(name)); err == nil {
		if err := c.AddUser(who, register); err != nil {
			return err
		}
	}
	return c.AddUser(who, register)
}

func newDraft(who api.Caller, nodes, users trust.Authority) (d draft, err error) {
	d = draft{header: header{format}, Password: rand.Text()}
	if d.Pair, err = users.IssueUser(who.Name); err != nil {
		return d, err
	}
	id, err := trust.NewIdentity(d.Pair, nodes.Cert, nil)
	if err != nil {
		return d, err
	}
	d.Account = api.Account{User: api.User{Caller: who, Created: time.Now().UTC()}, Serial: id.Self().Serial}
	d.Account.Verifier, err = newVerifier(who.Name, d.Password)
	return d, err
}

// RenewUser gives an existing user a new credential, and withdraws the old. It needs only
// the authorities' keys, so it is the way back for an administrator who has lost theirs.
func (c *Cluster) RenewUser(ctx context.Context, name string) (user api.User, err error) {
	probe, err := c.newProbe()
	if err != nil {
		return user, err
	}
	defer probe.Close()
	statuses := c.ask(ctx, probe, c.Members())
	up := slices.IndexFunc(statuses, func(s Status) bool { return s.Up })
	if up < 0 {
		return user, errs.Unavailable.Errorf("no node is serving: start the cluster first")
	}
	err = c.Renew(name, func(a api.Account) error { return probe.Call(ctx, statuses[up].Node, RenewPath, a, &user) })
	return user, err
}

func newVerifier(user, password string) (api.Verifier, error) {
	client, err := scram.SHA256.NewClient(user, password, "")
	if err != nil {
		return api.Verifier{}, err
	}
	salt := rand.Text()
	keys, err := client.GetStoredCredentialsWithError(scram.KeyFactors{Salt: salt, Iters: scramIterations})
	return api.Verifier{Salt: []byte(salt), Iterations: scramIterations, StoredKey: keys.StoredKey, ServerKey: keys.ServerKey}, err
}

// behindFile is there from before a change that users' directories must follow, until they all have.
const behindFile = "users-behind"

func (c *Cluster) markUsersBehind() error {
	return disk.WriteFile(filepath.Join(c.Dir, behindFile), nil)
}

// UsersAreBehind reports whether a change has yet to reach users' directories, as after a crash. Save brings them up to date.
func (c *Cluster) UsersAreBehind() bool {
	_, err := os.Stat(filepath.Join(c.Dir, behindFile))
	return !errors.Is(err, fs.ErrNotExist)
}

// tellUsers writes the present addresses and withdrawals into every user's directory.
func (c *Cluster) tellUsers() error {
	users, err := os.ReadDir(filepath.Join(c.Dir, "users"))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	nodesCert, err := c.certForUsers()
	if err != nil {
		return err
	}
	for _, user := range users {
		path := filepath.Join(c.UserDir(user.Name()), clientFile)
		var credential Credential
		if err := readSettings(path, &credential); errors.Is(err, errs.NotFound) || !user.IsDir() {
			continue
		} else if err != nil {
			return err
		}
		credential.setNodes(c.Nodes)
		if err := writeSettings(path, credential); err != nil {
			return err
		}
		if err := disk.WriteFile(filepath.Join(c.UserDir(user.Name()), nodesCertFile), nodesCert); err != nil {
			return err
		}
	}
	return os.RemoveAll(filepath.Join(c.Dir, behindFile))
}

// certForUsers returns the certificate by which users know the nodes, and by which SQL clients refuse withdrawn ones.
func (c *Cluster) certForUsers() ([]byte, error) {
	nodes, _, err := c.authorities()
	if err != nil {
		return nil, err
	}
	known := map[int][][]byte{}
	for node := range c.Nodes {
		for _, path := range []string{c.presentedPath(node), filepath.Join(c.NodeDir(node), nodeCertFile)} {
			cert, err := os.ReadFile(path)
			if err != nil && !errors.Is(err, fs.ErrNotExist) {
				return nil, err
			}
			known[node] = slices.CompactFunc(append(known[node], cert), bytes.Equal)
		}
	}
	return nodes.Excluding(withdrawnOf(c.Nodes), known)
}
