package sim

import (
	"cmp"
	"context"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/cache/quorum"
	"github.com/quarrylabs/quarry/internal/content"
	config "github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/placement"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

// This file and upload.go mirror the client of package cache.

const (
	// roundTick is both when a node is overdue and when a failed one is asked again.
	roundTick = 100 * time.Millisecond
	// widenTime is well under callTimeout, as the real one is under the keep-alive.
	widenTime = 500 * time.Millisecond
)

// A store is the content.Store of one task.
type store struct {
	cluster  *cluster
	task     *kernel.Task
	members  config.Members // unless partial
	nodes    []*cacheNode
	table    placement.Table
	patience time.Duration // 0: for ever
	partial  bool          // nodes leaves one out
	receipts []content.Receipt
}

func (c *cluster) newStore(patience time.Duration, task *kernel.Task) *store {
	return &store{cluster: c, task: task, members: c.someList(), patience: patience}
}

func (s *store) use(members []config.Member, byZone bool) {
	s.nodes, s.table = s.cluster.group(members), placement.New(members, byZone)
}

// A finding is what a round found out about one blob.
type finding struct {
	held bool
	size int64
	data []byte
}

// A round drives a quorum.Round with simulated requests and time.
type round struct {
	*store
	state    *quorum.Round
	refs     []content.Ref
	ask      func(*cacheLife, []content.Ref) holding
	findings []finding
	flights  []int         // unanswered requests, by node
	idle     time.Duration // since the last yes
	quiet    time.Duration // since the last answer or widening
	moved    bool
	over     bool
	unsure   bool   // some answer was
	failed   []bool // some request has, by node
}

var errOutdated = errors.New("the list of cache nodes has changed")

func (s *store) outdated() bool {
	latest := s.cluster.members()
	return !s.partial && (s.members.Spread != latest.Spread || !slices.Equal(s.members.Caches, latest.Caches))
}

// pursue hears of a newer list by chance, when it is held up, or before it calls a blob missing.
func (s *store) pursue(ctx context.Context, goal quorum.Goal, refs []content.Ref, ask func(*cacheLife, []content.Ref) holding) ([]finding, error) {
	for hears := s.outdated() && s.task.Chance(3); ; hears = true {
		if hears {
			s.members = s.cluster.members()
		}
		switch {
		case s.partial:
		case goal == quorum.Find:
			s.use(s.members.HoldingCaches(), s.members.Spread)
		default:
			s.use(s.members.ServingCaches(), s.members.Zoned())
		}
		findings, err := s.pursueIn(ctx, goal, refs, ask)
		missed := goal == quorum.Find && slices.ContainsFunc(findings, func(f finding) bool { return !f.held })
		if !errors.Is(err, errOutdated) && (!missed || !s.outdated()) {
			return findings, err
		}
		s.cluster.checker.tally["rounds repeated under a newer list"]++
	}
}

func (s *store) pursueIn(ctx context.Context, goal quorum.Goal, refs []content.Ref, ask func(*cacheLife, []content.Ref) holding) ([]finding, error) {
	r := &round{
		store: s, state: quorum.NewRound(goal, s.table, refs, s.task.Random.IntN(placement.Owners)),
		refs: refs, ask: ask, findings: make([]finding, len(refs)), flights: make([]int, len(s.nodes)),
		failed: make([]bool, len(s.nodes)),
	}
	r.state.Presumption = content.PresumptionOf(ctx)
	defer func() { r.over = true }()
	s.task.Every(roundTick, r.tick)
	for {
		for _, request := range r.state.Next() {
			r.launch(request)
		}
		switch {
		case r.state.Decided():
			s.cluster.checker.presumedInDoubt = s.cluster.checker.presumedInDoubt || goal == quorum.Find && r.inDoubt()
			return r.findings, nil
		case r.idle >= widenTime && s.outdated():
			return nil, errOutdated
		case s.patience > 0 && r.idle >= s.patience:
			s.cluster.checker.gaveUpInDoubt = s.cluster.checker.gaveUpInDoubt || goal == quorum.Find && s.patience == schedulerPatience && s.cluster.cacheInDoubt()
			return r.findings, content.ErrUnavailable
		}
		r.moved = false
		s.task.WaitFor(func() bool { return r.moved })
	}
}

// inDoubt reports whether a blob was not found, while one node was unsure and some request went unanswered,
// or while nodes of two failure domains left one unanswered.
func (r *round) inDoubt() bool {
	silent := map[int]bool{}
	for node, flights := range r.flights {
		if flights > 0 || r.failed[node] {
			silent[r.table.Domain(node)] = true
		}
	}
	return (r.unsure && len(silent) > 0 || len(silent) > 1) &&
		slices.ContainsFunc(r.findings, func(f finding) bool { return !f.held })
}

func (r *round) tick() bool {
	if r.over {
		return false
	}
	for node, flights := range r.flights {
		if flights > 0 {
			r.state.Slow(node)
		}
	}
	if r.quiet += roundTick; r.quiet >= widenTime {
		r.quiet = 0
		r.cluster.checker.tally["rounds widened"]++
		r.state.Widen()
	}
	r.state.Retry()
	r.idle, r.moved = r.idle+roundTick, true
	r.task.Wake()
	return true
}

func (r *round) launch(request quorum.Request) {
	target, asked := r.nodes[request.Node].life, make([]content.Ref, len(request.Blobs))
	for i, blob := range request.Blobs {
		asked[i] = r.refs[blob]
	}
	r.flights[request.Node]++
	serve := onDisk(target, func() holding { return r.ask(target, asked) })
	kernel.Call(r.task.Process, target.Process, callTimeout, serve, func(answer holding, ok bool) {
		if r.over {
			return
		}
		r.flights[request.Node]--
		if r.moved = true; ok && !answer.refused && quorum.Agree(r.members, target.Name, answer.zone) {
			r.land(request, answer)
		} else {
			r.failed[request.Node] = true
			r.state.Fail(request)
		}
		r.task.Wake()
	})
}

func (r *round) land(request quorum.Request, answer holding) {
	r.quiet = 0
	for i, blob := range request.Blobs {
		reply := quorum.ReplyOf(answer.sizes[i] >= 0, answer.intact && !r.partial, answer.unharmed && !r.partial)
		r.unsure = r.unsure || reply > quorum.No
		if !r.state.Answer(request.Node, blob, reply) {
			continue
		}
		r.idle = 0
		if r.findings[blob] = (finding{held: r.state.Held(blob), size: answer.sizes[i]}); answer.data != nil {
			r.findings[blob].data = answer.data[i]
		}
		if receipt := (content.Receipt{Node: r.nodes[request.Node].Name, Incarnation: answer.incarnation, Period: answer.period}); !slices.Contains(r.receipts, receipt) {
			r.receipts = append(r.receipts, receipt)
		}
	}
}

func (s *store) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	var wanted, missing []content.Ref
	for i, ref := range refs {
		if ref != content.Empty && !slices.Contains(refs[:i], ref) {
			wanted = append(wanted, ref)
		}
	}
	findings, unfinished := s.pursue(ctx, quorum.Find, wanted, (*cacheLife).read)
	var err error
	if slices.Contains(refs, content.Empty) {
		err = receive(content.Empty, []byte{})
	}
	for i := 0; i < len(findings) && err == nil; i++ {
		if !findings[i].held {
			missing = append(missing, wanted[i])
		} else if content.RefOf(findings[i].data) != wanted[i] {
			s.cluster.checker.failf(ruleOutputs, "a cache node sent wrong bytes for %s", wanted[i].Digest)
		} else {
			err = receive(wanted[i], findings[i].data)
		}
	}
	if err = cmp.Or(err, unfinished); err == nil && missing != nil {
		return &content.MissingError{Refs: missing}
	}
	return err
}

func (*store) Copy(context.Context, content.Ref, io.Writer) error { return errors.ErrUnsupported }

func (s *store) Sizes(ctx context.Context, digests []content.Digest) ([]int64, error) {
	var refs []content.Ref
	var places []int
	for i, digest := range digests {
		if digest != content.Empty.Digest {
			refs, places = append(refs, content.Ref{Digest: digest}), append(places, i)
		}
	}
	findings, err := s.pursue(ctx, quorum.Find, refs, func(l *cacheLife, asked []content.Ref) holding { return l.has(asked, false, false) })
	sizes := make([]int64, len(digests))
	for i, found := range findings {
		if sizes[places[i]] = found.size; !found.held {
			sizes[places[i]] = -1
		}
	}
	return sizes, err
}
