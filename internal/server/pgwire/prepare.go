package pgwire

import (
	"context"
	"slices"

	"github.com/jackc/pgx/v5/pgproto3"

	"github.com/kestrel-ridge/chirpdb/internal/server/sql"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

// What one session may hold.
const (
	maxStatements     = 1000
	maxStatementBytes = 8 << 20
	maxPortals        = 16
)

// prepared is a statement with the types in which its parameters are sent.
type prepared struct {
	*sql.Statement // nil for an empty one
	oids           []uint32
	size           int
}

// query runs a simple query, none of whose statements runs unless all parse.
func (c *conn) query(ctx context.Context, text string) error {
	all, err := pg.Split(text)
	if err != nil {
		return err
	}
	if len(all) > maxStatements {
		return pg.LimitExceeded.Errorf("a query has at most %d statements", maxStatements)
	}
	statements := make([]*sql.Statement, len(all))
	for i, tokens := range all {
		if statements[i], err = c.session.Prepare(tokens, nil); err != nil {
			return err
		} else if len(statements[i].Params) > 0 {
			return pg.NoParameter.Errorf("a simple query has no parameters")
		}
	}
	if len(all) == 0 {
		c.send(&pgproto3.EmptyQueryResponse{}, 0)
	}
	for _, statement := range statements {
		if statement.Columns != nil {
			c.describeRows(statement, nil)
		}
		c.closePortal("")
		c.portals[""] = &portal{statement: statement}
		if err := c.execute(ctx, c.portals[""], 0); err != nil {
			return err
		}
	}
	return nil
}

func (c *conn) parse(m *pgproto3.Parse) error {
	if m.Name != "" && c.statements[m.Name] != nil {
		return pg.DuplicateStatement.Errorf("prepared statement %.40q already exists", m.Name)
	}
	delete(c.statements, m.Name)
	p := &prepared{size: len(m.Query) + len(m.Name)}
	held := p.size
	for _, other := range c.statements {
		held += other.size
	}
	if len(c.statements) >= maxStatements || held > maxStatementBytes {
		return pg.LimitExceeded.Errorf("a session has at most %d prepared statements, of %d bytes in all: deallocate some", maxStatements, maxStatementBytes)
	}
	all, err := pg.Split(m.Query)
	if err != nil {
		return err
	} else if len(all) > 1 {
		return pg.Syntax.Errorf("cannot insert multiple commands into a prepared statement")
	}
	var declared []pg.Type
	for _, oid := range m.ParameterOIDs {
		declared = append(declared, pg.TypeOf(oid))
	}
	if len(all) == 1 {
		if p.Statement, err = c.session.Prepare(all[0], slices.Clone(declared)); err != nil {
			return err
		}
		for i, typ := range p.Params {
			if p.oids = append(p.oids, uint32(typ)); i < len(declared) && declared[i] != pg.Unknown {
				p.oids[i] = m.ParameterOIDs[i]
			}
		}
	}
	c.statements[m.Name] = p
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

func (c *conn) bind(m *pgproto3.Bind) {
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
		bound.params = append(bound.params, c.codec.Decode(p.oids[i], raw, in.of(i)))
	}
	c.portals[m.DestinationPortal] = bound
	c.send(&pgproto3.BindComplete{}, 0)
}

func (c *conn) describe(m *pgproto3.Describe) {
	if m.ObjectType == 'P' {
		p := c.portal(m.Name)
		c.describeRows(p.statement, p.formats)
		return
	}
	p := c.statement(m.Name)
	c.send(&pgproto3.ParameterDescription{ParameterOIDs: p.oids}, 4*len(p.oids))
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
