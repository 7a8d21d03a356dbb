package rpc

import (
	"log/slog"
	"maps"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/trust"
)

// refusalMemory outlasts the pause between a refused node's attempts.
const refusalMemory = 5 * time.Second

type refusal struct {
	reason string
	at     time.Time
}

// recent is the process's, since its many connections, in and out, share one log and one status.
var recent = struct {
	sync.Mutex
	refusals map[trust.Identity]refusal
	logged   bool
}{refusals: map[trust.Identity]refusal{}}

// noteRefusal remembers why a peer was turned away, and returns that. A node logs it, once while it lasts.
func noteRefusal(peer trust.Identity, reason error) error {
	recent.Lock()
	defer recent.Unlock()
	if last, known := recent.refusals[peer]; !known || time.Since(last.at) > refusalMemory {
		maps.DeleteFunc(recent.refusals, func(_ trust.Identity, r refusal) bool { return time.Since(r.at) > refusalMemory })
		if recent.logged {
			slog.Warn("refusing a peer", "reason", reason)
		}
	}
	recent.refusals[peer] = refusal{reason.Error(), time.Now()}
	return reason
}

// LogRefusals makes the process log the peers that it refuses. It is for nodes: a command reports its error.
func LogRefusals() {
	recent.Lock()
	defer recent.Unlock()
	recent.logged = true
}

// RefusedNodes returns the nodes that this process has turned away in the last few seconds, and why.
func RefusedNodes() map[trust.Identity]string {
	recent.Lock()
	defer recent.Unlock()
	nodes := map[trust.Identity]string{}
	for peer, r := range recent.refusals {
		if peer.Role.IsNode() && time.Since(r.at) <= refusalMemory {
			nodes[peer] = r.reason
		}
	}
	return nodes
}
