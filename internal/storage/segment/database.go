package segment

import (
	"cmp"
	"encoding/binary"
	"errors"
	"math"
	"net/url"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// Commits are not synced, but a crash leaves the database as it was after some one of them.
const schema = `
	PRAGMA journal_mode = WAL;
	PRAGMA synchronous = NORMAL;
	CREATE TABLE IF NOT EXISTS file (name BLOB PRIMARY KEY, size INTEGER, grp BLOB, data BLOB) WITHOUT ROWID;
	CREATE INDEX IF NOT EXISTS by_group ON file (grp);
	CREATE INDEX IF NOT EXISTS by_first_name ON file (substr(name, 9)) WHERE ` + isLink

// isLink picks the names that have an origin. After their owners, all the links to one file have the same key.
const isLink = "substr(name, 17) != x'0000000000000000'"

// unlocked is the file system without SQLite's locks, since the node's own keeps other processes
// out, and a segment is never closed. SQLite's nolock option would also turn off its log.
type unlocked struct{ vfs.VFSFilename }

type unlockedFile struct{ vfs.File }

func init() { vfs.Register("unlocked", unlocked{vfs.Find("os").(vfs.VFSFilename)}) }

func (u unlocked) OpenFilename(name *vfs.Filename, flags vfs.OpenFlag) (vfs.File, vfs.OpenFlag, error) {
	f, flags, err := u.VFSFilename.OpenFilename(name, flags)
	return unlockedFile{f}, flags, err
}

func (unlockedFile) Lock(vfs.LockLevel) error   { return nil }
func (unlockedFile) Unlock(vfs.LockLevel) error { return nil }

// database is the table of a segment's entries. Changes join one transaction until commit.
type database struct {
	conn       *sqlite3.Conn
	statements map[string]*sqlite3.Stmt
}

// openDatabase opens or makes one, in memory if the path is "".
func openDatabase(path string) (*database, error) {
	name := ":memory:"
	if path != "" {
		name = (&url.URL{Scheme: "file", OmitHost: true, Path: path, RawQuery: "vfs=unlocked"}).String()
	}
	conn, err := sqlite3.Open(name)
	if err != nil {
		return nil, err
	}
	db := &database{conn, map[string]*sqlite3.Stmt{}}
	err = conn.Exec("PRAGMA locking_mode = EXCLUSIVE") // or SQLite would map a file, where a bad sector would end the process
	if err == nil && path != "" {
		err = conn.EnableChecksums("main")
	}
	if err = cmp.Or(err, conn.Exec(schema)); err == nil {
		err = db.verify()
	}
	if err != nil {
		db.close()
		return nil, err
	}
	return db, nil
}

// verify checks that the list by group agrees with the table. Rot in the log can leave pages of different ages, each with a good checksum.
func (db *database) verify() error {
	check, _, err := db.conn.Prepare("PRAGMA integrity_check(1)")
	if err != nil {
		return err
	}
	if check.Step() && check.ColumnText(0) != "ok" {
		err = errors.New(check.ColumnText(0))
	}
	return cmp.Or(err, check.Err(), check.Close())
}

// close leaves the files as they are: the directory may be another disk's by now.
func (db *database) close() {
	if db == nil {
		return
	}
	_, _ = db.conn.Config(sqlite3.DBCONFIG_NO_CKPT_ON_CLOSE, true)
	for _, statement := range db.statements {
		_ = statement.Close()
	}
	_ = db.conn.Close()
}

// run executes a statement, and visits the entries that it selects until visit returns false.
func (db *database) run(sql string, visit func(Entry) bool, args ...any) (err error) {
	statement := db.statements[sql]
	if statement == nil {
		if statement, _, err = db.conn.Prepare(sql); err != nil {
			return err
		}
		db.statements[sql] = statement
	}
	for i, arg := range args {
		switch arg := arg.(type) {
		case int64:
			err = cmp.Or(err, statement.BindInt64(i+1, arg))
		case string:
			err = cmp.Or(err, statement.BindBlob(i+1, []byte(arg)))
		case Name:
			err = cmp.Or(err, statement.BindBlob(i+1, arg.key()))
		}
	}
	for err == nil && statement.Step() {
		key := statement.ColumnRawBlob(0)
		if len(key) != keySize {
			err = errors.New("a name has the wrong length")
			break
		}
		name := Name{binary.BigEndian.Uint64(key), binary.BigEndian.Uint64(key[8:]), binary.BigEndian.Uint64(key[16:])}
		if !visit(Entry{name, statement.ColumnInt64(1), Label{string(statement.ColumnRawBlob(2)), string(statement.ColumnRawBlob(3))}}) {
			break
		}
	}
	return cmp.Or(err, statement.Err(), statement.Reset())
}

const keySize = 24

// key returns bytes that sort by owner first.
func (n Name) key() []byte {
	key := make([]byte, 0, keySize)
	for _, number := range [...]uint64{n.Owner, n.Serial, n.Origin} {
		key = binary.BigEndian.AppendUint64(key, number)
	}
	return key
}

// between visits in order the entries from one name to another, inclusive.
func (db *database) between(first, last Name, visit func(Entry)) error {
	return db.run("SELECT * FROM file WHERE name BETWEEN ? AND ? ORDER BY name", func(e Entry) bool { visit(e); return true }, first, last)
}

func (db *database) all(visit func(Entry)) error {
	return db.between(Name{}, Name{math.MaxUint64, math.MaxUint64, math.MaxUint64}, visit)
}

func (db *database) inGroup(group string, after Name, visit func(Entry) bool) error {
	return db.run("SELECT * FROM file WHERE grp = ? AND name > ? ORDER BY name", visit, group, after)
}

// namesOf returns the entries of all a file's names: first any that it was written under, and then its links, by owner.
func (db *database) namesOf(file Name) (names []Entry, _ error) {
	first := file.First()
	err := db.run("SELECT * FROM file WHERE name = ? UNION ALL SELECT * FROM file INDEXED BY by_first_name WHERE substr(name, 9) = substr(?, 9) AND "+isLink,
		func(e Entry) bool { names = append(names, e); return true }, first, Name{Serial: first.Serial, Origin: first.Owner})
	return names, err
}

func (db *database) put(e Entry) error {
	return db.write("INSERT OR REPLACE INTO file VALUES (?, ?, ?, ?)", e.Name, e.Size, e.Label.Group, e.Label.Data)
}

func (db *database) delete(name Name) error { return db.write("DELETE FROM file WHERE name = ?", name) }

func (db *database) write(sql string, args ...any) error {
	if db.conn.GetAutocommit() {
		if err := db.run("BEGIN", nil); err != nil {
			return err
		}
	}
	return db.run(sql, nil, args...)
}

func (db *database) commit() error {
	if db.conn.GetAutocommit() {
		return nil
	}
	return db.run("COMMIT", nil)
}

// sync makes all changes durable.
func (db *database) sync() error {
	if err := db.commit(); err != nil {
		return err
	}
	return db.conn.Exec("PRAGMA wal_checkpoint")
}
