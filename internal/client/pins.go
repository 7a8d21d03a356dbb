package client

import (
	"context"
	"strings"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (c *Client) askPinning(ctx context.Context, call func(context.Context, wire.PinningClient) error) error {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return err
	}
	return c.do(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		return call(ctx, wire.NewPinningClient(conn))
	})
}

// Pin keeps a build, or stored content, by its id or reference.
func (c *Client) Pin(ctx context.Context, name, what string) (pin *wire.Pin, err error) {
	asked := &wire.Pin{Build: what}
	if node, stored := recipe.ParseStored(what); stored {
		asked = wire.PinOf(node)
	} else if CheckID(what) != nil || strings.ContainsAny(what, ":/") {
		return nil, inputErrorf("%q is neither the id of a build nor what 'quarry put' printed", what)
	}
	asked.Name = []byte(name)
	err = c.askPinning(ctx, func(ctx context.Context, pinning wire.PinningClient) error {
		pin, err = pinning.AddPin(ctx, asked) // it takes as long as stamping does
		return err
	})
	return pin, err
}

// Unpin removes a pin.
func (c *Client) Unpin(ctx context.Context, name string) error {
	unanswered := false
	return c.askPinning(ctx, func(ctx context.Context, pinning wire.PinningClient) error {
		_, err := unary(ctx, pinning.RemovePin, &wire.Pin{Name: []byte(name)})
		if unanswered && status.Code(err) == codes.NotFound { // an earlier call may have removed it
			return nil
		}
		unanswered = true
		return err
	})
}

// Pins lists the pins, by name.
func (c *Client) Pins(ctx context.Context) (pins []*wire.Pin, err error) {
	err = c.askPinning(ctx, func(ctx context.Context, pinning wire.PinningClient) error {
		list, err := unary(ctx, pinning.Pins, &wire.PinsRequest{})
		pins = list.GetPins()
		return err
	})
	return pins, err
}
