package api

import (
	"regexp"
	"time"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
)

// User is someone who may use the cluster.
type User struct {
	Caller
	Created time.Time `json:"created"`
}

// Quota is how much a user's results may take, and do take, counting one copy of their samples.
type Quota struct {
	Name  string `json:"name"`
	Bytes *int64 `json:"bytes"` // nil for no limit
	Used  int64  `json:"used"`
}

// Account is a user with what proves who they are. It holds no secret of the
// user's.
type Account struct {
	User
	// Serial is that of the user's one valid certificate.
	Serial   string   `json:"serial"`
	Verifier Verifier `json:"verifier"`
	// Same, in a request to add one, says that this is the person to whom signals belong already under that name.
	Same bool `json:"same,omitempty"`
}

// Verifier checks a SQL password by SCRAM-SHA-256.
type Verifier struct {
	Salt       []byte `json:"salt"`
	Iterations int    `json:"iterations"`
	StoredKey  []byte `json:"stored_key"`
	ServerKey  []byte `json:"server_key"`
}

// UserList is every user, in order of name.
type UserList struct {
	Users []User `json:"users"`
}

// A user's name goes into signals' names, directories' names and SQL logins.
// It has no capitals, which some file systems and SQL would fold.
var userName = regexp.MustCompile(`^[a-z0-9_][a-z0-9_.-]{0,31}$`)

// CheckUserName refuses a name that a user cannot have.
func CheckUserName(name string) error {
	if !userName.MatchString(name) {
		return errs.Invalid.Errorf("%.40q cannot be a user's name: use 1 to 32 of a-z, 0-9 and _ . -, not starting with . or -", name)
	}
	return nil
}

// Caller is an authenticated user.
type Caller struct {
	Name  string `json:"name"`
	Admin bool   `json:"admin"`
	// Monitor marks a credential that can read only metrics and health.
	Monitor bool `json:"monitor,omitempty"`
}

// Owns reports whether the caller may drop, replace or cancel what owner made.
func (c Caller) Owns(owner string) bool { return c.Admin || c.Name == owner }

// MustBeAdmin refuses a caller who is not an administrator.
func (c Caller) MustBeAdmin() error {
	if !c.Admin {
		return errs.Denied.Errorf("only an administrator may do this, and %s is not one", c.Name)
	}
	return nil
}

// MustNotBeMonitor refuses a credential that is only for monitoring.
func (c Caller) MustNotBeMonitor() error {
	if c.Monitor {
		return errs.Denied.Errorf("%s is a credential for monitoring, and can read only metrics and health", c.Name)
	}
	return nil
}
