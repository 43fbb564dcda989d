package store

import (
	"fmt"
	"log/slog"
	"os"

	"github.com/cockroachdb/pebble/v2"
)

func options(log *slog.Logger) *pebble.Options {
	o := &pebble.Options{FormatMajorVersion: pebble.FormatNewest, Logger: pebbleLog{log}}
	// Curve points and hashes do not compress.
	o.ApplyCompressionSettings(func() pebble.DBCompressionSettings { return pebble.DBCompressionNone })
	return o
}

type pebbleLog struct{ log *slog.Logger }

func (l pebbleLog) Infof(format string, args ...any)  { l.log.Debug(fmt.Sprintf(format, args...)) }
func (l pebbleLog) Errorf(format string, args ...any) { l.log.Error(fmt.Sprintf(format, args...)) }

// Fatalf must not return: Pebble calls it when it cannot tell what is on the disk.
func (l pebbleLog) Fatalf(format string, args ...any) {
	l.log.Error("the disk failed; stopping", "error", fmt.Sprintf(format, args...))
	os.Exit(1)
}
