package pgwire

import (
	"bytes"
	"context"
	"crypto/sha256"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"maps"
	"regexp"
	"slices"
	"strings"

	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/xdg-go/scram"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/config"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/user"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// maxLoginMessage bounds what is read from someone who is not yet known.
const maxLoginMessage = 10_000

// asyncpgEncoding is how asyncpg, and no other driver, spells its encoding.
const asyncpgEncoding = "'utf-8'"

// greet starts TLS, and returns the startup message. A cancel request may come
// in clear text, as older clients send it, and ends the connection with io.EOF.
func (c *conn) greet(ctx context.Context) (*pgproto3.StartupMessage, error) {
	for {
		message, err := c.receiveStartup()
		if err != nil {
			return nil, err
		}
		_, secure := c.socket.(*tls.Conn)
		switch m := message.(type) {
		case *pgproto3.CancelRequest:
			c.server.cancel(ctx, m)
			return nil, io.EOF
		case *pgproto3.StartupMessage:
			if !secure {
				return nil, pg.BadAuthorization.Errorf("TLS is required: connect with the string that `chirpdb cluster url` prints")
			}
			return m, nil
		case *pgproto3.SSLRequest:
			if secure {
				return nil, pg.ProtocolViolation.Errorf("TLS has been started already")
			}
			if err := c.server.checkServing(ctx, c.host); err != nil {
				return nil, err
			}
			if _, err = c.socket.Write([]byte{'S'}); err == nil {
				socket := tls.Server(c.socket, c.server.tls)
				c.attach(socket, socket, maxLoginMessage)
				err = unreadable(socket.HandshakeContext(ctx))
			}
		default:
			_, err = c.socket.Write([]byte{'N'})
		}
		if err != nil {
			return nil, err
		}
	}
}

// receiveStartup reads a message that may open a connection. A startup message may ask for any minor version of the
// protocol, and all have one layout. pgproto3 reads only the versions that it knows, so it is shown 3.0.
func (c *conn) receiveStartup() (pgproto3.FrontendMessage, error) {
	const ourMajor, requestMajor = 3, 1234 // the second marks a request to encrypt or to cancel
	head := make([]byte, 8)
	if _, err := io.ReadFull(c.socket, head); err != nil {
		return nil, unreadable(err)
	}
	length, version := binary.BigEndian.Uint32(head), binary.BigEndian.Uint32(head[4:])
	if major := version >> 16; major == ourMajor {
		binary.BigEndian.PutUint32(head[4:], pgproto3.ProtocolVersion30)
	} else if major != requestMajor && length <= maxLoginMessage {
		return nil, pg.Unsupported.Errorf("unsupported frontend protocol %d.%d: server supports 3.0 to 3.0", major, uint16(version))
	}
	c.attach(c.socket, io.MultiReader(bytes.NewReader(head), c.socket), maxLoginMessage)
	message, err := c.backend.ReceiveStartupMessage()
	if startup, ok := message.(*pgproto3.StartupMessage); ok {
		startup.ProtocolVersion = version
	}
	return message, unreadable(err)
}

// checkServing fails if this node can't reach the catalog, and so could let nobody in. asyncpg tries its next node only if it is turned
// away before TLS has begun. A host with a statement under way here is never turned away, since it may have come to cancel that.
func (s *Server) checkServing(ctx context.Context, host string) error {
	if s.isBusyFor(host) {
		return nil
	}
	if _, err := s.Users.Account(ctx, config.Admin); !errors.Is(err, errs.NotFound) {
		return err
	}
	return nil
}

func (s *Server) isBusyFor(host string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, c := range s.sessions {
		if c.host == host && c.work.Load() != nil {
			return true
		}
	}
	return false
}

// login authenticates the client, and opens its session.
func (c *conn) login(ctx context.Context) error {
	startup, err := c.greet(ctx)
	if err != nil {
		return err
	}
	var unknown []string
	for _, name := range slices.Sorted(maps.Keys(startup.Parameters)) {
		if strings.HasPrefix(name, "_pq_.") {
			unknown = append(unknown, name)
		}
	}
	if startup.ProtocolVersion != pgproto3.ProtocolVersion30 || unknown != nil {
		// Despite its name, the field has the major version too: libpq refuses a bare 0.
		c.backend.Send(&pgproto3.NegotiateProtocolVersion{NewestMinorProtocol: pgproto3.ProtocolVersion30, UnrecognizedOptions: unknown})
	}
	name := startup.Parameters["user"]
	if err := c.authenticate(ctx, name); err != nil {
		return err
	}
	if err := c.server.Gate(ctx); err != nil {
		return err
	}
	if err := c.account.MustNotBeMonitor(); err != nil {
		return err
	}
	c.backend.Send(&pgproto3.AuthenticationOk{})
	// Clients that are given no database send their user's name.
	if database := startup.Parameters["database"]; database != "" && database != name && database != sql.Database {
		return pg.NoDatabase.Errorf("database %.40q does not exist: the only one is %s", database, sql.Database)
	}
	c.needsTypes = startup.Parameters["client_encoding"] == asyncpgEncoding
	c.session = c.server.Service.Open(c.account.Caller, c)
	if err := c.configure(startup.Parameters); err != nil {
		return err
	}
	for name, value := range sql.Settings {
		c.backend.Send(&pgproto3.ParameterStatus{Name: name, Value: value})
	}
	return nil
}

// option matches one word of a startup message's options, in which a backslash escapes.
var option, escape = regexp.MustCompile(`(?s)(\\.|[^\s\\])+`), regexp.MustCompile(`(?s)\\(.)`)

// configure applies the settings of a startup message. One that cannot be honoured is
// an error, except those that drivers send unasked and then read back from the server.
func (c *conn) configure(parameters map[string]string) error {
	settings := map[string]string{}
	for _, word := range option.FindAllString(parameters["options"], -1) {
		name, value, _ := strings.Cut(strings.TrimPrefix(strings.TrimPrefix(word, "-c"), "--"), "=")
		if name != "" {
			settings[strings.ToLower(strings.ReplaceAll(name, "-", "_"))] = escape.ReplaceAllString(value, "$1")
		}
	}
	passed := []string{"user", "database", "options", "client_encoding", "datestyle", "intervalstyle", "timezone",
		"connect_timeout", "channel_binding", "sslsni"} // options of our URL, which drivers that lack them pass on
	for name, value := range parameters {
		if name = strings.ToLower(name); !slices.Contains(passed, name) && !strings.HasPrefix(name, "_pq_.") {
			settings[name] = value
		}
	}
	for name, value := range settings {
		if err := c.session.Configure(name, value); err != nil {
			return err
		}
	}
	return nil
}

// The SCRAM mechanisms, with and without channel binding.
const bound, unbound = "SCRAM-SHA-256-PLUS", "SCRAM-SHA-256"

// authenticate lets a user in by their certificate or, if they show none, by their password.
func (c *conn) authenticate(ctx context.Context, name string) (err error) {
	c.account, err = c.server.Users.Account(ctx, name)
	exists := err == nil
	if !exists && !errors.Is(err, errs.NotFound) {
		return err
	}
	holder, certified := c.server.Identity.UserOf(c.socket.(*tls.Conn).ConnectionState())
	if !certified || holder.Name != name {
		return c.checkPassword(name, exists)
	}
	if !exists || holder.Serial != c.account.Serial {
		return pg.BadAuthorization.Errorf("%v", user.Withdrawn(name))
	}
	return nil
}

// checkPassword runs SCRAM. A user who does not exist fails as a wrong password does.
func (c *conn) checkPassword(name string, exists bool) error {
	verifier := c.account.Verifier
	if !exists {
		verifier = c.server.Users.Decoy(name)
	}
	server, err := scram.SHA256.NewServer(func(string) (scram.StoredCredentials, error) {
		factors := scram.KeyFactors{Salt: string(verifier.Salt), Iters: verifier.Iterations}
		return scram.StoredCredentials{KeyFactors: factors, StoredKey: verifier.StoredKey, ServerKey: verifier.ServerKey}, nil
	})
	if err != nil {
		return err
	}
	certificate := sha256.Sum256(c.server.tls.Certificates[0].Certificate[0]) // the hash that signed it
	talk := server.NewConversationWithChannelBinding(scram.ChannelBinding{Type: scram.ChannelBindingTLSServerEndpoint, Data: certificate[:]})

	refusal := pg.BadPassword.Errorf("password authentication failed for user %.40q", name)
	first, err := challenge[*pgproto3.SASLInitialResponse](c, pgproto3.AuthTypeSASL,
		&pgproto3.AuthenticationSASL{AuthMechanisms: []string{bound, unbound}})
	if err != nil {
		return err
	}
	// The header is "p=" if the client binds the channel, "n" if it cannot, and "y" if it was told that we cannot.
	if header, ok := map[string]string{bound: "p=", unbound: "n,"}[first.AuthMechanism]; !ok || !strings.HasPrefix(string(first.Data), header) {
		return pg.ProtocolViolation.Errorf("the SCRAM mechanism and its channel binding do not match what the server offered")
	}
	reply, err := talk.Step(string(first.Data))
	if err != nil {
		return refusal
	}
	last, err := challenge[*pgproto3.SASLResponse](c, pgproto3.AuthTypeSASLContinue, &pgproto3.AuthenticationSASLContinue{Data: []byte(reply)})
	if err != nil {
		return err
	}
	if reply, err = talk.Step(string(last.Data)); err != nil || !talk.Valid() || !exists {
		slog.Warn("SQL login refused", "user", name[:min(len(name), 40)], "from", c.socket.RemoteAddr())
		return refusal
	}
	c.backend.Send(&pgproto3.AuthenticationSASLFinal{Data: []byte(reply)})
	return nil
}

func challenge[Reply any](c *conn, kind uint32, question pgproto3.BackendMessage) (reply Reply, err error) {
	c.backend.Send(question)
	if err := errors.Join(c.backend.Flush(), c.backend.SetAuthType(kind)); err != nil {
		return reply, err
	}
	message, err := c.backend.Receive()
	reply, ok := message.(Reply)
	if err == nil && !ok {
		err = pg.ProtocolViolation.Errorf("expected a SCRAM message")
	}
	return reply, unreadable(err)
}

// unreadable blames the client for a message that cannot be read, unless it has simply gone.
func unreadable(err error) error {
	if err == nil || errors.Is(err, io.EOF) {
		return err
	}
	return pg.ProtocolViolation.Errorf("%v", err)
}
