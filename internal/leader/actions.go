package leader

import (
	"maps"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/step"
)

// Actions come from gateways. Like all wants they are in no fact, and their callers state them again to a new leader.
//
// An invocation has an action exactly while the dispatcher owes it an answer for that.

// ActionLinger is how long an action outlasts its last caller, who may come back through another gateway.
const ActionLinger = 5 * time.Second

// An ActionCall is one caller's wait for an action.
type ActionCall struct {
	User, Invocation string
	InvocationName   string // for people
	Task             *step.Task
	Resumed          bool // an earlier leader may have had it
	// Reply is called once at most. After an empty answer, the caller may want the action anew.
	Reply func(*step.Answer)

	action *action
}

type action struct {
	calls    []*ActionCall
	deserted time.Duration // when a call last left
	bytes    int64
}

// An invocation is one run of a user's tool, and takes its turns as a build does.
type invocation struct {
	user     string
	actions  map[step.ID]*action
	answered time.Duration // last
}

type invocations struct {
	byID   map[string]*invocation
	bytes  int64            // of all their actions
	byUser map[string]int64 // the same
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

// WantAction reports false if there is no room for the action.
func (l *Leader) WantAction(call *ActionCall) bool {
	all := &l.invocations
	id := "invocation " + call.Invocation // no build's id has a space
	in := all.byID[id]
	if (in == nil || in.actions[call.Task.ID] == nil) && !all.admits(call.User, l.config.StepsBytes/2) {
		return false
	}
	if in == nil {
		if all.byID == nil {
			all.byID, all.byUser = map[string]*invocation{}, map[string]int64{}
		}
		in = &invocation{user: call.User, actions: map[step.ID]*action{}}
		all.byID[id] = in
		l.Dispatcher.AddInvocation(id, call.User, call.InvocationName)
	}
	if call.action = in.actions[call.Task.ID]; call.action == nil {
		call.action = &action{bytes: bytesPerCall + 2*int64(len(call.Task.Command))}
		in.actions[call.Task.ID] = call.action
		all.charge(in.user, call.action.bytes)
		l.Dispatcher.WantAction(id, call.Task, call.Resumed)
	}
	call.action.calls = append(call.action.calls, call)
	return true
}

// bytesPerCall is about what the host holds for a call that waits.
const bytesPerCall = 12 << 10

// LeaveAction ends the wait of a call that WantAction has seen.
func (l *Leader) LeaveAction(call *ActionCall) {
	if a := call.action; a != nil {
		a.calls, a.deserted = slices.DeleteFunc(a.calls, func(c *ActionCall) bool { return c == call }), l.now
	}
}

func (l *Leader) answerActions(in *invocation, answers []*step.Answer) {
	for _, answer := range answers {
		a := in.actions[answer.ID]
		delete(in.actions, answer.ID)
		l.invocations.charge(in.user, -a.bytes)
		for _, call := range a.calls {
			call.Reply(answer)
		}
	}
	in.answered = l.now
}

// sweepActions drops, once a second, what nobody has waited for lately.
func (l *Leader) sweepActions() {
	if l.now%time.Second >= TickInterval {
		return
	}
	for _, id := range slices.Sorted(maps.Keys(l.invocations.byID)) {
		in, unwanted := l.invocations.byID[id], map[step.ID]bool{}
		for key, a := range in.actions {
			if len(a.calls) == 0 && l.now-a.deserted >= ActionLinger {
				unwanted[key] = true
			}
		}
		if len(unwanted) > 0 {
			l.Dispatcher.WithdrawActions(id, unwanted)
		} else if len(in.actions) == 0 && l.now-in.answered >= ActionLinger {
			l.Dispatcher.DropBuild(id)
			delete(l.invocations.byID, id)
		}
	}
}
