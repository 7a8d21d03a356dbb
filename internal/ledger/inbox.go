package ledger

import (
	"sync"

	"github.com/quarrylabs/quarry/internal/ledger/replica"
)

// An inbox queues calls for the replica's goroutine. Posting never blocks. Raft's flow
// control bounds what peers post, and admission, which sees the Backlog, what the scheduler does.
type inbox struct {
	wake   chan struct{}
	closed chan struct{}

	mu    sync.Mutex
	calls []func(*replica.Replica)
}

func newInbox() *inbox { return &inbox{wake: make(chan struct{}, 1), closed: make(chan struct{})} }

// post reports whether the inbox is still open.
func (in *inbox) post(call func(*replica.Replica)) bool {
	select {
	case <-in.closed:
		return false
	default:
	}
	in.mu.Lock()
	in.calls = append(in.calls, call)
	in.mu.Unlock()
	signal(in.wake)
	return true
}

func (in *inbox) deliver(r *replica.Replica) {
	in.mu.Lock()
	calls := in.calls
	in.calls = nil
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
