// Package quorum decides which cache nodes to ask about a batch of blobs, and
// when their answers suffice. It has no I/O, clock or goroutine.
//
// Invariants of a Round:
//   - A node answers at most once for a blob, so two yeses are two different nodes.
//   - A failure domain, which is a node or a zone, has one place in a blob's line, and its yeses count as one.
//   - A failed node never holds a place in line, nor do a blob's first two slow ones: the next stands in.
//     Other slow nodes keep their places until Widen, or a cluster that is busy all over would get
//     every blob on every node.
//   - A slow node is still asked, which is how it shows that it has recovered.
//   - Silence is never taken for a no. A blob is missing only if every node said no, or if all outside
//     one domain did and are intact: a durable blob is in two, so one of those would have said yes.
//     Only an asker who can make the blob again may settle for less: see content.Presumption.
package quorum

import (
	"cmp"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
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
	// Unchecked is the no of a node that has restarted unharmed, but is not yet intact: see repair.State.
	Unchecked
	// Unsure is the no of any other node that is not intact: it may have lost the blob with its disk.
	Unsure
)

// ReplyOf turns a node's word on one blob, and on itself, into a Reply.
func ReplyOf(has, intact, unharmed bool) Reply {
	switch {
	case has:
		return Yes
	case intact:
		return No
	case unharmed:
		return Unchecked
	default:
		return Unsure
	}
}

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
	// Spare says that every blob has gone to enough other nodes too.
	Spare bool
}

// A Round pursues one goal for one batch of blobs.
type Round struct {
	Presumption *content.Presumption // may be nil

	goal        Goal
	table       placement.Table
	marks       []uint64 // by domain: the last pass that marked it
	pass        uint64
	widened     bool
	width, need int
	spares      int      // how many slow nodes may give way, for each blob
	health      []health // by node
	refs        []content.Ref
	owners      []int               // for each blob, the nodes that are first in line
	lines       [][]int             // for each blob that has got past its owners, all the nodes in line
	held        []bool              // for each blob
	replies     []Reply             // for each blob, by node
	idle        func(node int) bool // see AskSpare
	rechecked   []bool              // for each blob: its noes are those of a second pass
}

// NewRound starts a round. Readers with different values of spread begin at different owners.
func NewRound(goal Goal, table placement.Table, refs []content.Ref, spread int) *Round {
	nodes := table.Nodes()
	r := &Round{
		goal: goal, table: table, marks: make([]uint64, nodes),
		width: placement.Owners, need: min(placement.Quorum, nodes), spares: firstSpares,
		health: make([]health, nodes), replies: make([]Reply, len(refs)*nodes), rechecked: make([]bool, len(refs)),
		refs: refs, owners: make([]int, 0, len(refs)*placement.Owners), held: make([]bool, len(refs)),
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
		r.owners = table.AppendOwners(r.owners, refs[blob].Digest)
		order := r.Owners(blob)
		order[0], order[first] = order[first], order[0]
		// Either of the two will do, so the one that is being asked anyway saves a request.
		if goal == Find && nodes > 1 && askedFor[order[1]] > askedFor[order[0]] {
			order[0], order[1] = order[1], order[0]
		}
		askedFor[order[0]]++
	}
	return r
}

// Prefer has a Find ask each blob's first owner that is near, if any, before the others. Call it before Next.
func (r *Round) Prefer(near func(node int) bool) {
	for blob := 0; r.goal == Find && blob < r.blobs(); blob++ {
		owners := r.Owners(blob)
		if at := slices.IndexFunc(owners, near); at > 0 {
			owners[0], owners[at] = owners[at], owners[0]
		}
	}
}

// BeginsAtSlow reports whether a Find would ask a slow node first for some blob, and so another beside it.
func (r *Round) BeginsAtSlow() bool {
	for blob := 0; r.goal == Find && blob < r.blobs(); blob++ {
		if r.health[r.Owners(blob)[0]] == slow {
			return true
		}
	}
	return false
}

// PutSlowLast has a Find ask a blob's slow owners only after its others. Call it before Next.
func (r *Round) PutSlowLast() {
	for blob := range r.blobs() {
		slices.SortStableFunc(r.Owners(blob), func(a, b int) int { return cmp.Compare(r.health[a], r.health[b]) })
	}
}

// AskSpare has the first requests go to one more owner of each blob than the goal needs, if that one is idle.
// So one slow node costs no time. Call it before Next.
func (r *Round) AskSpare(idle func(node int) bool) { r.idle = idle }

// AskAllOwners has a Find ask each blob's owners at once. In turn, a few missing blobs take three round trips and
// about seven requests, since each has an order of its own. Call it before Next.
func (r *Round) AskAllOwners() { r.width = placement.Owners }

// AskOneOwner has a Check take the yes or no of one node for each blob. Call it before Next.
func (r *Round) AskOneOwner() { r.width, r.need = 1, 1 }

// Next returns the requests to send now. Each must end in Answer, Fail or Recall, if it ends.
func (r *Round) Next() []Request {
	requests := make([]Request, len(r.health))
	ask := func(node, blob int, spare bool) {
		if replies := r.repliesOf(blob); replies[node] == unasked && r.health[node] != failed {
			if requests[node].Blobs == nil {
				requests[node] = Request{node, make([]int, 0, (r.blobs()-blob)*r.width/len(r.health)), true}
			}
			replies[node], requests[node].Blobs = asked, append(requests[node].Blobs, blob)
			requests[node].Spare = requests[node].Spare && spare
		}
	}
	for blob := range r.blobs() {
		if r.Held(blob) {
			continue
		}
		// Between two noes, repair may have copied the blob to the node that gave the first, and so
		// let the other become intact without it. After a pass in which all were intact, it cannot.
		if r.goal == Find && !r.rechecked[blob] && (r.ruledOut(blob) || r.silent(blob) == 0 && r.blobsMove()) {
			r.forgetNoes(blob)
			r.rechecked[blob] = true
		}
		replies, placed, spares := r.repliesOf(blob), 0, r.spares
		if r.goal == Find && r.goesWide() {
			spares = len(r.health)
		}
		r.unmark() // a Find marks the domains that have given way, and the others those that hold a place
		for place, line := 0, r.Owners(blob); place < len(r.health); place++ {
			if place == len(line) {
				line = r.line(blob)
			}
			node := line[place]
			if r.goal != Find && r.marked(node) {
				continue
			}
			ask(node, blob, false)
			switch overdue := replies[node] == asked && r.health[node] == slow; {
			case overdue && r.marked(node): // a whole zone gives way as one node would
			case overdue && spares > 0:
				if spares--; r.goal == Find {
					r.mark(node)
				}
			case r.holdsPlace(node, replies[node]):
				placed++
				r.mark(node)
			}
			if placed == r.width {
				break
			}
		}
		if owners := r.Owners(blob); r.idle != nil && r.width < len(owners) && r.idle(owners[r.width]) {
			ask(owners[r.width], blob, true)
		}
	}
	r.idle = nil
	return slices.DeleteFunc(requests, func(request Request) bool { return request.Blobs == nil })
}

func (r *Round) holdsPlace(node int, reply Reply) bool {
	switch reply {
	case Yes:
		return true
	case No, Unchecked, Unsure:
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
	if r.repliesOf(blob)[node] = reply; needed {
		r.held[blob] = r.hasEnoughYeses(blob)
	}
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

// Recall takes back a request, and reports so, if each of its blobs is held, or will be once the prompt nodes that are
// earlier in line have answered. The request must then end in neither Answer nor Fail.
func (r *Round) Recall(request Request) bool {
	for _, blob := range request.Blobs {
		order, replies := r.line(blob), r.repliesOf(blob)
		earlier := order[:slices.Index(order, request.Node)]
		counts := func(node int) bool {
			hopeful := replies[node] == Yes || replies[node] == asked && r.health[node] == prompt
			return hopeful && slices.Contains(earlier, node)
		}
		if !r.Held(blob) && r.domains(counts) < r.need {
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
	r.spares, r.widened = r.spares+1, true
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
		if reply >= No {
			replies[node] = unasked
		}
	}
}

// Overdue counts the domains in which a slow node owes an answer about a blob that is not yet held.
func (r *Round) Overdue() int {
	return r.domains(func(node int) bool {
		for blob := 0; r.health[node] == slow && blob < r.blobs(); blob++ {
			if r.repliesOf(blob)[node] == asked && !r.Held(blob) {
				return true
			}
		}
		return false
	})
}

// Doubtful reports whether a blob is undecided that some node, which is not intact, lacks.
func (r *Round) Doubtful() bool {
	for blob := range r.blobs() {
		if slices.Max(r.repliesOf(blob)) > No && !r.decided(blob) {
			return true
		}
	}
	return false
}

// Owners returns the nodes that are first in a blob's line.
func (r *Round) Owners(blob int) []int {
	count := min(placement.Owners, len(r.health))
	return r.owners[blob*count:][:count]
}

// line returns all nodes in a blob's line. The order of its owners must no longer change.
func (r *Round) line(blob int) []int {
	if r.lines == nil {
		r.lines = make([][]int, r.blobs())
	}
	line := r.lines[blob]
	if line == nil {
		line = r.table.AppendOrder(nil, r.refs[blob].Digest)
		copy(line, r.Owners(blob))
		r.lines[blob] = line
	}
	return line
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

// Held reports whether nodes of enough domains said yes.
func (r *Round) Held(blob int) bool { return r.held[blob] }

func (r *Round) hasEnoughYeses(blob int) bool {
	first := -1
	for node, reply := range r.repliesOf(blob) {
		if reply != Yes {
			continue
		}
		if first < 0 {
			first = r.table.Domain(node)
		}
		if r.need == 1 || r.table.Domain(node) != first {
			return true
		}
	}
	return false
}

// Decided reports whether the round may end. If that rests on a presumption, it notes so. Call it after Next.
func (r *Round) Decided() bool {
	for blob := range r.blobs() {
		if !r.decided(blob) {
			return false
		}
	}
	for blob := 0; r.goal == Find && r.Presumption != nil && blob < r.blobs(); blob++ {
		if r.Presumption.OnSilence != nil && !r.Held(blob) {
			r.Presumption.OnSilence(r.silent(blob))
		}
		if silent := r.silent(blob); !r.Held(blob) && silent > 0 && !r.proved(blob) {
			r.Presumption.Note(silent > 1)
			if replies := r.repliesOf(blob); r.domains(func(n int) bool { return replies[n] < No || replies[n] == Unsure }) > 1 {
				r.Presumption.Weak.Store(true)
			}
		}
	}
	return true
}

func (r *Round) decided(blob int) bool {
	replies := r.repliesOf(blob)
	switch {
	case r.Held(blob):
		return true
	case r.goal == Check:
		answered := func(node int) bool { return replies[node] > asked }
		hopeful := func(node int) bool { return replies[node] == Yes || replies[node] == asked && r.health[node] == prompt }
		return r.domains(answered) >= r.need && r.domains(hopeful) < r.need
	case r.goal == Find:
		return r.silent(blob) == 0 && (r.rechecked[blob] || !r.blobsMove()) || r.rechecked[blob] && r.ruledOut(blob)
	default:
		return false
	}
}

// blobsMove reports whether a node may shed a blob between two noes. Its owners have it by then, so a second pass finds it.
func (r *Round) blobsMove() bool { return len(r.health) > placement.Owners }

// ruledOut reports whether some nodes are slow or failed, all others lack the blob, and it is of no use to wait.
func (r *Round) ruledOut(blob int) bool {
	for node, reply := range r.repliesOf(blob) {
		if reply == Yes || reply <= asked && r.health[node] == prompt {
			return false
		}
	}
	silent := r.silent(blob)
	return silent > 0 && silent < len(r.health) && (r.proved(blob) || r.mayPresume(blob, silent))
}

// proved reports whether all nodes outside one domain lack the blob, and are intact.
func (r *Round) proved(blob int) bool {
	replies := r.repliesOf(blob)
	return r.domains(func(node int) bool { return replies[node] != No }) <= 1
}

// mayPresume does without one node at once, and without more only if the others could store the blob again.
func (r *Round) mayPresume(blob, silent int) bool {
	if silent == 1 {
		return r.Presumption != nil && r.Presumption.OnlyWideWhile == nil
	}
	replies := r.repliesOf(blob)
	return r.goesWide() && r.domains(func(node int) bool { return replies[node] > asked }) >= placement.Quorum
}

// goesWide reports whether the round may pass over all slow nodes. It waits first, since a busy cluster looks the same.
func (r *Round) goesWide() bool {
	p := r.Presumption
	return p != nil && (r.widened || p.Wide.Load()) && (p.OnlyWideWhile == nil || p.OnlyWideWhile())
}

// silent counts the nodes that have not replied about a blob.
func (r *Round) silent(blob int) (count int) {
	for _, reply := range r.repliesOf(blob) {
		if reply <= asked {
			count++
		}
	}
	return count
}

// domains counts those in which a node passes a test, which must leave the marks alone.
func (r *Round) domains(test func(node int) bool) (count int) {
	r.unmark()
	for node := range r.health {
		if !r.marked(node) && test(node) {
			r.mark(node)
			count++
		}
	}
	return count
}

func (r *Round) unmark()              { r.pass++ }
func (r *Round) mark(node int)        { r.marks[r.table.Domain(node)] = r.pass }
func (r *Round) marked(node int) bool { return r.marks[r.table.Domain(node)] == r.pass }

func (r *Round) blobs() int { return len(r.refs) }

func (r *Round) repliesOf(blob int) []Reply {
	return r.replies[blob*len(r.health):][:len(r.health)]
}
