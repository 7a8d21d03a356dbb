package local

import (
	"context"
	"errors"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"

	"golang.org/x/sys/unix"
)

// signalOf returns the signal that has ended ctx, or else SIGTERM. Package signal tells it only in words.
func signalOf(ctx context.Context) unix.Signal {
	for _, came := range []unix.Signal{unix.SIGINT, unix.SIGHUP} {
		if cause := context.Cause(ctx); cause != nil && strings.HasPrefix(cause.Error(), came.String()) {
			return came
		}
	}
	return unix.SIGTERM
}

// holdFurtherSignals keeps a second Ctrl-C from ending this process until release is called. What a command has half
// written would stay in its place.
func holdFurtherSignals(ctx context.Context) (release func()) {
	held, holding := make(chan os.Signal, 1), make(chan struct{})
	stop := context.AfterFunc(ctx, func() {
		signal.Notify(held, unix.SIGINT, unix.SIGTERM)
		close(holding)
	})
	return func() {
		if !stop() {
			<-holding
			signal.Stop(held)
		}
	}
}

// awaitExit leaves the child for another to reap.
func awaitExit(pid int) {
	for unix.Waitid(unix.P_PID, pid, new(unix.Siginfo), unix.WEXITED|unix.WNOWAIT, nil) == unix.EINTR {
	}
}

// Interrupted reports whether a command died of a signal that ends a build. One in the console pool may do so before
// this process has noticed its own.
func (run *Run) Interrupted() bool {
	exit, exited := errors.AsType[*exec.ExitError](run.Err)
	if !exited {
		return false
	}
	status, _ := exit.Sys().(syscall.WaitStatus)
	return slices.Contains([]unix.Signal{unix.SIGINT, unix.SIGTERM, unix.SIGHUP}, status.Signal())
}
