package faults

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// errUnsettled ends the faults, because another would pass the bounds of the promises.
var errUnsettled = errors.New("the cluster did not recover")

// bounds hands out victims, so that faults which overlap stay within the bounds of the promises: at most a minority
// of the schedulers and one cache node are lost at once. A node is lost from the harm to its disk until status shows
// it synced. Kills, pauses and cuts lose nothing, so there may be any number of them.
type bounds struct {
	ctx     context.Context
	cluster *Cluster
	client  record.Client  // the operator's
	most    map[string]int // of each role, how many may be lost
	least   map[string]int // and how many that leaves

	offered errgroup.Group // waits for the builds that faults have submitted

	mu     sync.Mutex // also guards the cluster's lists of nodes
	leader *Node      // the last that was seen
	busy   map[*Node]bool
	lost   map[*Node]time.Time // when each was given back
}

func newBounds(ctx context.Context, cluster *Cluster, client record.Client) *bounds {
	schedulers := len(cluster.withRole(scheduler))
	return &bounds{
		ctx: ctx, cluster: cluster, client: client, busy: map[*Node]bool{}, lost: map[*Node]time.Time{},
		most: map[string]int{
			scheduler: (schedulers - 1) / 2, cache: 1, builder: math.MaxInt, nonVoter: math.MaxInt, gateway: math.MaxInt,
		},
		least: map[string]int{scheduler: schedulers/2 + 1, cache: len(cluster.withRole(cache)) - 1},
	}
}

// take picks a node of a role that no other fault holds, and half of the time the leader. If the fault is a loss, it
// must be one that may be lost. It is nil if there is none.
func (b *bounds) take(rng *rand.Rand, role string, loss bool) *Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	lost := 0
	for n := range b.lost {
		if n.Role == role {
			lost++
		}
	}
	free := slices.DeleteFunc(b.cluster.withRole(role), func(n *Node) bool {
		_, already := b.lost[n]
		return b.busy[n] || loss && !already && lost >= b.most[role]
	})
	if len(free) == 0 {
		return nil
	}
	n := pick(rng, free)
	if rng.IntN(2) == 0 && slices.Contains(free, b.leader) {
		n = b.leader
	}
	b.busy[n] = true
	if loss {
		b.lost[n] = time.Now()
	}
	b.expectAlive(n)
	return n
}

// release gives back a node that is running again.
func (b *bounds) release(n *Node) {
	b.mu.Lock()
	defer b.mu.Unlock()
	delete(b.busy, n)
	if _, lost := b.lost[n]; lost {
		b.lost[n] = time.Now()
	}
}

// lose counts as lost the members among some nodes, whose disks a fixed sequence has harmed.
func (b *bounds) lose(nodes ...*Node) {
	b.mu.Lock()
	defer b.mu.Unlock()
	for _, n := range nodes {
		if slices.Contains(b.cluster.Nodes, n) {
			b.lost[n] = time.Now()
		}
	}
}

// look asks for the status, and learns from it who leads and who is no longer lost. The cluster is whole if
// it has a leader, and all nodes but the given ones are synced.
func (b *bounds) look(but ...*Node) (whole bool, e record.Event, err error) {
	if e, err = b.client.Ask(b.ctx, record.OpStatus, ""); err != nil {
		return false, e, err
	}
	status := record.Answer[record.Status](e)
	b.mu.Lock()
	defer b.mu.Unlock()
	led, whole := false, true
	for _, n := range without(b.cluster.Nodes, but...) {
		if n.Name == status.Leader {
			b.leader, led = n, true
		}
		// In an upgrade, builders of the smaller pool are as well as they can be.
		shown := status.Node(n.Name)
		aside := b.cluster.upgrading() && strings.Contains(shown.Problem, "system image")
		if !shown.Up || !shown.Synced && !aside {
			whole = false
		} else if !b.busy[n] && e.Start.Sub(b.lost[n]) > record.StatusAge {
			delete(b.lost, n)
		}
	}
	return whole && led && len(b.lost) == 0, e, nil
}

// settle waits until the cluster is whole. No other fault may be under way.
func (b *bounds) settle(but ...*Node) error {
	time.Sleep(record.StatusAge)
	for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
		for _, n := range b.cluster.Nodes {
			if !b.expectAlive(n) {
				return errors.Join(errUnsettled, n.start())
			}
		}
		whole, e, err := b.look(but...)
		if whole || err != nil {
			return err
		}
		if time.Since(began) > b.client.Patience {
			b.problem(record.Recovery, "not all nodes are synced %s after the last fault: %s%s", b.client.Patience, e.Stdout, e.Stderr)
			return errUnsettled
		}
	}
}

func (b *bounds) expectAlive(n *Node) bool {
	dead := n.exits(0)
	if dead {
		b.problem(record.Recovery, "%s died by itself (%s): see %s", n.Name, n.causeOfDeath(), n.Log)
	}
	return !dead
}

func (b *bounds) problem(promise record.Promise, format string, args ...any) {
	now, evidence := time.Now(), fmt.Sprintf(format, args...)
	slog.Error("violation", "promise", promise, "evidence", evidence)
	b.client.Log.Add(record.Event{Op: record.OpProblem, Subject: string(promise), Start: now, End: now, Stderr: evidence})
}

// nodes returns the present nodes of a role, in a random order.
func (b *bounds) nodes(rng *rand.Rand, role string) []*Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	return shuffled(rng, b.cluster.withRole(role))
}

func (b *bounds) lastLeader() *Node {
	b.mu.Lock()
	defer b.mu.Unlock()
	return b.leader
}

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }

func shuffled[T any](rng *rand.Rand, all []T) []T {
	all = slices.Clone(all)
	rng.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	return all
}

func without[T comparable](all []T, some ...T) []T {
	return slices.DeleteFunc(slices.Clone(all), func(t T) bool { return slices.Contains(some, t) })
}
