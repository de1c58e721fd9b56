package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   `sql "STATEMENT"`,
		Short: "Run SQL, or with - standard input's; with --json, print each result as an array of objects",
		Args:  cobra.ExactArgs(1),
		RunE:  connected(runSQL),
	})
}

const (
	// cancelLimit is how long a node has to act on an interrupt.
	cancelLimit = 10 * time.Second
	// mostStatement is the most bytes that a node takes.
	mostStatement = 1 << 20
)

func runSQL(ctx context.Context, c *client.Client, args []string) error {
	statement := args[0]
	if statement == "-" {
		text, err := io.ReadAll(io.LimitReader(os.Stdin, mostStatement+1))
		if err != nil {
			return err
		} else if len(text) > mostStatement {
			return errs.Invalid.Errorf("a statement may have at most 1 MiB")
		}
		statement = strings.TrimPrefix(string(text), "\ufeff")
	}
	err := runStatement(ctx, c, statement)
	if refusal, ok := errors.AsType[*pgconn.PgError](err); ok {
		return pg.Code(refusal.Code).Kind().Errorf("%w", err)
	} else if _, broken := errors.AsType[*net.OpError](err); broken || errors.Is(err, io.ErrUnexpectedEOF) {
		return errs.Unavailable.Errorf("the node stopped answering, so a change may or may not have been made: look, and try again: %w", err)
	}
	return err
}

func runStatement(ctx context.Context, c *client.Client, statement string) error {
	url, err := c.SQLURL(ctx)
	if err != nil {
		return err
	}
	unsetPostgresVariables()
	config, err := pgconn.ParseConfig(url + "&sslcert=&sslkey=") // or it would read those in ~/.postgresql
	if err != nil {
		return err
	}
	config.OnNotice = func(_ *pgconn.PgConn, n *pgconn.Notice) { fmt.Fprintln(os.Stderr, n.Message) }
	config.BuildContextWatcherHandler = func(conn *pgconn.PgConn) ctxwatch.Handler {
		return &pgconn.CancelRequestContextWatcherHandler{Conn: conn, DeadlineDelay: cancelLimit}
	}
	conn, err := pgconn.ConnectConfig(ctx, config)
	if err != nil {
		return err
	}
	defer conn.Close(ctx)
	running, ended := context.WithCancel(ctx)
	defer ended()
	go func(socket net.Conn) {
		if awaitSilence(running, socket.RemoteAddr().String(), sqlSilence) {
			_ = socket.SetDeadline(time.Now()) // or it has been closed
		}
	}(conn.Conn())
	results := conn.Exec(ctx, statement)
	for results.NextResult() {
		if err := printResult(results.ResultReader()); err != nil {
			return err
		}
	}
	return results.Close()
}

// unsetPostgresVariables hides PGOPTIONS and its kin, which are meant for some other database. pgconn has no option to ignore them.
func unsetPostgresVariables() {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "PG") {
			_ = os.Unsetenv(name) // it never fails on Unix
		}
	}
}

func printResult(reader *pgconn.ResultReader) error {
	// Read leaves out the columns of a result that has no rows.
	columns := slices.Clone(reader.FieldDescriptions())
	result := reader.Read()
	if result.Err != nil {
		return result.Err
	}
	if global.json {
		return report(jsonRows(columns, result.Rows), nil)
	}
	return report(nil, func(w io.Writer) {
		if len(columns) == 0 {
			fmt.Fprintln(w, result.CommandTag)
			return
		}
		var names []string
		for _, column := range columns {
			names = append(names, column.Name)
		}
		fmt.Fprintln(w, strings.Join(names, "\t"))
		for _, row := range result.Rows {
			fmt.Fprintf(w, "%s\n", bytes.Join(row, []byte{'\t'}))
		}
	})
}

// jsonRows makes an object of each row. A repeated name gains its column's number.
func jsonRows(columns []pgconn.FieldDescription, rows [][][]byte) []map[string]any {
	names, taken := make([]string, len(columns)), map[string]bool{}
	for i, column := range columns {
		if !taken[column.Name] {
			names[i], taken[column.Name] = column.Name, true
		}
	}
	for i, column := range columns {
		for name := column.Name; names[i] == ""; {
			if name += "_" + strconv.Itoa(i+1); !taken[name] {
				names[i], taken[name] = name, true
			}
		}
	}
	objects := []map[string]any{}
	for _, row := range rows {
		object := map[string]any{}
		for i, text := range row {
			object[names[i]] = jsonValue(pg.Type(columns[i].DataTypeOID), text)
		}
		objects = append(objects, object)
	}
	return objects
}

// jsonValue leaves as text what JSON has no type for, NaN and infinities included.
func jsonValue(typ pg.Type, text []byte) any {
	switch {
	case text == nil:
		return nil
	case typ == pg.Bool:
		return string(text) == "t"
	case typ.IsNumber() && json.Valid(text):
		return json.RawMessage(text)
	}
	return string(text)
}
