package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgconn/ctxwatch"
	"github.com/spf13/cobra"

	"github.com/kestrel-ridge/chirpdb/client"
	"github.com/kestrel-ridge/chirpdb/internal/server/sql/pg"
)

func init() {
	root.AddCommand(&cobra.Command{
		Use:   `sql "STATEMENT"`,
		Short: "Run SQL; with --json, print each result as an array of objects",
		Args:  cobra.ExactArgs(1),
		RunE:  connected(runSQL),
	})
}

// cancelLimit is how long a node has to act on an interrupt.
const cancelLimit = 10 * time.Second

func runSQL(ctx context.Context, c *client.Client, args []string) error {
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
	results := conn.Exec(ctx, args[0])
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
	objects := []map[string]any{}
	for _, row := range rows {
		object := map[string]any{}
		for i, text := range row {
			name := columns[i].Name
			if _, taken := object[name]; taken {
				name += "_" + strconv.Itoa(i+1)
			}
			object[name] = jsonValue(pg.Type(columns[i].DataTypeOID), text)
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
