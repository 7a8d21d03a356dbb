// Package quorum decides which cache nodes to ask about a batch of blobs, and
// when their answers suffice. It has no I/O, clock or goroutine.
//
// Invariants of a Round:
//   - A node answers at most once for a blob, so two yeses are two different nodes.
//   - A failed node never holds a place in line, nor do a blob's first two slow ones: the next stands in.
//     Other slow nodes keep their places until Widen, or a cluster that is busy all over would get
//     every blob on every node.
//   - A slow node is still asked, which is how it shows that it has recovered.
//   - Silence is never taken for a no. A blob is missing only if every node said no, or if all but
//     one did and are intact: a durable blob has two holders, so one of those would have said yes.
//     Only an asker who can make the blob again may settle for less: see content.Presumption.
package quorum

import (
	"slices"

	"github.com/quarrylabs/quarry/internal/cache/placement"
	"github.com/quarrylabs/quarry/internal/content"
)

// firstSpares lets a round get past two bad nodes without a wait.
const firstSpares = 2

// A Goal is what a Round wants for each blob.
type Goal uint8

// The goals.
const (
	// Write sends a blob to a quorum: its first owners. Repair brings it to the last, in bulk.
	Write Goal = iota
	// WriteOnce sends a blob to its first owner, which puts it in a bucket that all nodes share.
	WriteOnce
	// Check asks a blob's owners whether a quorum has it. A wrong no costs only a write.
	Check
	// Find asks one node after another until one has the blob.
	Find
)

// A Reply is what one node said of one blob.
type Reply uint8

// The replies.
const (
	unasked Reply = iota
	asked
	Yes
	No
	// Unsure is the no of a node that is not intact: it may have lost the blob with its disk.
	Unsure
)

type health uint8

const (
	prompt health = iota
	slow
	failed
)

// A Request asks one node about some of a Round's blobs, by index.
type Request struct {
	Node  int
	Blobs []int
}

// A Round pursues one goal for one batch of blobs.
type Round struct {
	Presumption *content.Presumption // may be nil

	goal        Goal
	width, need int
	spares      int      // how many slow nodes may give way, for each blob
	health      []health // by node
	orders      []int    // for each blob, the nodes in line
	replies     []Reply  // for each blob, by node
	rechecked   []bool   // for each blob: its noes are those of a second pass
}

// NewRound starts a round. Readers with different values of spread begin at different owners.
func NewRound(goal Goal, table placement.Table, refs []content.Ref, spread int) *Round {
	nodes := table.Nodes()
	r := &Round{
		goal: goal, width: placement.Owners, need: min(placement.Quorum, nodes), spares: firstSpares,
		health: make([]health, nodes), orders: make([]int, 0, len(refs)*nodes), replies: make([]Reply, len(refs)*nodes),
		rechecked: make([]bool, len(refs)),
	}
	first := spread % r.need // the last owner may not have a new blob yet
	switch goal {
	case Write:
		r.width = r.need
	case WriteOnce:
		r.width, r.need, first = 1, 1, 0
	case Find:
		r.width, r.need = 1, 1
	}
	askedFor := make([]int, nodes)
	for blob := range refs {
		r.orders = table.AppendOrder(r.orders, refs[blob].Digest)
		order := r.orders[blob*nodes:]
		order[0], order[first] = order[first], order[0]
		// Either of the two will do, so the one that is being asked anyway saves a request.
		if goal == Find && nodes > 1 && askedFor[order[1]] > askedFor[order[0]] {
			order[0], order[1] = order[1], order[0]
		}
		askedFor[order[0]]++
	}
	return r
}

// Next returns the requests to send now. Each must end in Answer, Fail or Recall, if it ends.
func (r *Round) Next() []Request {
	requests := make([]Request, len(r.health))
	for blob := range r.blobs() {
		if r.Held(blob) {
			continue
		}
		// Between two noes, repair may have copied the blob to the node that gave the first, and so
		// let the other become intact without it. After a pass in which all were intact, it cannot.
		if r.goal == Find && !r.rechecked[blob] && r.ruledOut(blob) {
			r.forgetNoes(blob)
			r.rechecked[blob] = true
		}
		replies, placed, spares := r.repliesOf(blob), 0, r.spares
		for _, node := range r.orders[blob*len(r.health):][:len(r.health)] {
			if replies[node] == unasked && r.health[node] != failed {
				if requests[node].Blobs == nil {
					requests[node] = Request{node, make([]int, 0, (r.blobs()-blob)*r.width/len(r.health))}
				}
				replies[node], requests[node].Blobs = asked, append(requests[node].Blobs, blob)
			}
			if replies[node] == asked && r.health[node] == slow && spares > 0 {
				spares--
			} else if r.holdsPlace(node, replies[node]) {
				placed++
			}
			if placed == r.width {
				break
			}
		}
	}
	return slices.DeleteFunc(requests, func(request Request) bool { return request.Blobs == nil })
}

func (r *Round) holdsPlace(node int, reply Reply) bool {
	switch reply {
	case Yes:
		return true
	case No, Unsure:
		return r.goal == Check
	case asked:
		return r.health[node] != failed
	default:
		return false
	}
}

// Answer records a node's reply for one blob. It reports whether the round relies on that reply.
func (r *Round) Answer(node, blob int, reply Reply) bool {
	needed := reply == Yes && !r.Held(blob)
	r.repliesOf(blob)[node] = reply
	return needed
}

// Slow records that a node is overdue, or was lately.
func (r *Round) Slow(node int) { r.health[node] = max(r.health[node], slow) }

// Recover records that a slow node is none after all. It reports whether that is news.
func (r *Round) Recover(node int) bool {
	if r.health[node] != slow {
		return false
	}
	r.health[node] = prompt
	return true
}

// Recall takes back a request of a Find, and reports so, if each of its blobs is held or awaited from a prompt node earlier in line.
// The request must then end in neither Answer nor Fail.
func (r *Round) Recall(request Request) bool {
	for _, blob := range request.Blobs {
		order, replies := r.orders[blob*len(r.health):][:len(r.health)], r.repliesOf(blob)
		awaited := func(node int) bool { return replies[node] == asked && r.health[node] == prompt }
		if r.goal != Find || !r.Held(blob) && !slices.ContainsFunc(order[:slices.Index(order, request.Node)], awaited) {
			return false
		}
	}
	for _, blob := range request.Blobs {
		r.repliesOf(blob)[request.Node] = unasked
	}
	return true
}

// Widen is for a round that has long had no answer. One more slow node may give way, and those that
// lacked a blob are asked again, since repair may have brought it from a node that is silent only to the asker.
func (r *Round) Widen() {
	r.spares++
	for blob := 0; r.goal == Find && blob < r.blobs(); blob++ {
		if !r.decided(blob) {
			r.forgetNoes(blob)
			r.rechecked[blob] = false
		}
	}
}

func (r *Round) forgetNoes(blob int) {
	replies := r.repliesOf(blob)
	for node, reply := range replies {
		if reply == No || reply == Unsure {
			replies[node] = unasked
		}
	}
}

// Overdue counts the slow nodes that owe an answer about a blob which is not yet held.
func (r *Round) Overdue() (count int) {
	for node, health := range r.health {
		for blob := 0; health == slow && blob < r.blobs(); blob++ {
			if r.repliesOf(blob)[node] == asked && !r.Held(blob) {
				count++
				break
			}
		}
	}
	return count
}

// Doubtful reports whether a blob is undecided that some node, which is not intact, lacks.
func (r *Round) Doubtful() bool {
	for blob := range r.blobs() {
		if count, _ := r.tally(blob); count[Unsure] > 0 && !r.decided(blob) {
			return true
		}
	}
	return false
}

// Owners returns the nodes that are first in a blob's line.
func (r *Round) Owners(blob int) []int {
	return r.orders[blob*len(r.health):][:min(placement.Owners, len(r.health))]
}

// Fail records that a request will get no answer. Its node is left alone until Retry.
func (r *Round) Fail(request Request) {
	r.health[request.Node] = failed
	for _, blob := range request.Blobs {
		r.repliesOf(blob)[request.Node] = unasked
	}
}

// Retry lets failed nodes be asked again.
func (r *Round) Retry() {
	for node := range r.health {
		r.health[node] = min(r.health[node], slow)
	}
}

// Held reports whether enough nodes said yes.
func (r *Round) Held(blob int) bool {
	yes := 0
	for _, reply := range r.repliesOf(blob) {
		if reply == Yes {
			yes++
		}
	}
	return yes >= r.need
}

// Decided reports whether the round may end. If that rests on a presumption, it notes so. Call it after Next.
func (r *Round) Decided() bool {
	for blob := range r.blobs() {
		if !r.decided(blob) {
			return false
		}
	}
	for blob := 0; r.goal == Find && r.Presumption != nil && blob < r.blobs(); blob++ {
		if count, _ := r.tally(blob); count[Yes] == 0 && count[Unsure] > 0 && count[No]+count[Unsure] < len(r.health) {
			r.Presumption.Made.Store(true)
		}
	}
	return true
}

func (r *Round) decided(blob int) bool {
	count, awaited := r.tally(blob)
	noes := count[No] + count[Unsure]
	switch {
	case count[Yes] >= r.need:
		return true
	case r.goal == Check:
		return count[Yes]+noes >= r.need && count[Yes]+awaited < r.need
	case r.goal == Find:
		return noes == len(r.health) || r.rechecked[blob] && r.ruledOut(blob)
	default:
		return false
	}
}

// ruledOut reports whether one node is slow or failed, and all others lack the blob and are intact, or presumed to be.
func (r *Round) ruledOut(blob int) bool {
	replies := r.repliesOf(blob)
	last := slices.IndexFunc(replies, func(reply Reply) bool { return reply != No && (reply != Unsure || r.Presumption == nil) })
	if last < 0 || replies[last] > asked || r.health[last] == prompt {
		return false
	}
	count, _ := r.tally(blob)
	if r.Presumption != nil {
		count[No] += count[Unsure]
	}
	return count[No] > 0 && count[No] == len(replies)-1
}

// tally counts a blob's replies by kind, and the prompt nodes that owe one.
func (r *Round) tally(blob int) (count [Unsure + 1]int, awaited int) {
	for node, reply := range r.repliesOf(blob) {
		count[reply]++
		if reply == asked && r.health[node] == prompt {
			awaited++
		}
	}
	return count, awaited
}

func (r *Round) blobs() int { return len(r.replies) / len(r.health) }

func (r *Round) repliesOf(blob int) []Reply {
	return r.replies[blob*len(r.health):][:len(r.health)]
}
