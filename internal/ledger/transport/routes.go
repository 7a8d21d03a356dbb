package transport

import (
	"context"
	"log/slog"
	"maps"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

// routes are the ways to the other members of one list. They do not change.
type routes struct {
	members cluster.Members
	byName  map[string]*link
	byID    map[uint64]*link // the schedulers
}

// A link is the way to one member, and the news from it if it is a scheduler.
type link struct {
	id           uint64 // 0 for a cache node
	prompt, bulk *lane  // a cache node has only the first
	stop         context.CancelFunc

	streams atomic.Uint64                // counts its prompt streams
	heard   atomic.Pointer[time.Time]    // nil after a disconnection
	synced  atomic.Bool                  // by its last standing
	fitness atomic.Pointer[wire.Fitness] // the last that it has sent, or nil

	calls  atomic.Int32              // that a witness has yet to answer
	called atomic.Pointer[time.Time] // or sent a standing behind a narrow link
}

func (k *link) hear(message *wire.LedgerMessage) {
	k.heard.Store(new(time.Now()))
	if standing := message.GetStanding(); standing != nil {
		k.synced.Store(standing.GetSynced())
	}
	if fitness := message.GetFitness(); fitness != nil {
		k.fitness.Store(fitness)
	}
}

// reopenedFor is how long a bulk connection is suspect after it alone has had to be opened again.
const reopenedFor = 4 * time.Second

// stuck reports whether entries do not get through to a scheduler. Behind a proxy TCP sees nothing wrong, and the connection only times out.
func (k *link) stuck() bool {
	return k.bulk.path.Stuck() || within(&k.bulk.opened, reopenedFor) && !within(&k.prompt.opened, 2*reopenedFor)
}

// Enforce implements replica.Environment.
func (t *Transport) Enforce(members cluster.Members) {
	t.config.Roster.Learn(members)
	t.route(t.config.Roster.Members().Explicit()) // with the addresses of this node's file
}

// route keeps the links to those who stay, and closes the others.
func (t *Transport) route(members cluster.Members) {
	unused := maps.Clone(t.routes.Load().byName)
	next := &routes{members: members, byName: map[string]*link{}, byID: map[uint64]*link{}}
	for _, role := range []trust.Role{trust.RoleScheduler, trust.RoleCache} {
		for _, member := range members.Of(role) {
			k := unused[member.Name]
			if k == nil && member.Name != t.config.Name {
				k = t.connect(member, role)
			}
			if delete(unused, member.Name); k == nil {
				continue
			}
			if next.byName[member.Name] = k; role == trust.RoleScheduler {
				next.byID[member.ID] = k
			}
		}
	}
	t.routes.Store(next)
	for _, k := range unused {
		k.stop()
	}
}

func (t *Transport) connect(member cluster.Member, role trust.Role) *link {
	ctx, stop := context.WithCancel(context.Background())
	k := &link{id: member.ID, stop: stop, prompt: &lane{prompt: true}}
	lanes := []*lane{k.prompt}
	if role == trust.RoleScheduler {
		k.bulk = &lane{}
		lanes = append(lanes, k.bulk)
	}
	for _, l := range lanes {
		var err error
		if l.path, err = rpc.DialPath(t.config.Credential, member, role); err != nil {
			slog.Error("cannot connect to a member", "member", member.Name, "error", err)
			stop()
			return nil
		}
		context.AfterFunc(ctx, func() { _ = l.path.Close() }) // apart, since gRPC waits seconds to take leave of a paused node
		if role == trust.RoleScheduler {
			l.queue = make(chan *wire.LedgerMessage, queuedMessages)
			t.calls.Go(func() { t.carry(ctx, l) })
		}
	}
	return k
}
