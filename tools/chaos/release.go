package main

import (
	"context"
	"fmt"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// A release is a user who pins a build and an image, and comes back after any part of three retention times. They
// fetch that build, build on that image without storing it again, and repeat a recipe that is not reproducible.
type release struct {
	*load
	build, image string // once pinned
	visits       int
}

func (r *release) revisit(ctx context.Context) error {
	s := &session{ctx: ctx, client: r.client}
	job := func(shape workload.Shape, revision int) workload.Job {
		return workload.Job{Run: r.run + "-release", Shape: shape, Revision: revision, User: "operator"}
	}
	r.visits++
	varying, rooted := job(workload.Witness, 0), job(workload.Rooted, r.visits*workload.Images)
	varying.Varying, rooted.Reference = true, r.image
	if passing := s.submit(varying); passing.State == record.Succeeded && r.pin(s, "passing", passing.ID) != "" {
		s.ask(record.OpUnpin, r.pinName("passing"))
	}
	if e := s.send(rooted); r.image == "" && e.Op == record.OpBuild && e.Exit == 0 {
		r.image = r.pin(s, "image", e.Job.Reference)
	}
	toPin := job(workload.Witness, r.visits)
	if s.client.Program == r.newest() {
		toPin.Retain = r.retain // so that only the pin keeps it
	}
	if r.build != "" {
		s.fetchAll(r.build)
	} else if built := s.submit(toPin); built.State == record.Succeeded {
		r.build = r.pin(s, "build", built.ID)
	}
	s.ask(record.OpPins, "")
	return s.err
}

func (r *release) pinName(kind string) string { return fmt.Sprint(r.run, "-", kind, "-", r.visits) }

// pin returns its target, or "" if that may not be pinned.
func (r *release) pin(s *session, kind, target string) string {
	var e record.Event
	if s.err == nil {
		e, s.err = s.client.Pin(s.ctx, r.pinName(kind), target)
	}
	if s.err != nil || e.Exit != 0 {
		return ""
	}
	return target
}
