package main

import (
	"context"
	"errors"
	"os"
	"os/signal"
	"runtime/pprof"
	"syscall"

	"github.com/shapeshift-kv/shapeshift/internal/server/logging"
)

// heedSignals keeps the signals that would end a node at once from doing so, for as long as the process
// lives. SIGINT and SIGTERM already end ctx, on which a node hands over its groups.
func heedSignals(ctx context.Context, log *logging.Log) context.Context {
	// Otherwise a node dies with its next log line, once whatever reads those has gone.
	signal.Ignore(syscall.SIGPIPE)

	ctx, stop := context.WithCancelCause(ctx)
	signals := make(chan os.Signal, 2)
	signal.Notify(signals, syscall.SIGHUP, syscall.SIGQUIT)
	go func() {
		for received := range signals {
			if received == syscall.SIGHUP {
				log.Info("ignoring SIGHUP; settings are read only at a start, and certificates whenever they change")
				continue
			}
			_ = pprof.Lookup("goroutine").WriteTo(log, 2) // which is what people send SIGQUIT for
			stop(errors.New("quit signal received"))
		}
	}()
	return ctx
}
