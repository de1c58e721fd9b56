package host

import (
	"archive/tar"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"strconv"

	"github.com/kestrel-ridge/chirpdb/internal/base/errs"
	"github.com/kestrel-ridge/chirpdb/internal/base/errs/httperr"
	"github.com/kestrel-ridge/chirpdb/internal/cluster/recovery"
)

// The node with the latest log may be unable to found an incarnation, as when its disk is full. Another then borrows its files.

// borrowedDir is in the founder's directory, until it opens.
const borrowedDir = "borrowed"

// serveLog sends the log that the node reported in a promise.
func (h *Host) serveLog(w http.ResponseWriter, r *http.Request) {
	id, _ := strconv.ParseUint(r.URL.Query().Get("id"), 10, 64) // no promise has the id 0
	var dir string
	if err := h.node.WhilePromised(r.Context(), id, func() { dir = h.disks.latest }); err != nil {
		httperr.Write(w, err)
		return
	}
	files := tar.NewWriter(w)
	if err := errors.Join(files.AddFS(os.DirFS(dir)), files.Close()); err != nil {
		slog.Warn("lending the catalog's log", "error", err)
		panic(http.ErrAbortHandler)
	}
}

// borrow copies a lender's log into a new directory.
func (h *Host) borrow(ctx context.Context, from recovery.Lender, dir string) error {
	reply, err := h.peers.Do(ctx, from.Node(), http.MethodGet, fmt.Sprint(logPath, "?id=", from.ID))
	if err != nil {
		return err
	}
	defer reply.Close()
	if err := untar(tar.NewReader(reply), dir); err != nil {
		return err
	}
	log, err := h.cfg.Members.ReadLog(dir)
	if err == nil && (log.Term != from.End.Term || log.Index != from.End.Index) {
		return errs.Corrupt.Errorf("node %d sent another log than it had reported", from.Node())
	}
	return err
}

func untar(files *tar.Reader, dir string) error {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return err
	}
	root, err := os.OpenRoot(dir)
	if err != nil {
		return err
	}
	defer root.Close()
	for {
		header, err := files.Next()
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
		case header.Typeflag == tar.TypeDir:
			err = root.Mkdir(filepath.Clean(header.Name), 0o700)
		default:
			err = copyInto(root, header.Name, files)
		}
		if err != nil {
			return err
		}
	}
}

func copyInto(root *os.Root, name string, from io.Reader) error {
	file, err := root.Create(name)
	if err != nil {
		return err
	}
	_, err = io.Copy(file, from)
	return errors.Join(err, file.Close())
}
