package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Step is a distinct resolved step that a finished build needed.
type Step struct {
	Name  string
	Route string // to its recipe: see step.FullName
	ID    step.ID
	How   string      // ran, cached or failed
	Entry *step.Entry // nil if the trace has none
	Also  []string    // the names of other workspace steps that came to the same entry
	// LaterLog is that of the last rerun, if any, for when the entry's is gone.
	LaterLog content.Ref
	Reports  content.Ref // a directory; zero if the step declares none

	// Only a build that did not succeed has these.
	Lost           []string // the outputs that were no longer whole when it was first listed
	Unproved       bool     // a cache node was silent, so more may be lost
	MaybeUnreached bool     // it is a hit that the build may have ended before it came to

	FailedRuns int // before the run that the line tells of: its failure, or else its entry
}

// Flaky reports whether the step passed only at a later attempt.
func (s *Step) Flaky() bool { return s.FailedRuns > 0 && s.How != wire.SpanFailed }

// Steps lists the steps of a finished build. The whole list comes from one leader.
func (c *Client) Steps(ctx context.Context, id string) ([]Step, error) {
	steps, _, err := c.listSteps(ctx, &wire.BuildName{Id: id})
	return steps, err
}

func (c *Client) listSteps(
	ctx context.Context, build *wire.BuildName,
) (steps []Step, named []*wire.NamedStep, err error) {
	err = c.ask(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		steps, named = nil, nil
		return drain(ctx, scheduler.Steps, build, func(batch *wire.StepsBatch) error {
			named = append(named, batch.GetNamed()...)
			for _, line := range batch.GetSteps() {
				steps = append(steps, Step{
					Name: string(line.GetName()), Route: string(line.GetRoute()), ID: wire.ToDigest(line.GetId()), How: line.GetHow(),
					Entry: wire.ToEntry(line.GetEntry()), Also: wire.ToNames(line.GetAlso()), LaterLog: wire.ToRef(line.GetLaterLog()),
					Lost: wire.ToNames(line.GetLost()), MaybeUnreached: line.GetMaybeUnreached(), Unproved: line.GetUnproved(),
					FailedRuns: int(line.GetFailedRuns()), Reports: wire.ToRef(line.GetReports()),
				})
			}
			return nil
		})
	})
	return steps, named, err
}

// sealersOf returns those sealers of a finished build that have an entry. Steps leaves them out.
func (c *Client) sealersOf(ctx context.Context, id string) (sealers []Step, _ error) {
	for skip := int64(0); ; {
		page, err := c.Search(ctx, id, step.SealerName(""), skip)
		if err != nil {
			return nil, err
		}
		for _, line := range page.GetSteps() {
			if line.GetEntry() == nil {
				continue
			}
			s := Step{Name: string(line.GetName()), ID: wire.ToDigest(line.GetId()), How: line.GetHow()}
			if s.Entry, err = c.Entry(ctx, s.ID); s.Entry == nil {
				return nil, cmp.Or(err, fmt.Errorf("the trace lacks the entry %s of build %s", s.ID, id))
			}
			sealers = append(sealers, s)
		}
		if skip += int64(len(page.GetSteps())); skip >= page.GetTotal() {
			return sealers, nil
		}
	}
}

// withSealers adds them to a build's steps.
func (c *Client) withSealers(ctx context.Context, id string, steps []Step) ([]Step, error) {
	if !slices.ContainsFunc(steps, func(s Step) bool { return s.Entry != nil && s.Entry.Observed != content.Ref{} }) {
		return steps, nil
	}
	sealers, err := c.sealersOf(ctx, id)
	return slices.Concat(steps, sealers), err
}

// lostPatience bounds LostBlobs, since a listing is of use while the cache is down.
const lostPatience = 5 * time.Second

// LostBlobs returns those of the steps' logs and outputs that the cache lacks. An entry outlasts them.
func (c *Client) LostBlobs(ctx context.Context, steps []Step) (map[content.Digest]bool, error) {
	var blobs []content.Digest
	for _, s := range steps {
		if s.Entry == nil {
			continue
		}
		for _, log := range [...]content.Ref{s.Entry.Log, s.LaterLog} {
			if log.Size > 0 {
				blobs = append(blobs, log.Digest)
			}
		}
		for _, output := range s.Entry.Outputs {
			blobs = append(blobs, output.Digest)
		}
	}
	ctx, cancel := context.WithTimeout(ctx, lostPatience)
	defer cancel()
	sizes, err := c.store.Sizes(ctx, blobs)
	if err != nil {
		return nil, err
	}
	lost := map[content.Digest]bool{}
	for i, size := range sizes {
		if size < 0 {
			lost[blobs[i]] = true
		}
	}
	return lost, nil
}

// Conflicts lists the rejected results. The whole list comes from one leader.
func (c *Client) Conflicts(ctx context.Context) ([]step.Conflict, error) {
	return c.ConflictsOf(ctx, "")
}

// ConflictsOf lists those that a build's runs came to, also if another build's did first. No build stands for all.
func (c *Client) ConflictsOf(ctx context.Context, build string) (conflicts []step.Conflict, err error) {
	err = c.ask(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		conflicts = nil
		return drain(ctx, scheduler.Conflicts, &wire.ConflictsRequest{Build: build}, func(conflict *wire.Conflict) error {
			var rejectedAt time.Time
			if origin := conflict.GetOrigin(); origin != nil {
				rejectedAt = time.UnixMicro(origin.GetStarted())
			}
			conflicts = append(conflicts, step.Conflict{
				ID: wire.ToDigest(conflict.GetId()), Builder: conflict.GetBuilder(), RecordedBuilder: conflict.GetRecordedBuilder(),
				Recorded: wire.ToOutputs(conflict.GetRecorded()), Rejected: wire.ToOutputs(conflict.GetRejected()),
				RecordedAt: time.UnixMicro(conflict.GetRecordedStarted()), RejectedAt: rejectedAt,
				Step: string(conflict.GetOrigin().GetStep()), Build: conflict.GetOrigin().GetBuild(),
			})
			return nil
		})
	})
	return conflicts, err
}

// Entry returns the trace's entry for a step, or nil.
func (c *Client) Entry(ctx context.Context, id step.ID) (entry *step.Entry, err error) {
	err = c.ask(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		err := drain(ctx, scheduler.Trace, &wire.TraceRequest{Id: id[:]}, func(batch *wire.TraceBatch) error {
			for _, found := range batch.GetEntries() {
				entry = wire.ToEntry(found)
			}
			return nil
		})
		if status.Code(err) == codes.NotFound {
			return nil
		}
		return err
	})
	return entry, err
}

// EachEntry visits, once each and in order of id, at least all entries that the
// trace held when it was called. The trace may be larger than memory, so after a
// failover it skips what it has visited.
func (c *Client) EachEntry(ctx context.Context, visit func(*step.Entry) error) error {
	var last *step.Entry
	return c.ask(ctx, func(ctx context.Context, scheduler wire.SchedulerClient) error {
		return drain(ctx, scheduler.Trace, &wire.TraceRequest{}, func(batch *wire.TraceBatch) error {
			for _, found := range batch.GetEntries() {
				if entry := wire.ToEntry(found); last == nil || entry.ID.Compare(last.ID) > 0 {
					if err := visit(entry); err != nil {
						return err
					}
					last = entry
				}
			}
			return nil
		})
	})
}

// drain opens a stream and visits its messages. It returns nil only at the stream's proper end.
func drain[Request, Message any](
	ctx context.Context,
	open func(context.Context, *Request, ...grpc.CallOption) (grpc.ServerStreamingClient[Message], error),
	request *Request,
	visit func(*Message) error,
) error {
	ctx, cancel := context.WithCancel(rpc.ExpectLine(ctx))
	defer cancel()
	stream, err := open(ctx, request)
	for err == nil {
		var message *Message
		if message, err = unlessStalled(ctx, cancel, stream.Recv); errors.Is(err, io.EOF) {
			return nil
		} else if err == nil {
			err = visit(message)
		}
	}
	return err
}
