package etcd

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"os"
	"slices"
	"strings"
	"syscall"

	"go.etcd.io/etcd/server/v3/etcdserver/api/membership"
	"go.uber.org/zap"
	"go.uber.org/zap/zapcore"
)

// serverLog returns etcd's logger, in the member's process. It leaves out warnings,
// which come several times a second about a peer that is down.
func serverLog() *zap.Logger {
	format := zapcore.EncoderConfig{MessageKey: slog.MessageKey, EncodeTime: zapcore.RFC3339NanoTimeEncoder, EncodeDuration: zapcore.SecondsDurationEncoder}
	return zap.New(zapcore.NewCore(zapcore.NewJSONEncoder(format), os.Stderr, zap.ErrorLevel))
}

// relog passes a member's standard error on to the node's log, a record for each line. Our own code,
// etcd, gRPC and the runtime's panics all write there, each in its own way, and etcd repeats keys.
//
// It reports whether the disk was full. etcd dies of that as it does of rot, and only these lines tell the two apart.
func relog(stderr io.Reader, log *slog.Logger) (full bool) {
	for lines := bufio.NewReader(stderr); ; {
		line, err := lines.ReadString('\n')
		if line = strings.TrimSpace(line); line != "" {
			full = full || saysFull(line)
			level, message, details := parseLine(line)
			log.LogAttrs(context.Background(), level, message, slog.String("process", "catalog"), slog.GroupAttrs("details", details...))
		}
		if err != nil {
			return full
		}
	}
}

func saysFull(line string) bool {
	return strings.Contains(line, syscall.ENOSPC.Error()) || strings.Contains(line, syscall.EDQUOT.Error())
}

func parseLine(line string) (level slog.Level, message string, details []slog.Attr) {
	var fields map[string]any
	decoder := json.NewDecoder(strings.NewReader(line))
	decoder.UseNumber() // ids have 64 bits
	err := decoder.Decode(&fields)
	message, ok := fields[slog.MessageKey].(string)
	if err != nil || !ok {
		return slog.LevelError, line, nil
	}
	if level.UnmarshalText(fmt.Append(nil, fields[slog.LevelKey])) != nil {
		level = slog.LevelError
	}
	// A call is given up whenever another member has answered first, and a removal may be asked of several.
	if cause := fmt.Sprint(fields["error"]); strings.Contains(cause, context.Canceled.Error()) || cause == membership.ErrIDRemoved.Error() {
		level = slog.LevelDebug
	}
	for _, key := range slices.Sorted(maps.Keys(fields)) {
		if key != slog.TimeKey && key != slog.LevelKey && key != slog.MessageKey {
			details = append(details, slog.Any(key, fields[key]))
		}
	}
	return level, message, details
}
