package owner

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// Actions come from gateways. Like all wants they are in no fact, and their callers state them again to a new owner.
//
// An invocation has an action exactly while a cell owes it an answer for that, or will once it has a stream.

// ActionLinger is how long an action outlasts its last caller, who may come back through another gateway. That
// covers an election and the caller's next try.
const ActionLinger = 5 * time.Second

// An ActionCall is one caller's wait for an action.
type ActionCall struct {
	User, Invocation string
	InvocationName   string // for people
	Task             *step.Task
	Resumed          bool // an earlier leader may have had it
	Batch            bool // its priority, or else normal
	// Reply is called once at most. After an empty answer, the caller may want the action anew.
	Reply func(*step.Answer)

	action *action
}

type action struct {
	task     *step.Task
	cell     int           // the number of its home
	calls    []*ActionCall // that wait for it; none while it lingers
	deserted time.Duration // when a call last left
	bytes    int64         // that it counts against Config.ActionsBytes
}

// An invocation is one run of a user's tool, and takes its turns as a build does.
type invocation struct {
	id, user, name string
	priority       wire.Priority
	actions        map[step.ID]*action
	answered       time.Duration // last
}

type invocations struct {
	byID   map[string]*invocation
	bytes  int64            // of all their actions
	byUser map[string]int64 // the same
}

func newInvocations() invocations {
	return invocations{byID: map[string]*invocation{}, byUser: map[string]int64{}}
}

// admits has a user leave half as much free as they hold, so one who floods is refused while others have room.
func (all *invocations) admits(user string, room int64) bool {
	held := all.byUser[user]
	return held == 0 || all.bytes+held/2 <= room
}

func (all *invocations) charge(user string, bytes int64) {
	all.bytes += bytes
	if all.byUser[user] += bytes; all.byUser[user] == 0 {
		delete(all.byUser, user)
	}
}

func (all *invocations) sorted() (sorted []*invocation) {
	for _, id := range slices.Sorted(maps.Keys(all.byID)) {
		sorted = append(sorted, all.byID[id])
	}
	return sorted
}

// WantAction reports false if there is no room for the action.
func (o *Owner) WantAction(call *ActionCall) bool {
	all, task := &o.invocations, call.Task
	id, priority := "invocation "+call.Invocation, wire.Normal // no build's id has a space
	if call.Batch {                                            // a tool may give each action a priority of its own
		id, priority = "batch "+id, wire.Batch
	}
	in := all.byID[id]
	if (in == nil || in.actions[task.ID] == nil) && !all.admits(call.User, o.config.ActionsBytes) {
		return false
	}
	if in == nil {
		in = &invocation{id: id, user: call.User, name: call.InvocationName, priority: priority,
			actions: map[step.ID]*action{}}
		all.byID[id] = in
	}
	if call.action = in.actions[task.ID]; call.action == nil {
		call.action = &action{task: task, cell: o.config.Routes.Cell(task)}
		call.action.bytes = bytesPerCall + 2*int64(len(task.Command))
		in.actions[task.ID] = call.action
		all.charge(in.user, call.action.bytes)
		o.tellOf(in, call.action.cell, message.InvocationUpdate{Want: task, Resumed: call.Resumed})
	}
	call.action.calls = append(call.action.calls, call)
	return true
}

// bytesPerCall is about what the host holds for a call that waits.
const bytesPerCall = 12 << 10

// LeaveAction ends the wait of a call that WantAction has seen.
func (o *Owner) LeaveAction(call *ActionCall) {
	if a := call.action; a != nil {
		a.calls, a.deserted = slices.DeleteFunc(a.calls, func(c *ActionCall) bool { return c == call }), o.now
	}
}

func (o *Owner) tellOf(in *invocation, cell int, update message.InvocationUpdate) {
	update.ID, update.User, update.Name, update.Priority = in.id, in.user, in.name, in.priority
	outbox := o.cells[cell].outbox()
	outbox.Invocations = append(outbox.Invocations, update)
}

// chosen returns, in order, the ids of the actions that pass a test.
func (in *invocation) chosen(test func(*action) bool) (ids []step.ID) {
	for id, a := range in.actions {
		if test(a) {
			ids = append(ids, id)
		}
	}
	slices.SortFunc(ids, step.ID.Compare)
	return ids
}

func (o *Owner) restateActions(cell int) {
	for _, in := range o.invocations.sorted() {
		for _, id := range in.chosen(func(a *action) bool { return a.cell == cell }) {
			o.tellOf(in, cell, message.InvocationUpdate{Want: in.actions[id].task, Resumed: true})
		}
	}
}

func (o *Owner) answerActions(in *invocation, answers []*step.Answer) {
	for _, answer := range answers {
		a := in.actions[answer.ID]
		if a == nil { // another owner has the same invocation
			continue
		}
		delete(in.actions, answer.ID)
		o.invocations.charge(in.user, -a.bytes)
		for _, call := range a.calls {
			call.Reply(answer)
		}
	}
	in.answered = o.now
}

// sweepActions drops, once a second, what nobody has waited for lately.
func (o *Owner) sweepActions() {
	for _, in := range o.invocations.sorted() {
		ended := len(in.actions) == 0 && o.now-in.answered >= ActionLinger
		if ended {
			delete(o.invocations.byID, in.id)
		}
		unwanted := make([][]step.ID, len(o.cells))
		for _, id := range in.chosen(func(a *action) bool { return len(a.calls) == 0 && o.now-a.deserted >= ActionLinger }) {
			unwanted[in.actions[id].cell] = append(unwanted[in.actions[id].cell], id)
		}
		for cell, ids := range unwanted {
			if ended || len(ids) > 0 {
				o.tellOf(in, cell, message.InvocationUpdate{Withdrawn: ids, Ended: ended})
			}
		}
	}
}
