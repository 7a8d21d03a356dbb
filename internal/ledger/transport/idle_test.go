package transport

import (
	"context"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/group"
	"github.com/quarrylabs/quarry/internal/ledger/ledgertest"
	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/ledger/state"
	"github.com/quarrylabs/quarry/internal/ledger/store"
	"github.com/quarrylabs/quarry/internal/ledger/witness"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A route names a lane.
type route struct {
	from, to uint64
	bulk     bool
}

// A trio is three replicas on a perfect network, and a record of what they send.
type trio struct {
	t        *testing.T
	replicas map[uint64]*replica.Replica
	witness  *witness.Server
	pending  []func()
	now      int
	sent     map[route]map[int][]*wire.LedgerMessage // by tick
}

// A seat is one replica's environment.
type seat struct {
	*trio
	id uint64
}

func (seat) Lead(uint64)             {}
func (seat) Follow()                 {}
func (seat) Applied([]state.Outcome) {}
func (seat) Enforce(cluster.Members) {}
func (seat) Suspect()                {}

func (s seat) Send(to uint64, message *wire.LedgerMessage) {
	way, copied := route{s.id, to, isBulk(message)}, proto.CloneOf(message)
	if s.sent[way] == nil {
		s.sent[way] = map[int][]*wire.LedgerMessage{}
	}
	s.sent[way][s.now] = append(s.sent[way][s.now], message)
	s.pending = append(s.pending, func() { s.input(to, func(r *replica.Replica) { r.Receive(s.id, copied) }) })
}

func (s seat) Attest(name string, attestation *wire.Attestation) {
	reply, err := s.witness.Attest(s.t.Context(), attestation)
	if err != nil {
		s.t.Fatal(err)
	}
	s.pending = append(s.pending, func() { s.input(s.id, func(r *replica.Replica) { r.Attested(name, reply) }) })
}

func (g *trio) input(id uint64, do func(*replica.Replica)) {
	do(g.replicas[id])
	if err := g.replicas[id].Flush(); err != nil {
		g.t.Fatal(err)
	}
}

// idleTraffic returns a follower, and what three replicas send in so many ticks once they have settled.
func idleTraffic(t *testing.T, ticks int) (follower uint64, sent map[route]map[int][]*wire.LedgerMessage) {
	const settling = 100
	server, err := witness.Open(vfs.NewMem(), "/witness", new(ledgertest.Machine), 1)
	if err != nil {
		t.Fatal(err)
	}
	g := &trio{t: t, witness: server, replicas: map[uint64]*replica.Replica{}, sent: map[route]map[int][]*wire.LedgerMessage{}}
	members, permit := ledgertest.Founders(3, 1), cluster.PermitFound
	var founders []ledgertest.Founder
	for _, m := range members.Schedulers {
		r, err := replica.Open(replica.Config{
			Name: m.Name, Members: members, Seed: m.ID, LogBytes: 1 << 20,
			Store: store.Config{FS: vfs.NewMem(), Dir: "/ledger", Machine: new(ledgertest.Machine)},
			Clock: new(ledgertest.Machine),
		}, seat{g, m.ID})
		if err != nil {
			t.Fatal(err)
		}
		defer r.Close()
		g.replicas[m.ID], founders = r, append(founders, r.Found)
	}
	for g.now = -settling; g.now < ticks; g.now++ {
		for _, m := range members.Schedulers {
			g.input(m.ID, (*replica.Replica).Tick)
		}
		for ; len(g.pending) > 0; g.pending = g.pending[1:] {
			g.pending[0]()
		}
		permit = ledgertest.Offer(permit, founders)
		if g.now >= 0 && slices.ContainsFunc(members.Schedulers, func(m cluster.Member) bool { return !g.replicas[m.ID].Synced() }) {
			t.Fatalf("a replica is not synced at tick %d", g.now)
		}
	}
	at := slices.IndexFunc(members.Schedulers, func(m cluster.Member) bool { return g.replicas[m.ID].Lead.Term() == 0 })
	return members.Schedulers[at].ID, g.sent
}

// overFullLink feeds a lane with each tick's messages, checks that they arrive, and returns the size of each packet.
func overFullLink(t *testing.T, way route, byTick map[int][]*wire.LedgerMessage, ticks int) (sizes []int) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		l, stream := &lane{prompt: !way.bulk, queue: make(chan *wire.LedgerMessage, queuedMessages)}, make(chan *wire.LedgerMessage, queuedMessages)
		last, ended := time.Now(), make(chan struct{})
		go func() {
			defer close(ended)
			New(Config{}).feed(ctx, l, func() time.Duration { return 2 * time.Second }, func(message *wire.LedgerMessage) error {
				if pause := time.Since(last); l.prompt && pause > group.Silence.Duration()/2 {
					t.Errorf("the lane was silent for %v", pause)
				}
				sizes, last = append(sizes, proto.Size(message)), time.Now()
				stream <- message
				return nil
			})
		}()
		var sent []*wire.LedgerMessage
		for tick := range ticks {
			for _, message := range byTick[tick] {
				sent = append(sent, proto.CloneOf(message))
				l.send(message)
			}
			time.Sleep(replica.TickInterval)
		}
		time.Sleep(time.Second)
		cancel()
		<-ended
		receiver, members, lists := unpackerOf(stream), lastList{}, 0
		for i, want := range sent {
			got, err := receiver.next()
			if standing := got.GetStanding(); standing != nil {
				if standing.GetMembers() != nil {
					lists++
				}
				members.restore(standing)
			}
			if err != nil || lists > 1 || !proto.Equal(got, want) {
				t.Fatalf("message %d is %v, after %d lists of members: %v", i, got, lists, err)
			}
		}
	})
	return sizes
}

func TestIdleTrafficLeavesRoomOnALinkOf32KilobitsASecond(t *testing.T) {
	const linkBytes, seconds = 4000, 10
	const packetBytes, acknowledgementBytes = 66 + 22 + 14, 66 // Ethernet to TCP; TLS; HTTP/2 and gRPC
	const ticks = int(seconds * time.Second / replica.TickInterval)
	follower, sent := idleTraffic(t, ticks)
	received, messages := 0, 0
	for way, byTick := range sent {
		if way.to != follower && way.from != follower {
			continue
		}
		for _, size := range overFullLink(t, way, byTick, ticks) {
			if way.to == follower {
				received += packetBytes + size
			} else {
				received += acknowledgementBytes
			}
		}
		for tick := range ticks {
			messages += len(byTick[tick])
		}
	}
	if received == 0 || received > linkBytes*seconds/2 {
		t.Errorf("an idle follower receives %d bytes a second", received/seconds)
	}
	// Packing would hide more of them. Each way, ten times a second: two peers' standings, and a heartbeat or its answer.
	if messages > 2*10*3*seconds {
		t.Errorf("an idle follower sends and receives %d messages a second", messages/seconds)
	}
}
