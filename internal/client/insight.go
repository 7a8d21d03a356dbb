package client

import (
	"context"
	"errors"
	"io"

	"google.golang.org/grpc"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/wire"
)

// inquire is ask for the Insight service.
func (c *Client) inquire(ctx context.Context, call func(context.Context, wire.InsightClient) error) error {
	if err := c.link.AwaitAnswer(ctx, AnswerPatience); err != nil {
		return err
	}
	return c.do(ctx, func(ctx context.Context, conn *grpc.ClientConn) error {
		return call(ctx, wire.NewInsightClient(conn))
	})
}

func question[Request, Response any](
	ctx context.Context, c *Client,
	method func(wire.InsightClient, context.Context, *Request, ...grpc.CallOption) (*Response, error),
	request *Request,
) (response *Response, err error) {
	err = c.inquire(ctx, func(ctx context.Context, insight wire.InsightClient) error {
		response, err = unary(ctx, func(ctx context.Context, request *Request, options ...grpc.CallOption) (*Response, error) {
			return method(insight, ctx, request, options...)
		}, request)
		return err
	})
	return response, err
}

// Builds returns one page of builds, newest first.
func (c *Client) Builds(ctx context.Context, request *wire.BuildsRequest) (*wire.BuildsPage, error) {
	return question(ctx, c, wire.InsightClient.Builds, request)
}

// Waits returns what a build waits for now.
func (c *Client) Waits(ctx context.Context, build string) (*wire.BuildWaits, error) {
	return question(ctx, c, wire.InsightClient.Waits, &wire.WaitsRequest{Build: build})
}

// Timeline returns the steps that a build waited for, or has so far.
func (c *Client) Timeline(ctx context.Context, build string) (*wire.BuildTimeline, error) {
	return question(ctx, c, wire.InsightClient.Timeline, &wire.TimelineRequest{Build: build})
}

// Resolve returns a step, given by its name or the start of its id, as a build resolved it.
func (c *Client) Resolve(ctx context.Context, build, step string) (*wire.ResolvedStep, error) {
	return question(ctx, c, wire.InsightClient.Resolve, &wire.StepRequest{Build: build, Step: []byte(step)})
}

// ResolveImage is Resolve for a caller that knows the step's id too, and needs only its own image.
func (c *Client) ResolveImage(ctx context.Context, build, step string, id content.Digest) (*wire.ResolvedStep, error) {
	request := &wire.StepRequest{Build: build, Step: []byte(step), ForImage: true, Id: id[:]}
	return question(ctx, c, wire.InsightClient.Resolve, request)
}

// Search returns a page of the steps of a build whose names hold the text, in upper or lower case.
func (c *Client) Search(ctx context.Context, build, text string, skip int64) (*wire.SearchResult, error) {
	return question(ctx, c, wire.InsightClient.Search, &wire.SearchRequest{Build: build, Text: []byte(text), Skip: skip})
}

// Compare returns a step and the one most like it in the build against, or else in recent earlier builds.
func (c *Client) Compare(ctx context.Context, build, step, against string) (*wire.Comparison, error) {
	request := &wire.CompareRequest{Step: &wire.StepRequest{Build: build, Step: []byte(step)}, Against: against}
	return question(ctx, c, wire.InsightClient.Compare, request)
}

// Log visits what a step has printed, and with follow goes on until the step ends.
// Nothing is repeated after a change of leader.
func (c *Client) Log(ctx context.Context, build, step string, follow bool, visit func(*wire.LogPiece) error) error {
	request := &wire.LogRequest{Step: &wire.StepRequest{Build: build, Step: []byte(step)}, Follow: follow}
	return c.readLog(ctx, request, visit)
}

// LogOfAttempt is Log for one attempt that has ended, from 1. Only those that failed by the step's own fault count.
func (c *Client) LogOfAttempt(
	ctx context.Context, build, step string, attempt uint32, visit func(*wire.LogPiece) error,
) error {
	request := &wire.LogRequest{Step: &wire.StepRequest{Build: build, Step: []byte(step)}, FailedAttempt: attempt}
	return c.readLog(ctx, request, visit)
}

func (c *Client) readLog(ctx context.Context, request *wire.LogRequest, visit func(*wire.LogPiece) error) error {
	return c.inquire(ctx, func(ctx context.Context, insight wire.InsightClient) error {
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		stream, err := insight.Log(ctx, request)
		for err == nil {
			var piece *wire.LogPiece
			if piece, err = stream.Recv(); errors.Is(err, io.EOF) {
				return nil
			} else if err == nil {
				request.Offset, request.Attempt = piece.GetOffset(), piece.GetAttempt()
				err = visit(piece)
			}
		}
		return err
	})
}
