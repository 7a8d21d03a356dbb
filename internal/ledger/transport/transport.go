// Package transport carries a replica's messages to the other schedulers and the witnesses.
//
// Each scheduler is reached by two connections. Entries and checkpoints take the bulk one. Heartbeats,
// votes, acknowledgements and standings take the prompt one, in order, and never wait behind entries.
// While packets queue on the way to a scheduler, its messages go in compressed batches.
package transport

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// witnessTimeout only ends a call that is stuck. The replica asks again much sooner.
	witnessTimeout = 10 * time.Second

	// While the replica waits for its disk, pulses tell the others that the process is alive,
	// so that one slow sync causes no election. They stop after maxStall, so that a stuck disk does.
	pulseInterval = 150 * time.Millisecond
	// maxStall is many times the longest sync of a disk that is only busy.
	maxStall = 3 * time.Second
	// upInterval is six pulses, so that status shows a dead scheduler within a second.
	upInterval = 900 * time.Millisecond
	// quietInterval is three pulses, and less than the silence after which a leader is replaced.
	quietInterval = 500 * time.Millisecond

	// Behind a narrow link, a peer is up for narrowUpInterval, and a witness has one call at a time, with a pause.
	narrowUpInterval   = 5 * time.Second
	narrowWitnessPause = 2 * time.Second
	// Prompt messages then gather for narrowHold, just under the silence that a peer bears, with about one standing.
	narrowHold, narrowStandingPause = 550 * time.Millisecond, 450 * time.Millisecond
)

// Config describes a transport.
type Config struct {
	Name       string
	Roster     *cluster.Roster
	Credential trust.Credential
	// Post queues a call for the replica's goroutine, and reports whether that still runs.
	Post func(func(*replica.Replica)) bool
	// Receive is Post for a scheduler's message, which it may drop.
	Receive func(from uint64, message *wire.LedgerMessage) bool
}

// A Transport is one scheduler's end. It is safe for concurrent use.
type Transport struct {
	wire.UnimplementedLedgerServer

	config  Config
	routes  atomic.Pointer[routes]
	calls   sync.WaitGroup
	ticked  atomic.Pointer[time.Time]    // when the replica last ran
	fitness atomic.Pointer[wire.Fitness] // this node's own: see Announce
}

func within(moment *atomic.Pointer[time.Time], interval time.Duration) bool {
	then := moment.Load()
	return then != nil && time.Since(*then) < interval
}

// New returns a transport that reaches nobody until Enforce.
func New(config Config) *Transport {
	t := &Transport{config: config}
	t.routes.Store(&routes{})
	return t
}

// Close drops the connections.
func (t *Transport) Close() {
	t.route(cluster.Members{})
	t.calls.Wait()
}

// Ticked says that the replica has just run.
func (t *Transport) Ticked() { t.ticked.Store(new(time.Now())) }

// Stalled reports whether the replica has not run for seconds.
func (t *Transport) Stalled() bool { return !within(&t.ticked, maxStall) }

// Announce sets what the pulses and standings tell the other schedulers.
func (t *Transport) Announce(fitness *wire.Fitness) { t.fitness.Store(fitness) }

// Send implements replica.Environment.
func (t *Transport) Send(to uint64, message *wire.LedgerMessage) {
	switch k := t.routes.Load().byID[to]; {
	case k == nil:
	case isBulk(message):
		k.bulk.send(message)
	case message.GetStanding() == nil || !rpc.IsNarrow():
		k.prompt.send(message)
	case !within(&k.called, narrowStandingPause):
		k.called.Store(new(time.Now()))
		k.prompt.send(message)
	}
}

func isBulk(message *wire.LedgerMessage) bool { return message.GetBulk() || message.GetChunk() != nil }

// Attest implements replica.Environment. The replica asks again if no reply comes.
func (t *Transport) Attest(witness string, attestation *wire.Attestation) {
	k := t.routes.Load().byName[witness]
	if k == nil {
		return
	}
	if rpc.IsNarrow() && (k.calls.Load() > 0 || within(&k.called, narrowWitnessPause)) {
		return
	}
	k.called.Store(new(time.Now()))
	k.calls.Add(1)
	go func() {
		defer k.calls.Add(-1)
		ctx, cancel := context.WithTimeout(context.Background(), witnessTimeout)
		defer cancel()
		if reply, err := wire.NewWitnessClient(k.prompt.path).Attest(ctx, attestation); err == nil {
			t.config.Post(func(r *replica.Replica) { r.Attested(witness, reply) })
		}
	}()
}

// Deliver implements wire.LedgerServer. A scheduler that is not listed here may have a newer list.
func (t *Transport) Deliver(stream wire.Ledger_DeliverServer) error {
	name := rpc.Caller(stream.Context()).Name
	var self uint64 // this stream's number among the sender's prompt ones
	var members lastList
	unpacker := unpacker{receive: stream.Recv}
	for {
		message, err := unpacker.next()
		routes := t.routes.Load()
		k := routes.byName[name]
		if k == nil {
			k = &link{}
		}
		from := k.id
		if err != nil {
			// The end of a stream that has been replaced, or of a bulk one, says nothing about the sender.
			if self != 0 && self == k.streams.Load() {
				k.heard.Store(nil)
				t.config.Post(func(r *replica.Replica) { r.Disconnected(from) })
			}
			return err
		}
		if slices.Contains(routes.members.Retired, name) {
			return stream.SendAndClose(&wire.DeliverResponse{Members: wire.FromMembers(routes.members)})
		}
		if standing := message.GetStanding(); standing != nil {
			members.restore(standing)
		}
		if !isBulk(message) {
			if self == 0 && k.id != 0 {
				self = k.streams.Add(1)
			}
			k.hear(message)
		}
		if !t.config.Receive(from, message) {
			return status.Error(codes.Unavailable, "the ledger has stopped")
		}
	}
}

// A Peer is the news of one scheduler.
type Peer struct {
	cluster.Member
	Up, Synced bool
	Prompt     bool // it has been heard within half a second
	Stuck      bool // entries do not get through to it
	Fitness    *wire.Fitness
	RoundTrip  time.Duration // the network's part
}

// Peers describes every scheduler, in the order of the members. Of this one it gives only the Member.
func (t *Transport) Peers() []Peer {
	routes, silence := t.routes.Load(), upInterval
	if rpc.IsNarrow() {
		silence = narrowUpInterval
	}
	peers := make([]Peer, len(routes.members.Schedulers))
	for i, member := range routes.members.Schedulers {
		peers[i].Member = member
		if k := routes.byID[member.ID]; k != nil && within(&k.heard, silence) {
			peers[i] = Peer{Member: member, Up: true, Synced: k.synced.Load(), Stuck: k.stuck(), Fitness: k.fitness.Load(), RoundTrip: k.prompt.path.RoundTrip()}
			peers[i].Prompt = within(&k.heard, quietInterval)
		}
	}
	return peers
}
