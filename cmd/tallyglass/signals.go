package main

import (
	"log/slog"
	"os"
	"os/signal"
	"syscall"

	"github.com/spf13/cobra"
)

// outlastSignals keeps a server running through the signals by which nobody means to stop it.
// Operators send SIGHUP after they edit a file, and SIGPIPE comes when the reader of the log has gone.
func outlastSignals(log *slog.Logger) {
	signal.Ignore(syscall.SIGPIPE)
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
