package client

import (
	"context"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// backdate returns the content.Terms.Backdate of the sources.
func (c *Client) backdate(ctx context.Context, options Options) (period content.Period, err error) {
	if options.Retain == 0 && options.Priority != wire.Batch {
		return 0, nil
	}
	request := &wire.SubmitRequest{Retain: options.Retain.Microseconds()}
	request.Request = &wire.BuildRequest{Priority: options.Priority}
	err = c.atLeader(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		response, err := unary(ctx, scheduler.Backdate, request)
		period = content.Period(response.GetPeriod())
		return err
	})
	return period, err
}
