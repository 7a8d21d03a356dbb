package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"sync"
	"syscall"

	"github.com/quarrylabs/quarry/internal/client"
)

type interruptKey struct{}

// interruptible returns the context of a whole command, which interrupt ends.
func interruptible(ctx context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(ctx)
	return context.WithValue(ctx, interruptKey{}, cancel), func() { cancel(nil) }
}

// interrupt does to a command what SIGINT would.
func interrupt(ctx context.Context) { interruptFor(ctx, nil) }

func interruptFor(ctx context.Context, cause error) {
	if cancel, ok := ctx.Value(interruptKey{}).(context.CancelCauseFunc); ok {
		cancel(cause)
	}
}

// heedHangUp has the loss of the terminal count as an interrupt from now on, unless under nohup.
func heedHangUp(ctx context.Context) {
	if signal.Ignored(syscall.SIGHUP) {
		return
	}
	hangUps := make(chan os.Signal, 1)
	signal.Notify(hangUps, syscall.SIGHUP)
	go func() {
		select {
		case <-hangUps: // ninja's commands get the signal that the cause begins with
			interruptFor(ctx, fmt.Errorf("%v: %w", syscall.SIGHUP, context.Canceled))
		case <-ctx.Done():
		}
	}()
}

// outliveReaders has the end of an outlet's reader interrupt the command, which it would otherwise kill.
// The signal itself tells nothing, since a broken connection raises it too.
func outliveReaders() { signal.Notify(make(chan os.Signal, 1), syscall.SIGPIPE) }

// An outlet is standard output or error, with a reader that cannot hold up an interrupted command.
type outlet struct {
	ctx  context.Context
	file *os.File

	mu    sync.Mutex
	grace client.Grace
	err   error // nothing may follow a write that was abandoned
}

// newOutlet returns to itself if that has no reader to wait for.
func newOutlet(ctx context.Context, to io.Writer) io.Writer {
	if file, ok := to.(*os.File); ok {
		if info, err := file.Stat(); err == nil && !info.Mode().IsRegular() {
			return &outlet{ctx: ctx, file: file}
		}
	}
	return to
}

func (o *outlet) Write(text []byte) (int, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.err != nil {
		return 0, o.err
	}
	text = bytes.Clone(text) // the write may outlast this call
	switch err := o.grace.Do(o.ctx, func() error { _, err := o.file.Write(text); return err }); {
	case err == nil:
		return len(text), nil
	case errors.Is(err, syscall.EPIPE), errors.Is(err, o.ctx.Err()):
		interrupt(o.ctx)
		o.err = errInterrupted
		return 0, o.err
	default:
		return 0, err
	}
}
