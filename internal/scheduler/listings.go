package scheduler

import (
	"cmp"
	"context"
	"errors"

	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Trace implements wire.SchedulerServer. It confirms before it reads, so that
// nothing is left out, and again before it sends, so that nothing that it read
// can still be lost with an old disk.
func (s *scheduler) Trace(request *wire.TraceRequest, stream wire.Scheduler_TraceServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		var readErr error
		entries := func(yield func(*wire.TraceEntry) bool) {
			readErr = t.eachEntry(request.GetId(), func(entry *step.Entry) error {
				if !yield(wire.FromEntry(entry)) {
					return errEnough
				}
				return nil
			})
		}
		for batch := range inBatches(entries) {
			if err := t.ledger.Confirm(ctx); err != nil {
				return err
			}
			if err := stream.Send(&wire.TraceBatch{Entries: batch}); err != nil {
				return err
			}
		}
		return readErr
	})
}

var errEnough = errors.New("no more entries are wanted")

// eachEntry visits the entry with that id, or every entry if id is empty.
func (t *term) eachEntry(id []byte, visit func(*step.Entry) error) error {
	if len(id) == 0 {
		return t.ledger.State().EachEntry(visit)
	}
	entries, err := t.ledger.State().Lookup([]step.ID{wire.ToDigest(id)})
	if err != nil || entries[0] == nil {
		return err
	}
	return visit(entries[0])
}

// Conflicts implements wire.SchedulerServer.
func (s *scheduler) Conflicts(request *wire.ConflictsRequest, stream wire.Scheduler_ConflictsServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		var build *wire.Build
		if id := request.GetBuild(); id != "" {
			var err error
			if build, err = t.ledger.State().Build(id); err != nil {
				return err
			}
			build = cmp.Or(build, &wire.Build{Id: id}) // conflicts outlast their builds
		}
		return t.ledger.State().EachConflict(func(conflict *wire.Conflict) error {
			if build != nil && !state.CameTo(build, conflict) {
				return nil
			}
			return t.eachEntry(conflict.GetId(), func(recorded *step.Entry) error {
				conflict.RecordedBuilder, conflict.RecordedStarted = recorded.Builder, recorded.Started.UnixMicro()
				return stream.Send(conflict)
			})
		})
	})
}
