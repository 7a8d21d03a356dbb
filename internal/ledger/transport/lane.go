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
	// queuedMessages is four times what Raft may have in flight to one follower.
	queuedMessages = 4096
	// redialInterval is under a tick, so a member that returns misses no heartbeat for it.
	redialInterval = 20 * time.Millisecond
)

// A lane is one connection to a member, and the messages that wait for it.
type lane struct {
	path   *rpc.Path
	queue  chan *wire.LedgerMessage // up to queuedMessages; nil for a cache node
	prompt bool                     // or else it is the bulk one
	link   congestion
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
	if t.feed(ctx, l, l.path.RoundTrip, stream.Send); ctx.Err() != nil {
		return
	}
	if farewell, err := stream.CloseAndRecv(); err == nil {
		t.config.Post(func(r *replica.Replica) { r.Learn(farewell.GetMembers()) })
	}
}

// feed sends a lane's messages and pulses on one stream, until that fails or ctx ends.
func (t *Transport) feed(ctx context.Context, l *lane, roundTrip func() time.Duration, send func(*wire.LedgerMessage) error) {
	pulses := time.NewTicker(pulseInterval)
	defer pulses.Stop()
	if !l.prompt {
		pulses.Stop()
	}
	var members lastList
	complete := func(message *wire.LedgerMessage) {
		if standing := message.GetStanding(); standing != nil { // it serves as a pulse
			members.omit(standing)
			message.Fitness = t.fitness.Load()
			pulses.Reset(pulseInterval)
		}
	}
	packer := packer{complete: complete}
	for sent := (time.Time{}); ; sent = time.Now() {
		message := t.next(ctx, l, pulses.C)
		if message == nil {
			return
		}
		var err error
		hold := l.link.hold(time.Now(), roundTrip)
		if l.prompt && rpc.IsNarrow() {
			hold = narrowHold
		}
		if hold == 0 || message.GetChunk() != nil {
			complete(message)
		} else {
			if len(message.GetRaft()) < packBytes && (l.prompt || len(l.queue) == 0) {
				time.Sleep(hold - time.Since(sent))
			}
			message, err = packer.pack(message, l.queue)
		}
		if err != nil || send(message) != nil {
			return
		}
	}
}

// next returns a lane's next message or pulse, or nil once ctx ends.
func (t *Transport) next(ctx context.Context, l *lane, pulses <-chan time.Time) *wire.LedgerMessage {
	for {
		select {
		case message := <-l.queue:
			return message
		case <-pulses:
			if !t.Stalled() {
				return &wire.LedgerMessage{Fitness: t.fitness.Load()}
			}
		case <-ctx.Done():
			return nil
		}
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
