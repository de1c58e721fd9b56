package pgwire

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/query"
)

// What one session may hold.
const (
	maxStatements = 1000
	maxPortals    = 16
)

// prepared is a statement with the types in which its parameters are sent.
type prepared struct {
	*sql.Statement // nil for an empty one
	oids           []uint32
	size           int64
}

// keep tells the session how much memory its statements and portals have.
func (c *conn) keep() error {
	var size int64
	for _, p := range c.statements {
		size += p.size
	}
	for _, p := range c.portals {
		size += p.size
	}
	return c.session.Keep(size)
}

// query runs a simple query, none of whose statements runs unless all parse.
func (c *conn) query(ctx context.Context, text string) error {
	statements, err := c.session.Prepare(c.busy(ctx), text, nil)
	if err != nil {
		return err
	} else if slices.ContainsFunc(statements, func(s *sql.Statement) bool { return len(s.Params) > 0 }) {
		return pg.NoParameter.Errorf("a simple query has no parameters")
	} else if len(statements) == 0 {
		c.send(&pgproto3.EmptyQueryResponse{}, 0)
	}
	for i, statement := range statements {
		if statement.Columns != nil {
			c.describeRows(statement, nil)
		}
		c.closePortal("")
		c.portals[""] = &portal{statement: statement}
		reply, err := c.execute(ctx, c.portals[""], 0)
		if err == nil && i == len(statements)-1 { // so that a drop is not reported before it is made
			err = c.commit(ctx)
		}
		if err != nil {
			return err
		}
		c.send(reply, 0)
	}
	c.closePortal("")
	return nil
}

func (c *conn) parse(ctx context.Context, m *pgproto3.Parse) error {
	if m.Name != "" && c.statements[m.Name] != nil {
		return pg.DuplicateStatement.Errorf("prepared statement %.40q already exists", m.Name)
	}
	if delete(c.statements, m.Name); len(c.statements) >= maxStatements {
		return pg.LimitExceeded.Errorf("a session has at most %d prepared statements: deallocate some", maxStatements)
	}
	var declared []pg.Type
	for _, oid := range m.ParameterOIDs {
		declared = append(declared, pg.TypeOf(oid))
	}
	all, err := c.session.Prepare(c.busy(ctx), m.Query, declared)
	if err != nil {
		return err
	} else if len(all) > 1 {
		return pg.Syntax.Errorf("cannot insert multiple commands into a prepared statement")
	}
	p := &prepared{size: int64(len(m.Query) + len(m.Name))}
	if len(all) == 1 {
		p.Statement, p.size = all[0], p.size+all[0].Size
		for i, typ := range p.Params {
			if p.oids = append(p.oids, uint32(typ)); i < len(declared) && declared[i] != pg.Unknown {
				p.oids[i] = m.ParameterOIDs[i]
			}
		}
	}
	c.statements[m.Name] = p
	if err := c.keep(); err != nil {
		delete(c.statements, m.Name)
		return err
	}
	c.send(&pgproto3.ParseComplete{}, 0)
	return nil
}

func (c *conn) statement(name string) *prepared {
	if c.statements[name] == nil {
		pg.NoStatement.Raise("prepared statement %.40q does not exist", name)
	}
	return c.statements[name]
}

// Deallocate implements sql.Client.
func (c *conn) Deallocate(name string) (err error) {
	defer pg.Catch(&err)
	if name == "" {
		clear(c.statements)
	} else {
		c.statement(name)
		delete(c.statements, name)
	}
	return nil
}

// formats says which values are binary: none, all alike, or each its own.
type formats []int16

func (f formats) of(i int) int16 {
	if len(f) == 0 {
		return pgproto3.TextFormat
	}
	return f[min(i, len(f)-1)]
}

func (f formats) check(values int) {
	if len(f) > 1 && len(f) != values || slices.ContainsFunc(f, func(code int16) bool { return code>>1 != 0 }) {
		pg.ProtocolViolation.Raise("the formats %v do not fit %d values", f[:min(len(f), 8)], values)
	}
}

func (c *conn) bind(m *pgproto3.Bind) error {
	p := c.statement(m.PreparedStatement)
	if len(m.Parameters) != len(p.oids) {
		pg.ProtocolViolation.Raise("bind message supplies %d parameters, but the statement requires %d", len(m.Parameters), len(p.oids))
	}
	if m.DestinationPortal != "" && c.portals[m.DestinationPortal] != nil {
		pg.DuplicatePortal.Raise("portal %.40q already exists", m.DestinationPortal)
	}
	if c.closePortal(m.DestinationPortal); len(c.portals) >= maxPortals {
		pg.LimitExceeded.Raise("a session has at most %d portals: close some", maxPortals)
	}
	bound := &portal{statement: p.Statement, formats: slices.Clone(m.ResultFormatCodes)}
	if p.Statement != nil && p.Columns != nil {
		bound.formats.check(len(p.Columns))
	}
	in := formats(m.ParameterFormatCodes)
	in.check(len(p.oids))
	for i, raw := range m.Parameters {
		oid := p.oids[i]
		if in.of(i) == pgproto3.TextFormat && slices.Contains(p.Loose, i) {
			oid = uint32(pg.Text)
		}
		bound.params = append(bound.params, c.codec.Decode(oid, raw, in.of(i)))
	}
	bound.size = p.size + int64(len(m.DestinationPortal)) + query.SizeOf(bound.params)
	c.portals[m.DestinationPortal] = bound
	if err := c.keep(); err != nil {
		delete(c.portals, m.DestinationPortal)
		return err
	}
	c.send(&pgproto3.BindComplete{}, 0)
	return nil
}

func (c *conn) describe(m *pgproto3.Describe) {
	if m.ObjectType == 'P' {
		p := c.portal(m.Name)
		c.describeRows(p.statement, p.formats)
		return
	}
	p := c.statement(m.Name)
	oids := slices.Clone(p.oids)
	if p.Statement != nil && !c.needsTypes {
		// pgx converts a value to the type that it is told: a time.Duration would be so many nanoseconds, and
		// a list an error. Told none, it sends the text of the value's own type.
		for _, i := range p.Loose {
			oids[i] = uint32(pg.Unknown)
		}
	}
	c.send(&pgproto3.ParameterDescription{ParameterOIDs: oids}, 4*len(oids))
	c.describeRows(p.Statement, nil)
}

func (c *conn) describeRows(statement *sql.Statement, f formats) {
	if statement == nil || statement.Columns == nil {
		c.send(&pgproto3.NoData{}, 0)
		return
	}
	var description pgproto3.RowDescription
	size := 0
	for i, column := range statement.Columns {
		size += len(column.Name)
		description.Fields = append(description.Fields, pgproto3.FieldDescription{
			Name: []byte(column.Name), DataTypeOID: uint32(column.Type), DataTypeSize: column.Type.Size(), TypeModifier: -1, Format: f.of(i),
		})
	}
	c.send(&description, size)
}
