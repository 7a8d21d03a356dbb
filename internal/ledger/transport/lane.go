package transport

import (
	"cmp"
	"context"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	queuedMessages = 4096
	redialInterval = 20 * time.Millisecond
)

// A lane is one connection to a member, and the messages that wait for it.
type lane struct {
	path   *rpc.Path
	queue  chan *wire.LedgerMessage
	prompt bool
	opened atomic.Pointer[time.Time] // its latest stream
}

// send drops the message if the queue is full.
func (l *lane) send(message *wire.LedgerMessage) {
	select {
	case l.queue <- message:
	default:
	}
}

// carry sends a lane's messages until ctx ends.
func (t *Transport) carry(ctx context.Context, l *lane) {
	for ctx.Err() == nil {
		t.stream(ctx, l)
		time.Sleep(redialInterval)
		for range len(l.queue) {
			<-l.queue // stale by now
		}
	}
}

// stream sends a lane's messages until its connection breaks.
func (t *Transport) stream(ctx context.Context, l *lane) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	stream, err := wire.NewLedgerClient(l.path).Deliver(ctx)
	if err != nil {
		return
	}
	l.opened.Store(new(time.Now()))
	pulses := time.NewTicker(pulseInterval)
	defer pulses.Stop()
	if !l.prompt {
		pulses.Stop()
	}
	var members lastList
	var packer packer
	var link congestion
	for err == nil {
		select {
		case message := <-l.queue:
			if message.GetBulk() {
				if hold := link.hold(time.Now(), l.path.RoundTrip); hold > 0 {
					if len(l.queue) == 0 && len(message.GetRaft()) < packBytes {
						time.Sleep(hold)
					}
					if message, err = packer.pack(message, l.queue); err != nil {
						return
					}
				}
			}
			if standing := message.GetStanding(); standing != nil { // it serves as a pulse
				members.omit(standing)
				message.Fitness = t.fitness.Load()
				pulses.Reset(pulseInterval)
			}
			err = stream.Send(message)
		case <-pulses.C:
			if !t.Stalled() {
				err = stream.Send(&wire.LedgerMessage{Fitness: t.fitness.Load()})
			}
		case <-ctx.Done():
			return
		}
	}
	if farewell, err := stream.CloseAndRecv(); err == nil {
		t.config.Post(func(r *replica.Replica) { r.Learn(farewell.GetMembers()) })
	}
}

// A lastList is the list of members that one stream last carried. Repeating it in
// every standing would be most of what an idle link carries.
type lastList struct{ members *wire.MemberList }

func (l *lastList) omit(standing *wire.PeerStanding) {
	if standing.GetMembers() == l.members {
		standing.Members = nil
	} else {
		l.members = standing.GetMembers()
	}
}

func (l *lastList) restore(standing *wire.PeerStanding) {
	l.members = cmp.Or(standing.GetMembers(), l.members)
	standing.Members = l.members
}
