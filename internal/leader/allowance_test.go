package leader_test

import (
	"testing"
	"time"
)

func TestWaitingStepsFitTheSmallestScheduler(t *testing.T) {
	const small = 64 << 20
	h, follower := busyGroup(t, 2)
	allowance := func() (bytes int64) {
		h.wait(time.Second)
		for _, orders := range h.peers[0].orders {
			if orders.Allowance != 0 {
				bytes = orders.Allowance
			}
		}
		return bytes
	}
	if got := allowance(); got != 1<<30/2 {
		t.Errorf("beside a scheduler that tells no memory, one of two may take %d bytes", got)
	}
	if follower.memory = small; allowance() != small/2 {
		t.Errorf("beside a scheduler with %d bytes, one of two may take %d", small, allowance())
	}
	h.DisconnectEvaluator(follower.evaluator, follower)
	if h.peers = h.peers[:1]; allowance() != small/2 {
		t.Errorf("while that restarts, one may take %d", allowance())
	}
	if h.members.Remove("follower"); allowance() == small/2 {
		t.Error("a scheduler that was removed still counts")
	}
}
