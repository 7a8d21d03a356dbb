package scheduler

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const linesPerBatch = 1024

// Steps implements wire.SchedulerServer.
func (s *scheduler) Steps(name *wire.BuildName, stream wire.Scheduler_StepsServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		record, active, err := t.find(ctx, name.GetId())
		if err != nil {
			return err
		}
		if active != nil {
			// It may have ended under a successor.
			return cmp.Or(t.ledger.Confirm(ctx), status.Errorf(codes.FailedPrecondition, "build %s has not ended", record.GetId()))
		}
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		lines, err := t.list(ctx, record)
		if err != nil {
			return err
		}
		for lines := range slices.Chunk(lines, linesPerBatch) {
			batch := &wire.StepsBatch{}
			for _, line := range lines {
				batch.Steps = append(batch.Steps, &wire.StepLine{
					Name: []byte(line.Name), Id: line.ID[:], How: line.How, Entry: wire.FromEntry(line.Entry), Also: wire.FromNames(line.Also),
				})
			}
			if err := stream.Send(batch); err != nil {
				return err
			}
		}
		return nil
	})
}

// Trace implements wire.SchedulerServer. It confirms before it reads, so that
// nothing is left out, and again before it sends, so that nothing that it read
// can still be lost with an old disk.
func (s *scheduler) Trace(request *wire.TraceRequest, stream wire.Scheduler_TraceServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		batch := &wire.TraceBatch{}
		flush := func() error {
			if err := t.ledger.Confirm(ctx); err != nil {
				return err
			}
			defer func() { batch = &wire.TraceBatch{} }()
			return stream.Send(batch)
		}
		err := t.eachEntry(request.GetId(), func(entry *step.Entry) error {
			if batch.Entries = append(batch.Entries, wire.FromEntry(entry)); len(batch.GetEntries()) < linesPerBatch {
				return nil
			}
			return flush()
		})
		if err != nil || len(batch.GetEntries()) == 0 {
			return err
		}
		return flush()
	})
}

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
func (s *scheduler) Conflicts(_ *wire.ConflictsRequest, stream wire.Scheduler_ConflictsServer) error {
	return s.lead(stream.Context(), func(ctx context.Context, t *term) error {
		if err := t.ledger.Confirm(ctx); err != nil {
			return err
		}
		return t.ledger.State().EachConflict(func(conflict *wire.Conflict) error {
			return t.eachEntry(conflict.GetId(), func(recorded *step.Entry) error {
				conflict.RecordedBuilder, conflict.RecordedStarted = recorded.Builder, recorded.Started.UnixMicro()
				return stream.Send(conflict)
			})
		})
	})
}
