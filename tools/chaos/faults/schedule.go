package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

const (
	scheduler = "scheduler"
	cache     = "cache"
	builder   = "builder"
)

// statusAge is a little more than the oldest that an answer of quarry status may be.
const statusAge = 1100 * time.Millisecond

// errUnsettled ends the faults, because another would pass the bounds of the promises.
var errUnsettled = errors.New("the cluster did not recover")

// Kinds lists the names of all faults.
func Kinds() []string {
	return append(slices.Sorted(maps.Keys(nodeFaults)), slices.Sorted(maps.Keys(clusterFaults))...)
}

// Schedule strikes in rounds. A round is one fault of the whole cluster, or at most one fault for each role at once.
// The next begins when every node is synced, so no more than one scheduler's and one cache node's disk is ever lost.
type Schedule struct {
	Cluster *Cluster
	Client  record.Client
	Seed    uint64
	Kinds   []string // of Kinds()
}

// Run starts rounds for so long, and returns when the cluster has recovered from the last, or has failed to.
// Faults and failures to recover go into the record.
func (s Schedule) Run(ctx context.Context, length time.Duration) error {
	rng := rand.New(rand.NewPCG(s.Seed, 0))
	var deck []string // dealt without replacement, so that a short run sees many kinds
	deal := func() (kind string) {
		if len(deck) == 0 {
			deck = slices.Clone(s.Kinds)
			rng.Shuffle(len(deck), func(i, j int) { deck[i], deck[j] = deck[j], deck[i] })
		}
		kind, deck = deck[0], deck[1:]
		return kind
	}
	for end := time.Now().Add(length); ; {
		leader, err := s.settle(ctx)
		if errors.Is(err, errUnsettled) {
			return nil
		} else if err != nil || time.Now().After(end) {
			return err
		}
		if len(s.Kinds) == 0 {
			continue
		}
		if err := s.round(rng, deal, leader); err != nil {
			return err
		}
	}
}

func (s Schedule) round(rng *rand.Rand, deal func() string, leader *Node) error {
	var group errgroup.Group
	prepare := func() *strike {
		return &strike{rng: rand.New(rand.NewPCG(rng.Uint64(), 0)), cluster: s.Cluster, leader: leader}
	}
	kind := deal()
	if act := clusterFaults[kind]; act != nil {
		return s.apply(kind, act, prepare())
	}
	for i, role := range rng.Perm(3) {
		if i > 0 {
			kind = pick(rng, s.Kinds)
		}
		act, st := nodeFaults[kind], prepare()
		if act == nil {
			continue
		}
		st.victim = pick(rng, s.Cluster.withRole([]string{scheduler, cache, builder}[role]))
		if rng.IntN(2) == 0 && st.victim.Role == scheduler {
			st.victim = leader
		}
		name := kind
		group.Go(func() error {
			st.hold(0, 1000)
			return s.apply(name, act, st)
		})
	}
	return group.Wait()
}

func (s Schedule) apply(kind string, act func(*strike) error, st *strike) error {
	e := record.Event{Op: record.OpFault, Subject: "all", Args: []string{kind}, Start: time.Now()}
	if st.victim != nil {
		e.Subject, e.Args = st.victim.Role, append(e.Args, st.victim.Name)
	}
	err := act(st)
	e.End, e.Args = time.Now(), append(e.Args, st.details...)
	s.Client.Log.Add(e)
	slog.Info("fault", "what", e.Args, "leader", st.leader.Name, "lasted", e.Took().Round(time.Millisecond))
	return err
}

// settle waits until there is a leader and every node is up and synced, and returns the leader.
func (s Schedule) settle(ctx context.Context) (*Node, error) {
	time.Sleep(statusAge)
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		for _, n := range s.Cluster.Nodes {
			if n.exits(0) {
				s.problem("%s died by itself (%s): see %s", n.Name, n.causeOfDeath(), n.Log)
				return nil, errors.Join(errUnsettled, n.start())
			}
		}
		e, err := s.Client.Ask(ctx, record.OpStatus, "")
		if err != nil {
			return nil, err
		}
		status, healthy := record.Answer[record.Status](e), 0
		for _, n := range status.Nodes {
			if n.Up && n.Synced {
				healthy++
			}
		}
		leader := slices.IndexFunc(s.Cluster.Nodes, func(n *Node) bool { return n.Name == status.Leader })
		if leader >= 0 && healthy == len(s.Cluster.Nodes) {
			return s.Cluster.Nodes[leader], nil
		}
		if time.Since(began) > s.Client.Patience {
			s.problem("not all nodes are synced %s after the last fault: %s%s", s.Client.Patience, e.Stdout, e.Stderr)
			return nil, errUnsettled
		}
	}
}

func (s Schedule) problem(format string, args ...any) {
	now := time.Now()
	s.Client.Log.Add(record.Event{Op: record.OpProblem, Start: now, End: now, Stderr: fmt.Sprintf(format, args...)})
}
