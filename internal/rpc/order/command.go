package order

import (
	"context"
	"math/rand/v2"
	"sync"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/wire"
)

// triesAtOnce is how many copies are sent in a row. The refusal of the last is left to the caller, which pauses.
const triesAtOnce = 4

// A command is the client's side of one order, through all its copies.
type command struct {
	mu   sync.Mutex
	last Copy
}

type commandKey struct{}

// WithCommand returns a context whose orders are all copies of one, so they must not be made side by side.
// A context that has a command keeps it.
func WithCommand(ctx context.Context) context.Context {
	if ctx.Value(commandKey{}) != nil {
		return ctx
	}
	return context.WithValue(ctx, commandKey{}, &command{last: Copy{Command: rand.Uint64()}})
}

// Hear gives a context's command the latest word of a leader. A stamp never goes back, or else a deposed leader could
// refuse an order while a copy is on its way to the successor.
func Hear(ctx context.Context, standing *wire.Standing) {
	if c, has := ctx.Value(commandKey{}).(*command); has {
		c.mu.Lock()
		defer c.mu.Unlock()
		if heard := stampOf(standing); c.last.before(heard) {
			c.last.Stamp = heard
		}
	}
}

func (c *command) next() Copy {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.last.Number++
	return c.last
}

// Describe is the option of a connection to a scheduler that describes each copy of an order.
func Describe() grpc.DialOption { return grpc.WithChainUnaryInterceptor(describe) }

func describe(
	ctx context.Context, method string, request, response any, conn *grpc.ClientConn, send grpc.UnaryInvoker,
	options ...grpc.CallOption,
) (err error) {
	c, has := ctx.Value(commandKey{}).(*command)
	if !has || !IsOrder(method) {
		return send(ctx, method, request, response, conn, options...)
	}
	for range triesAtOnce {
		err = send(c.next().attach(ctx), method, request, response, conn, options...)
		now := standingIn(err)
		if now == nil {
			break
		}
		Hear(ctx, now)
	}
	return err
}
