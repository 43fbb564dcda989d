package main

import (
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// outlastReaders turns a write to a closed pipe into an error. Its signal would end a server whose log is no longer
// read, or a command that has shown an ID and not yet registered it. Children would inherit an ignored signal.
func outlastReaders() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// onlyLostReader reports whether a command has nothing to say but that its output's reader has gone, as "head" does.
func onlyLostReader(err error) bool {
	write, ok := err.(*fs.PathError)
	return ok && write.Path == os.Stdout.Name() && errors.Is(write, syscall.EPIPE)
}

// outlastHangUps keeps a server running through SIGHUP, which operators send after they edit a file.
func outlastHangUps(log *slog.Logger) {
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		for range hangUps {
			log.Info("SIGHUP changes nothing: peers and certificates are read again unasked, and settings at a start")
		}
	}()
}

// stopOnHangUp makes a closed terminal end a command's context, unless it runs under nohup.
// A devnet needs that, since its servers outlast the signal.
func stopOnHangUp(cmd *cobra.Command) (release func()) {
	if signal.Ignored(syscall.SIGHUP) {
		return func() {}
	}
	ctx, release := signal.NotifyContext(cmd.Context(), syscall.SIGHUP)
	cmd.SetContext(ctx)
	return release
}
