// Package client does what users ask of a cluster: it seals and submits builds,
// waits for them, and reads what they left.
//
// Every call rides out a change of leader. Calls give up with the errors of
// package failover, content.ErrUnavailable, or one of this package's.
package client

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// AnswerPatience is how long a new request waits for any scheduler to answer.
	AnswerPatience = 10 * time.Second
	// Patience is how long any call waits for a leader, or for a usable cache.
	Patience = 60 * time.Second
)

// An InputError is the fault of the request. Repeating it will not help.
type InputError struct{ error }

func (e *InputError) Unwrap() error { return e.error }

func inputErrorf(format string, args ...any) error {
	return &InputError{fmt.Errorf(format, args...)}
}

// ErrNotAllowed reports a request that the credential may not make.
var ErrNotAllowed = errors.New("not allowed")

// ErrStalled reports a leader that holds a request and does not answer it, as
// one does while it cannot reach the cache nodes that witness its log.
var ErrStalled = fmt.Errorf("the leader has not answered for %v; 'quarry status' shows which nodes are down", Patience)

// store is what a Client needs of the cache.
type store interface {
	content.Store
	Glance(context.Context, []content.Digest) (unseen []content.Digest, _ error)
	ConfirmMissing(context.Context, []content.Ref) error
	StoredByUser(context.Context) (map[string]int64, error)
	Close()
}

// A Client talks to one cluster.
type Client struct {
	credential trust.Credential
	link       *failover.Link
	store      store
	site       string                              // the name of the gateway with its site cache
	finishing  sync.WaitGroup                      // work that no build waits for
	accepted   atomic.Pointer[wire.SubmitResponse] // the last, which may have its build's result
	hasty      bool                                // see ReportCacheAtOnce
}

// Connect starts to connect to the schedulers and caches and returns at once,
// so that the handshakes overlap with what the caller does next.
func Connect(config *cluster.ClientConfig) (*Client, error) {
	credential, err := config.Credential.Renewable()
	if err != nil {
		return nil, err
	}
	roster := cluster.NewRoster(config.Members)
	link, err := failover.FollowRoster(credential, roster, config.SiteCache.Name)
	if err != nil {
		return nil, err
	}
	caches, err := cache.Follow(link.Credential(), roster,
		func(ctx context.Context) error { return refresh(ctx, link) }, Patience)
	if err == nil {
		err = caches.ReadThrough(config.SiteCache)
	}
	if err != nil {
		link.Close()
		return nil, err
	}
	return &Client{credential: credential, link: link, store: caches, site: config.SiteCache.Name}, nil
}

// OnProblem has tell called with each reason that a scheduler gives for there being no leader, once that has lasted.
func (c *Client) OnProblem(tell func(problem string)) { c.link.OnProblem(tell) }

// ReportCacheAtOnce has a question fail as soon as the leader has no usable cache, for a caller that shows that and asks again by itself.
// It must come before the first call.
func (c *Client) ReportCacheAtOnce() { c.hasty = true }

// Close lets what is on its way to the cache arrive, and drops the connections.
func (c *Client) Close() {
	c.finishing.Wait()
	c.link.Close()
	c.store.Close()
}

// atLeader runs call, which must be safe to repeat, against the leader.
func (c *Client) atLeader(ctx context.Context, call func(context.Context, wire.SchedulerClient) error) error {
	return c.do(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		return call(ctx, wire.NewSchedulerClient(conn))
	})
}

// do is atLeader for any service. It asks again for Patience while the leader has no usable cache.
func (c *Client) do(ctx context.Context, call func(context.Context, *grpc.ClientConn) error) error {
	const pause = 250 * time.Millisecond
	var failingSince time.Time
	for {
		began := time.Now()
		err := c.link.Do(ctx, Patience, call)
		reason, noCache := strings.CutPrefix(status.Convert(err).Message(), content.ErrUnavailable.Error())
		if !noCache || status.Code(err) != codes.Aborted {
			return translate(err)
		}
		if failingSince.IsZero() || time.Since(began) > Patience { // a log that is followed can meet several outages
			failingSince = time.Now()
		}
		if c.hasty || time.Since(failingSince) >= Patience {
			return fmt.Errorf("%w%s", content.ErrUnavailable, reason)
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
}

// ask is atLeader for a new request, which gives up sooner on a silent cluster.
func (c *Client) ask(ctx context.Context, call func(context.Context, wire.SchedulerClient) error) error {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return err
	}
	return c.atLeader(ctx, call)
}

// unlessSilent runs work, and cuts it short if no scheduler answers in time or
// they refuse the credential.
func (c *Client) unlessSilent(ctx context.Context, work func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
			cancel(err)
		}
	}()
	err := work(ctx)
	if err != nil && ctx.Err() != nil {
		return context.Cause(ctx)
	}
	return err
}

// unary makes a call that the leader must begin to answer within Patience.
func unary[Request, Response any](
	ctx context.Context,
	call func(context.Context, *Request, ...grpc.CallOption) (*Response, error),
	request *Request,
) (*Response, error) {
	ctx, cancel := context.WithCancel(rpc.ExpectLine(ctx))
	defer cancel()
	return unlessStalled(ctx, cancel, func() (*Response, error) { return call(ctx, request) })
}

// unlessStalled returns what receive does. It aborts that once it has waited for Patience, and no bytes of an answer have come for as long.
// A call that waits its turn at the leader is never aborted.
func unlessStalled[Message any](ctx context.Context, abort context.CancelFunc, receive func() (*Message, error)) (*Message, error) {
	received, stalled := make(chan struct{}), make(chan bool, 1)
	watchdog := time.AfterFunc(Patience, func() {
		silence := func() time.Duration {
			if rpc.InLine(ctx) {
				return 0
			}
			return rpc.Lull(ctx)
		}
		for lull := silence(); lull < Patience; lull = silence() {
			select {
			case <-time.After(Patience - lull):
			case <-received:
				stalled <- false
				return
			}
		}
		abort()
		stalled <- true
	})
	message, err := receive()
	if close(received); !watchdog.Stop() && <-stalled {
		return nil, ErrStalled
	}
	rpc.LeaveLine(ctx) // only now, or the watchdog could find the call neither in line nor answered
	return message, err
}

func translate(err error) error {
	message := status.Convert(err).Message()
	switch status.Code(err) {
	case codes.InvalidArgument, codes.NotFound, codes.FailedPrecondition:
		return inputErrorf("%s", message)
	case codes.PermissionDenied, codes.Unauthenticated:
		return fmt.Errorf("%w: %s", ErrNotAllowed, message)
	}
	if _, remote := errors.AsType[statusError](err); remote {
		return plainError{err}
	}
	return err
}

type statusError interface {
	error
	GRPCStatus() *status.Status
}

// A plainError holds a statusError, and reads without gRPC's framing of it.
type plainError struct{ cause error }

func (e plainError) Unwrap() error { return e.cause }

func (e plainError) Error() string {
	framed, _ := errors.AsType[statusError](e.cause)
	return strings.Replace(e.cause.Error(), framed.Error(), framed.GRPCStatus().Message(), 1)
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
