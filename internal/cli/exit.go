package cli

import (
	"context"
	"errors"
	"fmt"
	"io"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/safe"
)

// Exit codes. From 69 to 77 they are those of sysexits.h.
const (
	exitFailed      = 1
	exitUsage       = 2
	exitUnreachable = 69
	exitOverloaded  = 75
	exitNotAllowed  = 77
	exitInterrupted = 130
)

// errInterrupted stands in for the many errors that Ctrl-C can cause.
var errInterrupted = errors.New("interrupted")

type usageError struct{ error }

func (e *usageError) Unwrap() error { return e.error }

// usageErrorf returns an error for bad input or usage.
func usageErrorf(format string, args ...any) error {
	return &usageError{fmt.Errorf(format, args...)}
}

// orInterrupted returns err, or errInterrupted if the user has asked to stop.
func orInterrupted(ctx context.Context, err error) error {
	if err != nil && ctx.Err() != nil {
		return errInterrupted
	}
	return err
}

// report prints the error that ended a command, and returns its exit code.
func report(stderr io.Writer, err error) int {
	if errors.Is(err, context.Canceled) {
		err = errInterrupted
	}
	_, _ = fmt.Fprintln(stderr, "quarry:", safe.Text(err.Error()))
	return exitCode(err)
}

func exitCode(err error) int {
	switch {
	case errors.Is(err, errInterrupted):
		return exitInterrupted
	case errors.Is(err, client.ErrNotAllowed), errors.Is(err, failover.ErrRefused),
		rpc.IsRefusedCredential(err), status.Code(err) == codes.PermissionDenied:
		return exitNotAllowed
	case isA[*usageError](err), isA[*client.InputError](err), isLinuxUsageError(err):
		return exitUsage
	case isA[*client.RefusedError](err):
		return exitOverloaded
	case errors.Is(err, failover.ErrNoAnswer), errors.Is(err, failover.ErrNoLeader),
		errors.Is(err, client.ErrStalled), errors.Is(err, content.ErrUnavailable), errors.Is(err, client.ErrNoGateway):
		return exitUnreachable
	}
	return exitFailed
}

func isA[E error](err error) bool {
	_, is := errors.AsType[E](err)
	return is
}
