package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// rejoinPatience is how long a scheduler has to say what it waits for.
	rejoinPatience = 3 * time.Second
	// relistPause lets schedulers that have taken a list meet its members, whose witnesses may know of a yet newer one.
	relistPause, relistRounds = 2 * time.Second, 5
)

// A RejoinReport is one scheduler's answer to Holdups, or why there is none.
type RejoinReport struct {
	*wire.RejoinReport
	Name string
	Err  error
}

// Holdups asks every scheduler what it waits for. It needs no leader.
func (c *Client) Holdups(ctx context.Context) ([]RejoinReport, error) {
	return c.askToRejoin(ctx, &wire.OverruleRequest{})
}

// Overrule has the schedulers stop waiting, and go on with the log that ends at keep.
// None is told so unless all in reach would agree. After an InputError, none has stopped waiting.
func (c *Client) Overrule(ctx context.Context, keep *wire.LogPosition) error {
	asked, err := c.askToRejoin(ctx, &wire.OverruleRequest{Keep: keep})
	if err != nil {
		return err
	}
	asked = slices.DeleteFunc(asked, RejoinReport.failed)
	for _, report := range asked {
		if refusal := report.refusal(keep, asked); refusal != "" {
			return translate(status.Errorf(codes.FailedPrecondition, "%s: %s. Nothing has changed", report.Name, refusal))
		}
	}
	for _, report := range c.callRejoin(ctx, &wire.OverruleRequest{Keep: keep, Force: true}) {
		if report.failed() && slices.ContainsFunc(asked, func(r RejoinReport) bool { return r.Name == report.Name }) {
			return fmt.Errorf("%w: %s had agreed, and then failed (%s); the others may have stopped waiting, but only "+
				"for the ledger that was named: see 'quarry status'", failover.ErrNoAnswer, report.Name, report.Err.Error())
		}
	}
	return nil
}

func (r RejoinReport) failed() bool { return r.Err != nil }

// refusal says why a scheduler cannot go on with a log. One of release 0.8 tells only whom it does not reach.
func (r RejoinReport) refusal(keep *wire.LogPosition, all []RejoinReport) string {
	gives := func(holder RejoinReport) bool {
		return proto.Equal(holder.GetLast(), keep) && !slices.Contains(r.GetSilent(), holder.Name)
	}
	switch {
	case r.GetLed():
		return "it has a leader, so there is nothing to overrule"
	case r.GetRefusal() == "" && !slices.ContainsFunc(all, gives):
		return "it reaches no scheduler that has the longest ledger"
	}
	return r.GetRefusal()
}

// Relist is Holdups, after the schedulers whose list of members is outdated have taken the cache nodes'.
func (c *Client) Relist(ctx context.Context) ([]RejoinReport, error) {
	for round := 1; ; round++ {
		reports, err := c.askToRejoin(ctx, &wire.OverruleRequest{Relist: true})
		if round == relistRounds || !slices.ContainsFunc(reports, func(report RejoinReport) bool { return report.GetOutdated() }) {
			return reports, err
		}
		select {
		case <-time.After(relistPause):
		case <-ctx.Done():
			return nil, context.Cause(ctx)
		}
	}
}

func (c *Client) callRejoin(ctx context.Context, request *wire.OverruleRequest) []RejoinReport {
	asking, cancel := context.WithTimeout(ctx, rejoinPatience)
	defer cancel()
	conns := c.link.Conns()
	reports := make([]RejoinReport, len(conns))
	var calls sync.WaitGroup
	for i, name := range slices.Sorted(maps.Keys(conns)) {
		calls.Go(func() {
			report, err := wire.NewRejoinClient(conns[name]).Overrule(asking, request)
			reports[i] = RejoinReport{report, name, translate(err)}
		})
	}
	calls.Wait()
	return reports
}

func (c *Client) askToRejoin(ctx context.Context, request *wire.OverruleRequest) ([]RejoinReport, error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return nil, err
	}
	reports := c.callRejoin(ctx, request)
	for _, report := range reports {
		if _, refused := errors.AsType[*InputError](report.Err); refused || errors.Is(report.Err, ErrNotAllowed) {
			return nil, fmt.Errorf("%s: %w", report.Name, report.Err)
		}
	}
	if !slices.ContainsFunc(reports, func(report RejoinReport) bool { return report.Err == nil }) {
		return nil, fmt.Errorf("%w: %w", failover.ErrNoAnswer, reports[0].Err)
	}
	return reports, nil
}
