package replay

import (
	"context"
	"errors"
	"io"
	"os"
	"os/signal"
	"syscall"

	"github.com/creack/pty"
	"golang.org/x/sys/unix"
	"golang.org/x/term"

	"github.com/quarrylabs/quarry/internal/sandbox"
)

// shell prefers bash, and does not depend on the step's PATH.
var shell = []string{"/bin/sh", "-c", `[ -x /bin/bash ] && exec /bin/bash --norc; exec /bin/sh`}

// Shell runs a shell in place of the step's command. It never gets the user's own terminal,
// into which a program could push keystrokes, but a new one that is relayed.
func (r *Replay) Shell(ctx context.Context, in *os.File, out io.Writer) (exit sandbox.Exit, err error) {
	open, env := openSockets, []string(nil)
	if term.IsTerminal(int(in.Fd())) {
		open, env = openTerminal, []string{"TERM=" + os.Getenv("TERM"), "PS1=replay$ "}
	}
	ours, theirs, restore, err := open(in)
	if err != nil {
		return exit, err
	}
	defer restore()
	drained := make(chan struct{})
	go func() {
		defer close(drained)
		_, _ = io.Copy(out, ours) // a terminal ends with an error
		_, _ = io.Copy(io.Discard, ours)
	}()
	exit, err = r.executor.Shell(ctx, r.task, shell, env, theirs)
	err = errors.Join(err, theirs.Close())
	<-drained
	return exit, errors.Join(err, ours.Close())
}

func openSockets(in *os.File) (ours, theirs *os.File, restore func(), err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return nil, nil, nil, err
	}
	ours, theirs = os.NewFile(uintptr(pair[0]), "shell"), os.NewFile(uintptr(pair[1]), "shell")
	go func() {
		_, _ = io.Copy(ours, in) // the shell may end first
		if raw, err := ours.SyscallConn(); err == nil {
			_ = raw.Control(func(fd uintptr) { _ = unix.Shutdown(int(fd), unix.SHUT_WR) })
		}
	}()
	return ours, theirs, func() {}, nil
}

func openTerminal(in *os.File) (ours, theirs *os.File, restore func(), err error) {
	if ours, theirs, err = pty.Open(); err != nil {
		return nil, nil, nil, err
	}
	cooked, err := term.MakeRaw(int(in.Fd()))
	if err != nil {
		return nil, nil, nil, errors.Join(err, ours.Close(), theirs.Close())
	}
	resized := make(chan os.Signal, 1)
	resized <- syscall.SIGWINCH
	signal.Notify(resized, syscall.SIGWINCH)
	followed := make(chan struct{})
	go func() {
		defer close(followed)
		for range resized {
			_ = pty.InheritSize(in, ours) // the shell works at any size
		}
	}()
	go func() { _, _ = io.Copy(ours, in) }() // the shell may end first
	return ours, theirs, func() {
		signal.Stop(resized)
		close(resized)
		<-followed
		_ = term.Restore(int(in.Fd()), cooked) // the terminal may be gone
	}, nil
}
