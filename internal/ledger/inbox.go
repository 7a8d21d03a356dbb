package ledger

import (
	"sync"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// maxInboxBytes bounds the messages that wait while the replica is stalled. It is many times what Raft has in flight.
	maxInboxBytes = 32 << 20
	// messageOverhead is about what a message takes in memory beyond its encoding.
	messageOverhead = 512
)

// An inbox queues calls for the replica's goroutine. Posting never blocks. Admission, which sees the Backlog, bounds what the scheduler posts.
type inbox struct {
	wake   chan struct{}
	closed chan struct{}

	mu    sync.Mutex
	calls []func(*replica.Replica) // in the order of their arrival
	bytes int                      // of the messages among them
}

func newInbox() *inbox { return &inbox{wake: make(chan struct{}, 1), closed: make(chan struct{})} }

// post reports whether the inbox is still open.
func (in *inbox) post(call func(*replica.Replica)) bool { return in.put(call, 0) }

// receive is post for a peer's message, which is lost if the inbox is full.
func (in *inbox) receive(from uint64, message *wire.LedgerMessage) bool {
	return in.put(func(r *replica.Replica) { r.Receive(from, message) }, proto.Size(message)+messageOverhead)
}

func (in *inbox) put(call func(*replica.Replica), bytes int) bool {
	select {
	case <-in.closed:
		return false
	default:
	}
	in.mu.Lock()
	if bytes == 0 || in.bytes < maxInboxBytes {
		in.calls, in.bytes = append(in.calls, call), in.bytes+bytes
	}
	in.mu.Unlock()
	signal(in.wake)
	return true
}

func (in *inbox) deliver(r *replica.Replica) {
	in.mu.Lock()
	calls := in.calls
	in.calls, in.bytes = nil, 0
	in.mu.Unlock()
	for _, call := range calls {
		call(r)
	}
}

func (in *inbox) close() { close(in.closed) }

// signal leaves a token in a channel of capacity one.
func signal(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}
