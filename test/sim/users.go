package sim

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/leader"
	"github.com/quarrylabs/quarry/internal/leader/admission"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file mirrors package client, for users who give up only if their order says so.

// users is the machine that all submissions come from.
type users struct {
	*kernel.Process
	cluster *cluster
	link    link
	tasks   []*kernel.Task
	waiting int // tasks that have not ended
}

// An order is one run of quarry build.
type order struct {
	user, key   string
	recipe      *model.Value
	check       bool
	keepGoing   bool
	canary      bool
	priority    wire.Priority
	group       string
	givesUp     bool   // if it is refused
	staysPinned bool   // if it is pinned at all
	again       uint64 // not 0 with --again, and then this command's own number

	accepted bool
	given    string // the build that the key named
	result   *wire.BuildResult
}

func (o *order) keyID() string { return o.user + "/" + o.key }

func (o *order) id() string { return cmp.Or(o.given, o.keyID()) }

func (o *order) request() *wire.BuildRequest {
	return &wire.BuildRequest{
		User: []byte(o.user), Recipe: wire.FromRef(o.recipe.Ref), Check: o.check,
		Priority: o.priority, Supersede: []byte(o.group), Canary: o.canary, KeepGoing: o.keepGoing,
	}
}

func newUsers(c *cluster) *users {
	u := &users{Process: c.NewMachine("users").Spawn(), cluster: c}
	u.link = link{process: u.Process, onChange: func() {
		for _, t := range u.tasks {
			t.Wake()
		}
	}}
	return u
}

func (u *users) start(body func(*store)) {
	u.waiting++
	u.tasks = append(u.tasks, u.Go(func(t *kernel.Task) {
		body(u.cluster.newStore(0, t))
		u.waiting--
	}))
}

// longestTimeout outlasts a leader's wait for witnesses.
const longestTimeout = 20 * time.Second

// atLeader repeats a request until some leader answers it. A term that has ended answers nothing.
func atLeader[R any](u *users, task *kernel.Task, serve func(t *term, reply func(R))) R {
	task.WaitFor(func() bool { return u.link.term != nil })
	for timeout := time.Second; ; timeout = min(timeout*3/2, longestTimeout) {
		var reply R
		t, over, answered := u.link.term, false, false
		kernel.Call(u.Process, t.Process, timeout, func(reply func(R)) { t.post(func() { serve(t, reply) }) }, func(r R, ok bool) {
			reply, over, answered = r, true, ok
			task.Wake()
		})
		if task.WaitFor(func() bool { return over || u.link.term != t }); answered {
			return reply
		}
		if task.Sleep(reconnectPause); !t.Alive() || t.ended {
			timeout = time.Second
		}
	}
}

// build submits an order, waits for its result, and fetches the outputs.
func (u *users) build(o *order) *order {
	u.cluster.checker.ordered(o)
	u.start(func(s *store) {
		if !u.submit(s, o) {
			return
		}
		u.watch(s, o, false)
		if u.cluster.workload.pins && u.Chance(4) {
			u.pin(o, u.Within(4*u.cluster.shape.retention))
		}
		var refs []content.Ref
		for _, output := range wire.ToOutputs(o.result.GetOutputs()) {
			refs = append(refs, u.cluster.checker.closure(output.Ref)...)
		}
		err := s.Fetch(context.Background(), refs, func(content.Ref, []byte) error { return nil })
		if _, missing := errors.AsType[*content.MissingError](err); missing && !u.cluster.checker.bytesLost && !u.cluster.checker.lapsed(o.id()) {
			u.cluster.checker.failf(ruleOutputs, "the outputs of %s cannot be fetched: %v", o.id(), err)
		}
	})
	return o
}

// submit returns false if the key belongs to another request, or if it gives up.
func (u *users) submit(s *store, o *order) bool {
	safe := u.cluster.checker.safe
	for bundle, roots := bundleOf(o.recipe); ; s.task.Sleep(reconnectPause) {
		upload, err := s.Upload(context.Background(), bundle, roots)
		u.cluster.must(err)
		accepted := &wire.BuildAccepted{
			Id: o.keyID(), Request: o.request(), Again: o.again, Receipts: wire.FromReceipts(upload.Receipts),
		}
		submitted := atLeader(u, s.task, func(t *term, reply func(leader.Submitted)) {
			t.leader.Submit(accepted, admission.Terms{Returns: true}, reply)
		})
		u.cluster.must(submitted.Err)
		if submitted.Refusal != nil {
			u.cluster.checker.tally["refusals"]++
			if o.givesUp {
				return false
			}
			s.task.Sleep(min(submitted.Refusal.RetryAfter, time.Second))
			continue
		}
		verdict := submitted.Verdict
		if u.Notef("the submission of %s is %s", o.id(), verdict); verdict == state.Stale {
			continue
		}
		o.given = submitted.Build
		u.cluster.checker.toldVerdict(o, verdict)
		u.cluster.checker.checkNaming(o, safe)
		if o.accepted = verdict != state.Differs; o.accepted {
			s.Suggest(context.Background(), upload)
		}
		return o.accepted
	}
}

func (u *users) watch(s *store, o *order, cancel bool) {
	told := atLeader(u, s.task, func(t *term, reply func(leader.Ending)) {
		t.leader.Find(o.id(), func(leader.Found) {
			if cancel {
				t.leader.Cancel(o.id(), o.user)
			}
			t.leader.Watch(o.id(), reply)
		})
	})
	u.cluster.must(told.Err)
	u.Notef("a user hears that %s has ended", o.id())
	u.cluster.checker.toldEnding(o, told)
	o.result = told.Result
}

// cancel ends an accepted order's build.
func (u *users) cancel(o *order) {
	u.Notef("%s is cancelled", o.id())
	u.cluster.checker.cancelled[o.id()] = true
	u.start(func(s *store) { u.watch(s, o, true) })
}

// restore uploads an order's sources again, trusting no mark.
func (u *users) restore(o *order) {
	u.start(func(s *store) {
		bundle, roots := bundleOf(o.recipe)
		_, err := s.upload(bundle, roots, false)
		u.cluster.must(err)
	})
}
