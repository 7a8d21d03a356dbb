package scheduler

import (
	"context"
	"math"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/owner"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// actions serves the calls of gateways.
type actions struct {
	wire.UnimplementedActionsServer
	s *scheduler
}

// FindActions implements wire.ActionsServer. An action's last generation counts, so an entry whose outputs are gone
// needs no fact to set it aside: that it has a successor says so.
func (a actions) FindActions(ctx context.Context, request *wire.FindActionsRequest) (*wire.FoundActions, error) {
	ids, ok := wire.UnpackDigests(request.GetIds())
	if !ok {
		return nil, status.Error(codes.InvalidArgument, "an id is no digest")
	}
	all := make([]*wire.FoundAction, len(ids))
	behaviours := request.GetBehaviours()
	if len(behaviours) != len(ids) {
		return nil, status.Error(codes.InvalidArgument, "each id needs its behaviour")
	}
	var open []int
	for i := range all {
		all[i], open = new(wire.FoundAction), append(open, i)
	}
	return &wire.FoundActions{Found: all}, a.s.lead(ctx, func(_ context.Context, t *term) error {
		if t.number < request.GetTerm() {
			return errNotLeading
		}
		quarantine := t.ledger.State().Quarantine(math.MaxUint64)
		for len(open) > 0 {
			entries, err := t.ledger.State().Lookup(ids)
			if err != nil {
				return err
			}
			asked := open
			open, ids = nil, ids[:0]
			for i, entry := range entries {
				if found := all[asked[i]]; entry != nil {
					if found.Entry, found.Next = nil, found.GetNext()+1; !quarantine.Bars(entry, int(behaviours[asked[i]])) {
						found.Entry = wire.FromEntry(entry)
					}
					open, ids = append(open, asked[i]), append(ids, step.Successor(entry.ID))
				}
			}
		}
		return nil
	})
}

// RunAction implements wire.ActionsServer.
func (a actions) RunAction(ctx context.Context, want *wire.ActionWant) (*wire.ActionAnswer, error) {
	task := &step.Task{
		Name: string(want.GetName()), Command: step.EncodedCommand(want.GetCommand()),
		Image: wire.ToDigest(want.GetImage()), Inputs: wire.ToMounts(want.GetInputs()), Generation: want.GetGeneration(),
	}
	action := task.Command.Action()
	if action == nil {
		return nil, status.Error(codes.InvalidArgument, "the command is not an action's")
	}
	task.ID = task.ActionID(action.Key) // so not even a gateway can make the entry of a recipe's step
	call := &owner.ActionCall{
		User: want.GetUser(), Invocation: wire.ToDigest(want.GetInvocation()).Hex(),
		Task: task, Resumed: want.GetResumed(), InvocationName: string(want.GetInvocationName()),
		Batch: want.GetPriority() == wire.Batch,
	}
	response := new(wire.ActionAnswer)
	return response, a.s.lead(ctx, func(ctx context.Context, t *term) error {
		entries, err := t.ledger.State().LookupWanted([]step.ID{task.ID}) // which also spares the loop a read of the disk
		if response.Known = err == nil && want.GetUnlessKnown() && entries[0] != nil; err != nil || response.GetKnown() {
			return err
		}
		answer, err := t.runAction(ctx, call)
		if err != nil || mayBeReplay(answer, action) ||
			t.ledger.State().Quarantine(math.MaxUint64).Bars(answer.Entry, step.BehaviourOf(task.Image)) {
			return err
		}
		response.Entry, response.Failure = wire.FromEntry(answer.Entry), wire.FromFailure(answer.Failure)
		if answer.FallbackImage != (content.Digest{}) {
			response.FallbackImage = answer.FallbackImage[:]
		}
		if response.Missing = wire.FromRefs(answer.Missing); answer.Run != nil {
			response.Listing, response.Timing = []byte(answer.Run.Listing), wire.TimingOf(answer.Run)
		}
		return nil
	})
}

// mayBeReplay reports whether a failure may be older than the operation. A builder repeats a report until it is
// acknowledged, so the leader that began the run may have passed it on, and this may be the retry.
func mayBeReplay(answer *step.Answer, action *step.Action) bool {
	failure, adopted := answer.Failure, answer.Run == nil || answer.Run.Leased.IsZero()
	return failure != nil && failure.Builder != "" && adopted && failure.Step != action.Asker
}

func (t *term) runAction(ctx context.Context, call *owner.ActionCall) (*step.Answer, error) {
	answer, err := await(ctx, t, func(reply func(*step.Answer)) {
		if call.Reply = reply; !t.leader.Owner.WantAction(call) {
			reply(nil)
		}
	})
	if err != nil {
		t.post(func() { t.leader.Owner.LeaveAction(call) })
	} else if answer == nil {
		err = status.Error(codes.ResourceExhausted, "too many actions are waiting: try again later, or lower --jobs")
	}
	return answer, err
}
