package client

import (
	"context"
	"crypto/rand"
	"errors"
	"io"
	"math"
	"slices"
	"time"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func (c *Client) askRemedies(ctx context.Context, call func(context.Context, wire.RemediesClient) error) error {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return err
	}
	return translate(c.link.Do(ctx, Patience, func(ctx context.Context, conn *grpc.ClientConn) error {
		return call(ctx, wire.NewRemediesClient(conn))
	}))
}

// Quarantine adds a rule, or with dryRun only counts what it would cover.
// Counting may scan the whole trace, so this and Quarantines wait for as long as the leader leads.
func (c *Client) Quarantine(ctx context.Context, rule *wire.QuarantineRule, dryRun bool) (report *wire.QuarantineReport, err error) {
	rule.Key = rand.Text()
	err = c.askRemedies(ctx, func(ctx context.Context, remedies wire.RemediesClient) error {
		asked := time.Now()
		reading, err := remedies.Stopwatch(ctx, &wire.StopwatchRequest{})
		if err != nil {
			return err
		}
		// The clock is read second, so that a delay makes entries look younger, and never too old for the rule.
		rule.Epoch = new(time.Now().Add(-time.Duration(reading.GetCounted())).UnixMicro())
		if rule.Break = reading.GetBreak(); time.Since(asked) > step.PromptTrip {
			rule.Break = math.MaxUint64
		}
		request := &wire.QuarantineRequest{Rule: rule, DryRun: dryRun, Term: reading.GetTerm()}
		report, err = remedies.Quarantine(ctx, request)
		return err
	})
	return report, err
}

// Quarantines lists the rules, oldest first.
func (c *Client) Quarantines(ctx context.Context) (reports []*wire.QuarantineReport, err error) {
	err = c.askRemedies(ctx, func(ctx context.Context, remedies wire.RemediesClient) error {
		reports = nil
		stream, err := remedies.Quarantines(ctx, &wire.QuarantinesRequest{})
		for err == nil {
			var report *wire.QuarantineReport
			if report, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			}
			reports = append(reports, report)
		}
		return err
	})
	return reports, err
}

// Quarantined returns those of the entries that are in quarantine, and a name for the newest rule, which is "" if there is none.
// If that is the one given as checked, it looks no further.
func (c *Client) Quarantined(ctx context.Context, checked string, ids []step.ID) (newest string, held []step.ID, err error) {
	return c.quarantined(ctx, checked, ids, false)
}

// Barred is Quarantined for results that are to be used again. It adds those that an earlier release may have made.
func (c *Client) Barred(ctx context.Context, checked string, ids []step.ID) (newest string, held []step.ID, err error) {
	return c.quarantined(ctx, checked, ids, true)
}

func (c *Client) quarantined(
	ctx context.Context, checked string, ids []step.ID, forReuse bool,
) (newest string, held []step.ID, err error) {
	const stepsPerCall = 10_000
	ask := func(ids []step.ID) (response *wire.QuarantinedResponse, err error) {
		request := &wire.QuarantinedRequest{ForReuse: forReuse}
		for i := range ids {
			request.Steps = append(request.Steps, ids[i][:])
		}
		err = c.inquire(ctx, func(ctx context.Context, insight wire.InsightClient) error {
			response, err = insight.Quarantined(ctx, request)
			return err
		})
		return response, err
	}
	first, err := ask(nil)
	if newest = first.GetNewest(); err != nil || newest == checked || newest == "" {
		return newest, nil, err
	}
	for some := range slices.Chunk(ids, stepsPerCall) {
		response, err := ask(some)
		if err != nil {
			return "", nil, err
		}
		held = append(held, wire.ToDigests(response.GetSteps())...)
	}
	return newest, held, nil
}

// Backup writes a backup of the ledger to what begin returns. The whole of it comes from
// one leader, so after a failover begin is called again, and must discard what was written.
func (c *Client) Backup(ctx context.Context, begin func() (io.Writer, error)) error {
	return c.askRemedies(ctx, func(ctx context.Context, remedies wire.RemediesClient) error {
		out, err := begin()
		if err != nil {
			return err
		}
		return drain(ctx, remedies.Backup, &wire.BackupRequest{}, func(piece *wire.BackupPiece) error {
			_, err := out.Write(piece.GetData())
			return err
		})
	})
}
