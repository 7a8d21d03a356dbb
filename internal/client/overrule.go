package client

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/rpc/failover"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// rejoinPatience is how long a scheduler has to say what it waits for.
	rejoinPatience = 3 * time.Second
	// relistPause lets schedulers that have taken a list meet its members, whose witnesses may know of a yet newer one.
	relistPause, relistRounds = 2 * time.Second, 5
)

// A RejoinReport is one scheduler's answer to Overrule, or why there is none.
type RejoinReport struct {
	*wire.RejoinReport
	Name string
	Err  error
}

// Overrule asks every scheduler what it waits for, and with force has it stop waiting. It needs no leader.
func (c *Client) Overrule(ctx context.Context, force bool) ([]RejoinReport, error) {
	return c.askToRejoin(ctx, &wire.OverruleRequest{Force: force})
}

// Relist is Overrule without force, after the schedulers whose list of members is outdated have taken the cache nodes'.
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

func (c *Client) askToRejoin(ctx context.Context, request *wire.OverruleRequest) ([]RejoinReport, error) {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return nil, err
	}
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
