package scheduler

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/wire"
)

// handOverPatience bounds the time that a stopping leader spends on finding a successor.
const handOverPatience = time.Second

func (s *scheduler) handOver() {
	ctx, cancel := context.WithTimeout(context.Background(), handOverPatience)
	defer cancel()
	s.ledger.HandOver(ctx)
}

// changeScheduler makes the next move in adding or removing a scheduler. The ledger gives a newcomer its vote unasked.
func (t *term) changeScheduler(ctx context.Context, members cluster.Members, request *wire.ChangeRequest) (*wire.ChangeResponse, error) {
	name := request.GetName()
	known := members.Find(trust.RoleScheduler, name)
	response := &wire.ChangeResponse{Role: string(trust.RoleScheduler)}
	state := cluster.Joining
	if request.GetNoVote() {
		state = cluster.NonVoting
	}
	switch action := request.GetAction(); {
	case members.Find(trust.RoleCache, name) != nil || t.ledger.State().Builder(name) != nil:
		return nil, refusef("%s is a cache node or a builder", name)
	case action == wire.ChangeRequest_ACTION_REMOVE_SCHEDULER && known == nil && !slices.Contains(members.Retired, name):
		return &wire.ChangeResponse{}, nil
	case action == wire.ChangeRequest_ACTION_REMOVE_SCHEDULER:
		return response, t.editMembers(ctx, func(m *cluster.Members) { m.Remove(name) })
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER && known != nil && known.Address != request.GetAddress():
		return nil, refusef("%s is in the cluster already, at %s", name, known.Address)
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER && known != nil && (known.State == cluster.NonVoting) != request.GetNoVote():
		return nil, refusef("%s is in the cluster already, and whether it votes cannot change: add another, and remove this one", name)
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER && known != nil &&
		cmp.Or(request.GetZone(), known.Zone) != known.Zone:
		return nil, refusef("%s is in the cluster already: 'set-zone' changes its zone", name)
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER && known == nil && t.revocations()[name] > 0:
		return nil, refusef("the name %s has been revoked: choose another", name)
	case action == wire.ChangeRequest_ACTION_ADD_SCHEDULER:
		newcomer := cluster.Member{Name: name, Address: request.GetAddress(), State: state, Zone: request.GetZone()}
		if err := checkZone(newcomer, members.Schedulers); err != nil && known == nil {
			return nil, refusef("%v", err)
		}
		return response, t.editMembers(ctx, func(m *cluster.Members) {
			if m.Find(trust.RoleScheduler, name) == nil {
				m.Schedulers = append(m.Schedulers, newcomer)
			}
		})
	case known == nil:
		return nil, refusef("%s is not among the schedulers", name)
	case known.State.Votes() || known.State == cluster.NonVoting && t.evaluates(ctx, name):
		return response, t.editMembers(ctx, func(*cluster.Members) {}) // waits for the promotion to settle
	case slices.ContainsFunc(t.ledger.Peers(), func(p ledger.PeerStatus) bool { return p.Name == name && p.Up }):
		response.WaitingFor = name + " to catch up"
	default:
		response.WaitingFor = name + " to be started at " + known.Address
	}
	return response, nil
}

func (t *term) evaluates(ctx context.Context, name string) bool {
	evaluates, _ := ask(ctx, t, func() bool { return t.leader.Evaluates(name) }) // the caller asks again
	return evaluates
}

func (t *term) editMembers(ctx context.Context, edit func(*cluster.Members)) error {
	_, err := t.ledger.ChangeMembers(ctx, func(m *cluster.Members) error { edit(m); return nil })
	if err == nil || ctx.Err() != nil || errors.Is(err, ledger.ErrNotLeader) {
		return err
	}
	return refusef("%v", err)
}
