package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"os"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// A release is a user who comes back after any part of three retention times. Their pinned build must give what it
// gave, and their unreproducible recipe must build, from one run of each step. The record's rules allow for neither,
// so this judges the answers itself, and records only problems.
type release struct {
	*load
	pinned string
	files  map[string]workload.File
}

func (r *release) revisit(ctx context.Context) (err error) {
	s := session{ctx: ctx, client: r.client}
	if s.client.Log, err = record.Append(os.DevNull); err != nil {
		return err
	}
	branch := workload.Job{Run: r.run + "-release", Shape: workload.Witness, User: "operator", Varying: true}
	if e, built := r.build(&s, branch); built {
		want, _ := branch.Expected(e.Files)
		r.demand(maps.Equal(e.Files, want), e, "a build mixes two runs of an unreproducible step")
	}
	if branch.Revision++; r.pinned == "" {
		r.pin(&s, branch)
	} else if e := s.ask(record.OpWait, r.pinned); s.err == nil && e.Exit != record.ExitUnreachable {
		r.demand(maps.Equal(e.Files, r.files), e, "a pinned build does not give what it gave")
		slog.Info("fetched a pinned build", "build", r.pinned)
	}
	return errors.Join(s.err, s.client.Log.Close())
}

func (r *release) build(s *session, job workload.Job) (e record.Event, built bool) {
	if s.err == nil {
		e, s.err = s.client.Submit(s.ctx, job)
	}
	build := record.Answer[record.Build](e)
	r.demand(build.Failure.Name != "nondeterministic", e, "an unreproducible step was compared")
	return e, build.State == record.Succeeded && e.Exit == 0
}

func (r *release) pin(s *session, job workload.Job) {
	if e, built := r.build(s, job); built {
		id := record.Answer[record.Build](e).ID
		var pinning record.Event
		if pinning, s.err = s.client.Pin(s.ctx, id); s.err == nil && pinning.Exit == 0 {
			r.pinned, r.files = id, e.Files
		}
	}
}

func (r *release) demand(holds bool, e record.Event, otherwise string) {
	if !holds {
		r.client.Log.Add(record.Event{
			Op: record.OpProblem, Subject: string(record.OutputsKept), Start: e.Start, End: e.End,
			Stderr: fmt.Sprintf("%s: exit %d, %s%s", otherwise, e.Exit, e.Stdout, e.Stderr),
		})
	}
}
