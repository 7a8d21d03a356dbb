package cache

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/quarrylabs/quarry/internal/cache/chunk"
	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/cache/storage"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/internal/rpc"
	"github.com/quarrylabs/quarry/internal/stack"
)

const (
	// Waits are counted in ticks, so a process that was itself paused blames no node.
	// Ticks lengthen with a round's age, so that many waiting rounds add little to an overload.
	minTick = 10 * time.Millisecond
	maxTick = 200 * time.Millisecond
	// The pause before failed nodes are asked again doubles between these. It begins short, for a connection that only
	// needs to be made again, and stays short enough for a node's return to be noticed within a second.
	minRetryDelay = 20 * time.Millisecond
	maxRetryDelay = 500 * time.Millisecond
	// widenTime is how long a round goes without an answer before it supposes one more node to be out.
	widenTime = 4 * time.Second
	// leastProofWait lets a reader ask twice more.
	leastProofWait = 2 * widenTime
	// hastyPatience is how long a call in haste bears links on which nothing moves.
	hastyPatience = 3500 * time.Millisecond
)

var (
	errMalformedAnswer = errors.New("its answer does not fit the question")
	errZone            = errors.New("its receipts do not count: it has another list of zones")
	// A node that is cut from the whole cluster, but not from this client, stamps with a period that is long past.
	errBehind = errors.New("its receipts are too old to count: it has lost touch with the cluster")
)

// A question is what a round asks of nodes. T is what comes with a yes.
type question[T any] struct {
	goal quorum.Goal
	refs []content.Ref
	// turn varies the node that is asked first, so that a blob's chunks come over several connections.
	turn int
	// doubted says that the blobs may well be missing, and that an answer has no bytes.
	doubted bool
	// glancing has a Check take one owner's word.
	glancing bool
	// grace is how long a request may take before it can be overdue.
	grace time.Duration
	// weight returns the bytes in memory that one blob adds to a request. It may be nil.
	weight func(content.Ref) int64
	// ask puts the question to f.node, for f.Blobs. It may outlive the round.
	ask func(ctx context.Context, f *flight) (answer[T], error)
	// revocable says that a request's bytes move only once the node gets to it.
	revocable bool
	// urgent says that a spare request is worth its cost.
	urgent bool
	// receipts, if not nil, collects the nodes whose yes was relied on.
	receipts *receipts
}

// An answer has a reply, and perhaps a value, for each blob of a flight.
type answer[T any] struct {
	replies     []quorum.Reply
	values      []T
	incarnation uint64
	period      content.Period
	tally       uint64
	zone        string
	unread      bool // some no is for a blob that the node has, but cannot read for now
}

// An outcome is what a round found out about one blob.
type outcome[T any] struct {
	held  bool
	value T
}

// A sourceError is the uploader's own trouble, which no other node would cure.
type sourceError struct{ error }

type landing[T any] struct {
	flight *flight
	answer answer[T]
	err    error
}

// A round drives a quorum.Round with real requests and time.
type round[T any] struct {
	question[T]
	group
	client   *Client
	view     *view
	state    *quorum.Round
	outcomes []outcome[T]
	flights  map[*flight]bool
	landings chan landing[T]
	over     chan struct{}

	failures   []error         // each node's latest
	longest    []time.Duration // that a request to each node has lasted
	hasty      bool
	backdate   content.Period
	replacing  bool          // the asker can make a blob again
	unread     bool          // some answer was
	moving     bool          // a timely request is getting on
	idle       time.Duration // since the last progress
	silence    time.Duration // since the last progress, or sign of life from a node at work
	quiet      time.Duration // since the last progress, answer or widening
	retryDelay time.Duration
	sinceRetry time.Duration
}

func (q question[T]) pursueIn(ctx context.Context, c *Client, v *view) ([]outcome[T], error) {
	g := v.groupFor(q.goal)
	r := &round[T]{
		question: q, group: g, client: c, view: v, state: quorum.NewRound(q.goal, g.table, q.refs, c.spread+q.turn),
		outcomes: make([]outcome[T], len(q.refs)), flights: map[*flight]bool{},
		landings: make(chan landing[T]), over: make(chan struct{}),
		failures: make([]error, len(g.nodes)), longest: make([]time.Duration, len(g.nodes)), retryDelay: minRetryDelay,
	}
	r.state.Presumption, r.hasty = content.PresumptionOf(ctx), content.IsInHaste(ctx)
	r.backdate = content.TermsOf(ctx).Backdate
	r.replacing = r.state.Presumption != nil || content.Replaces(ctx)
	if zone := c.roster.Zone(); zone != "" {
		r.state.Prefer(func(node int) bool { return g.listed[node].Zone == zone })
	}
	if q.doubted {
		r.state.AskAllOwners()
	} else if q.glancing {
		r.state.AskOneOwner()
	}
	if content.AwaitsProof(ctx) {
		r.idle = g.waitedFor(c.patience)
	}
	suspects := g.suspects()
	for _, suspect := range suspects {
		r.state.Slow(suspect)
	}
	if len(suspects) > 0 && r.state.BeginsAtSlow() && !c.mayAskTwice(q.readBytes()) {
		r.state.PutSlowLast()
	}
	if q.urgent {
		r.askSpare()
	}
	err := r.run(ctx)
	lacking := func(o outcome[T]) bool { return !o.held }
	if err == nil && r.unread && r.state.Presumption != nil && slices.ContainsFunc(r.outcomes, lacking) {
		r.state.Presumption.Note(false)
		r.state.Presumption.Weak.Store(true)
	}
	close(r.over)
	for f := range r.flights {
		if c.settle(f); err != nil || q.revocable && f.weight > bulkyWeight && (!q.urgent || q.goal != quorum.Write) {
			f.cancel()
		} else {
			f.abandon()
		}
	}
	return r.outcomes, err
}

// readBytes returns the bytes that the answers bring in, if each blob is asked for once.
func (q question[T]) readBytes() (bytes int64) {
	for i := 0; q.goal == quorum.Find && q.weight != nil && i < len(q.refs); i++ {
		bytes += q.weight(q.refs[i])
	}
	return bytes
}

func (r *round[T]) run(ctx context.Context) error {
	tick, age := minTick, time.Duration(0)
	timer := time.NewTimer(tick)
	defer timer.Stop()
	for ctx.Err() == nil {
		for _, request := range r.state.Next() {
			r.launch(request)
		}
		if r.state.Decided() {
			return nil
		}
		if r.impatient() && !r.moving {
			if r.full() {
				return fmt.Errorf("%w: %w: %w", content.ErrUnavailable, ErrFull, r.explain())
			}
			return fmt.Errorf("%w: no progress for %v: %w", content.ErrUnavailable, r.client.patience, r.explain())
		}
		if r.hasty && r.silence >= hastyPatience {
			return fmt.Errorf("%w: out of reach for %v: %w", content.ErrUnavailable, hastyPatience, r.explain())
		}
		select {
		case landing := <-r.landings:
			if err := r.land(landing); err != nil {
				return err
			}
			if r.overShare() {
				return fmt.Errorf("%w: %w", ErrFull, ErrOverShare)
			} else if r.full() && refusesWhenFull(ctx) {
				return fmt.Errorf("%w: %w", ErrFull, r.explain())
			}
		case <-timer.C:
			if r.troubled() && r.client.outdates(r.view) {
				return errOutdated
			}
			r.advance(tick)
			age += tick
			tick = min(max(age/4, minTick), maxTick)
			timer.Reset(tick)
		case <-ctx.Done():
		case <-r.client.alive.Done():
			return errClosed
		}
	}
	return ctx.Err()
}

func (r *round[T]) impatient() bool { return r.client.patience > 0 && r.idle >= r.client.patience }

// full reports whether too few nodes have room for a write.
func (r *round[T]) full() bool {
	hasRoom := func(node int) bool { return status.Code(r.failures[node]) != codes.ResourceExhausted }
	return r.domains(hasRoom) < r.view.copies()
}

// overShare reports whether a write lacks room that is kept for other users. That comes back only as the user's own
// bytes are collected, so it is not waited for.
func (r *round[T]) overShare() bool {
	return r.full() && slices.ContainsFunc(r.failures, func(failure error) bool {
		return errors.Is(failure, chunk.ErrOverShare)
	})
}

func (r *round[T]) launch(request quorum.Request) {
	f := &flight{Request: request, node: r.nodes[request.Node], weight: baseWeight, start: time.Now(), retry: r.failures[request.Node] != nil, timely: !r.impatient()}
	f.carries = r.revocable && r.goal == quorum.Find || r.goal == quorum.Write
	if r.weight != nil {
		for _, blob := range request.Blobs {
			f.weight += r.weight(r.refs[blob])
		}
	}
	if f.goal, f.grace = r.goal, r.grace; r.goal == quorum.WriteOnce {
		f.grace = bucketGrace
	}
	if f.readBytes() > freeBytes {
		f.odometers = append(make([]*odometer, 0, placement.Owners), newOdometer(f.node, f.start))
	}
	f.pace = &f.node.paces[r.goal]
	f.pace.begin(f.start)
	for _, owner := range r.state.Owners(request.Blobs[0]) {
		if owner != request.Node {
			f.rivals = append(f.rivals, &r.nodes[owner].paces[r.goal])
			if f.odometers != nil {
				f.odometers = append(f.odometers, newOdometer(r.nodes[owner], f.start))
			}
		}
	}
	f.ended, f.cancel = context.WithCancel(r.client.alive)
	r.flights[f] = true
	go func() {
		stack.Grow()
		defer f.cancel()
		l := landing[T]{flight: f, err: errBackedUp}
		if f.node.abandoned.Load() < maxAbandoned {
			if f.mayClog() {
				select {
				case <-f.node.keepPulse():
				case <-f.ended.Done():
				}
			}
			l.answer, l.err = r.ask(f.ended, f)
		}
		if l.err == nil && len(l.answer.replies) != len(f.Blobs) {
			l.err = errMalformedAnswer
		}
		if l.err == nil && r.receipts != nil && l.answer.period < r.client.hearPeriod(f.node, l.answer.period).Oldest() {
			l.err = errBehind
		}
		if l.err == nil && r.receipts != nil && !quorum.Agree(r.view.members, f.node.name, l.answer.zone) {
			l.err = errZone
		}
		// Only an asker who can make the blob again takes that for a no. To others it is as silence.
		if l.err == nil && l.answer.unread && !r.replacing {
			l.err = storage.ErrUnread
		}
		f.finish(l.err)
		select {
		case r.landings <- l:
		case <-r.over:
		}
	}()
}

func (r *round[T]) land(l landing[T]) error {
	f := l.flight
	if !r.flights[f] { // it was called off
		return nil
	}
	delete(r.flights, f)
	r.failures[f.Node], r.longest[f.Node] = l.err, max(r.longest[f.Node], time.Since(f.start))
	if errors.Is(l.err, chunk.ErrTransitFull) { // it waits in line, and a writer that gets no further gives up its place
		r.idle, r.silence = 0, 0
	}
	if f.gained {
		r.idle, r.silence = 0, 0
	}
	if l.err != nil {
		r.state.Fail(f.Request)
		return r.hopeless(l.err)
	}
	if f.readBytes() > 0 && !f.doubled {
		r.client.spares.give(f.readBytes() / sparePer)
	}
	r.quiet, r.unread = 0, r.unread || l.answer.unread
	relied := false
	for i, blob := range f.Blobs {
		if r.state.Answer(f.Node, blob, l.answer.replies[i]) {
			relied, r.idle, r.silence, r.outcomes[blob].held = true, 0, 0, r.state.Held(blob)
			if l.answer.values != nil {
				r.outcomes[blob].value = l.answer.values[i]
			}
		}
	}
	if relied && r.receipts != nil {
		r.receipts.add(content.Receipt{
			Node: f.node.name, Incarnation: l.answer.incarnation, Period: l.answer.period, Tally: l.answer.tally,
			Backdate: r.backdate,
		})
	}
	return nil
}

// troubled reports whether some node has failed. A round that is going well keeps its list, whose transfers may be long.
func (r *round[T]) troubled() bool {
	return slices.ContainsFunc(r.failures, func(failure error) bool { return failure != nil })
}

// hopeless returns an error if, after err, trying again is of no use.
func (r *round[T]) hopeless(err error) error {
	if source, ok := errors.AsType[sourceError](err); ok {
		return source.error
	}
	refusals := 0
	for _, failure := range r.failures {
		if rpc.IsRefusedCredential(failure) || status.Code(failure) == codes.PermissionDenied {
			refusals, err = refusals+1, failure
		}
	}
	if refusals > len(r.failures)/2 {
		return fmt.Errorf("the cache nodes refuse this credential: %w", err)
	}
	return nil
}

func (r *round[T]) advance(tick time.Duration) {
	if r.quiet += tick; r.quiet >= widenTime {
		r.quiet = 0
		r.state.Widen()
	}
	r.idle, r.silence, r.moving = r.idle+tick, r.silence+tick, false
	now, standIns := time.Now(), r.state.Overdue()
	for f := range r.flights {
		if age := now.Sub(f.start); age >= pulseAfter {
			if f.carries {
				f.pace.inflow.sample(now, f.node.connection, f.goal)
			}
			lull := f.node.lull()
			r.quiet, r.moving = min(r.quiet, lull), r.moving || f.timely && lull < briefLull
			if age > 2*r.longest[f.Node] { // a request that fails over and over makes no progress, however busy it is
				r.idle = min(r.idle, lull)
				if path := f.node.connection; r.hasty && !path.Stuck() {
					r.silence = min(r.silence, max(path.Silence(), path.Backlog()))
				}
			}
		} else if f.mayClog() {
			f.node.keepPulse()
		}
		overdue := f.overdue(now, standIns)
		if overdue {
			f.node.suspect.Store(true)
		}
		if (overdue || r.hasNotBegun(f, now)) && r.client.mayStandIn(f, now) {
			r.state.Slow(f.Node)
			standIns = r.state.Overdue()
		}
	}
	r.callOffStandIns(now)
	if r.sinceRetry += tick; r.sinceRetry >= r.retryDelay {
		r.sinceRetry, r.retryDelay = 0, min(2*r.retryDelay, maxRetryDelay)
		r.state.Retry()
	}
}

// callOffStandIns ends the transfers that only share a narrow link with those that they stand in for.
// A repeat does not count, since its stand-in is further on.
func (r *round[T]) callOffStandIns(now time.Time) {
	recovered := false
	for f := range r.flights {
		if !f.retry && now.Sub(f.start) >= pulseAfter && f.keepsUp(now) && r.state.Recover(f.Node) {
			f.node.suspect.Store(false)
			recovered = true
		}
	}
	if !recovered {
		return
	}
	for f := range r.flights {
		if r.state.Recall(f.Request) {
			f.cancel()
			delete(r.flights, f)
		}
	}
}

// explain says what is wrong with each node.
func (r *round[T]) explain() error {
	for f := range r.flights {
		if r.failures[f.Node] == nil && (r.longest[f.Node] == 0 || time.Since(f.start) >= pulseAfter) { // not one that has answered, and was only just asked again
			r.failures[f.Node] = errors.New("no answer")
		}
	}
	var causes []error
	if r.goal == quorum.Find && r.state.Doubtful() {
		causes = append(causes, errors.New("the nodes that answer lack a blob, but cannot rule out that a silent one has it"))
	}
	for i, failure := range r.failures {
		if failure != nil {
			causes = append(causes, fmt.Errorf("%s: %w", r.nodes[i].name, failure))
		}
	}
	return errors.Join(causes...)
}

// A standing is what a node says of itself in an answer.
type standing interface {
	GetIntact() bool
	GetUnharmed() bool
}

// replyOf turns a node's word on one blob into a Reply.
func (c *Client) replyOf(has bool, s standing) quorum.Reply {
	return quorum.ReplyOf(has, s.GetIntact() && !c.partial, s.GetUnharmed() && !c.partial)
}

// pick returns the elements of all at the given indexes.
func pick[T any](all []T, indexes []int) []T {
	picked := make([]T, len(indexes))
	for i, index := range indexes {
		picked[i] = all[index]
	}
	return picked
}

// waitedFor returns how much of a wait for proof is over already, since a node has been down for as long as this client has known it.
func (g group) waitedFor(patience time.Duration) (waited time.Duration) {
	for _, n := range g.nodes {
		if !n.connection.Reached() {
			waited = max(waited, min(time.Since(n.made), patience-leastProofWait))
		}
	}
	return waited
}
