package scheduler

import (
	"context"
	"errors"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/message"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	waitingForLedger = "the ledger to record the change"
	// changeTurn is how long a call waits for the ledger before it says that the witnesses are the cause.
	changeTurn = 2 * time.Second
	// startPatience is how long a node that may just have been started has to answer.
	startPatience = 10 * time.Second
)

// changes serves the admins' commands that bring nodes in and take them out. It keeps
// no state: each call works out the next move from the ledger and the nodes.
type changes struct {
	wire.UnimplementedChangesServer
	*scheduler
}

// Change implements wire.ChangesServer.
func (c changes) Change(ctx context.Context, request *wire.ChangeRequest) (response *wire.ChangeResponse, err error) {
	err = c.lead(ctx, func(ctx context.Context, t *term) error {
		turn, end := t.untilDeserted(ctx)
		defer end()
		if response, err = t.change(turn, request); err == nil && response.GetWaitingFor() == "" {
			err = t.ledger.Confirm(turn)
		}
		if awaited, deserted := errors.AsType[desertion](context.Cause(turn)); deserted && err != nil {
			response, err = &wire.ChangeResponse{WaitingFor: string(awaited)}, nil
		}
		return err
	})
	return response, err
}

// A desertion says which witnesses a change waits for.
type desertion string

func (d desertion) Error() string { return string(d) }

// untilDeserted returns a context that ends, with a desertion, if too few witnesses are up after some changeTurn.
func (s *scheduler) untilDeserted(ctx context.Context) (context.Context, func()) {
	ctx, cancel := context.WithCancelCause(ctx)
	go func() {
		for ticks := time.Tick(changeTurn); ; {
			if _, err := receive(ctx, ticks); err != nil {
				return
			}
			if awaited := s.handover(s.roster.Members()).AwaitedWitnesses(); awaited != "" {
				cancel(desertion(awaited))
			}
		}
	}()
	return ctx, func() { cancel(nil) }
}

// Members implements wire.ChangesServer.
func (c changes) Members(ctx context.Context, _ *wire.MembersRequest) (list *wire.MemberList, err error) {
	err = c.lead(ctx, func(ctx context.Context, t *term) error {
		if err := t.ledger.Leads(ctx); err != nil {
			return err
		}
		members, err := t.decidedMembers(ctx)
		list = wire.FromMembers(members)
		return err
	})
	return list, err
}

// decidedMembers waits until the last list that this scheduler has applied is in force, and returns it or a later one.
func (s *scheduler) decidedMembers(ctx context.Context) (cluster.Members, error) {
	for decided := s.ledger.State().Members().GetRevision(); ; {
		members, outdated := s.roster.Current()
		if members.Revision >= decided {
			return members, nil
		}
		if _, err := receive(ctx, outdated); err != nil {
			return members, err
		}
	}
}

func (t *term) change(ctx context.Context, request *wire.ChangeRequest) (*wire.ChangeResponse, error) {
	members, err := t.decidedMembers(ctx)
	if err != nil {
		return nil, err
	}
	response, taken := &wire.ChangeResponse{Role: string(trust.RoleCache)}, request.GetTakenIn() == t.number
	switch name, action := request.GetName(), request.GetAction(); {
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER, action == wire.ChangeRequest_ACTION_AWAIT_VOTE, action == wire.ChangeRequest_ACTION_REMOVE_SCHEDULER:
		return t.changeScheduler(ctx, members, request)
	case action == wire.ChangeRequest_ACTION_SET_ZONES:
		response.TakenIn = t.number
		response.WaitingFor, err = t.setZones(ctx, members, request.GetZones(), taken)
	case action == wire.ChangeRequest_ACTION_SET_FETCH_FROM:
		err = t.setFetchFrom(ctx, request.GetPrefixes())
	case action == wire.ChangeRequest_ACTION_SET_DASHBOARD:
		err = t.setDashboard(ctx, request.GetAddress())
	case action == wire.ChangeRequest_ACTION_SET_CELLS:
		response.TakenIn = t.number
		response.WaitingFor, err = t.setCells(ctx, int(request.GetCells()), taken)
	case action <= wire.ChangeRequest_ACTION_UNSPECIFIED || action > wire.ChangeRequest_ACTION_ADD_CACHE:
		err = status.Errorf(codes.InvalidArgument, "this scheduler does not know the action %v", action)
	case members.Find(trust.RoleScheduler, name) != nil:
		err = refusef("%s is a scheduler: see 'quarry cluster remove-scheduler'", name)
	case action == wire.ChangeRequest_ACTION_ADD_CACHE:
		newcomer := cluster.Member{Name: name, Address: request.GetAddress(), Zone: request.GetZone()}
		response.WaitingFor, err = t.addCache(ctx, members, newcomer)
	case members.Find(trust.RoleCache, name) != nil:
		response.WaitingFor, err = t.changeCache(ctx, members, request)
	default:
		return t.changeBuilder(ctx, request)
	}
	if errors.Is(err, ledger.ErrUnsafe) {
		response.WaitingFor, err = "more nodes to be up, or "+err.Error(), nil
	}
	return response, err
}

func (t *term) setCells(ctx context.Context, cells int, taken bool) (waitingFor string, err error) {
	if err := cluster.CheckCells(cells); err != nil {
		return "", invalid(err)
	}
	replaced, err := ask(ctx, t, func() bool {
		if taken && t.leader.FixedCells() != cells {
			return true
		}
		waitingFor = t.leader.SetCells(cells)
		return false
	})
	if err != nil {
		return "", err
	} else if replaced {
		return "", refusef("a later command has asked for another number of cells, and takes the place of this one")
	}
	return waitingFor, nil
}

func (t *term) changeBuilder(ctx context.Context, request *wire.ChangeRequest) (*wire.ChangeResponse, error) {
	name, action := request.GetName(), request.GetAction()
	reply, err := t.askFarm(ctx, message.FarmQuestion{Topic: message.Change, Change: request})
	if err != nil {
		return nil, err
	}
	response := &wire.ChangeResponse{WaitingFor: reply.Change.WaitingFor}
	if reply.Change.Known {
		response.Role = string(trust.RoleBuilder)
	}
	if reply.Change.Last {
		return response, refusef(
			"%s is the last working builder of its platform, whose builds would fail: start another, or use --force", name)
	}
	if response.GetWaitingFor() != "" {
		return response, nil
	}
	seen := t.ledger.State().Builder(name)
	if response.GetRole() == "" && seen == nil {
		return t.changeGateway(ctx, request)
	}
	recorded := seen != nil && seen.GetDraining() == (action == wire.ChangeRequest_ACTION_DRAIN)
	if response.GetRole() == "" || action == wire.ChangeRequest_ACTION_REMOVE {
		recorded = seen == nil
	}
	if !recorded {
		response.WaitingFor = waitingForLedger
	}
	return response, nil
}

// demandUp refuses a change unless a cache node answers, or soon does.
func (t *term) demandUp(ctx context.Context, name, remedy string) error {
	const pause = 50 * time.Millisecond
	for waited := time.Duration(0); t.caches.Report(name).Answer == nil; waited += pause {
		if waited >= startPatience {
			return refusef("%s is down: %s", name, remedy)
		}
		if err := sleep(ctx, pause); err != nil {
			return err
		}
	}
	return nil
}

func refusef(format string, args ...any) error {
	return status.Errorf(codes.FailedPrecondition, format, args...)
}
