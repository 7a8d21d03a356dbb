package faults

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// linkFaults harm the network until the strike's end. They leave their cuts for the next to replace.
var linkFaults = map[string]func(*strike) error{
	"split":   func(s *strike) error { return s.cut(network.Between(s.sides())) },
	"one-way": func(s *strike) error { return s.cut(network.OneWay(s.sides())) },
	"bridge":  (*strike).bridge,
	"partial": (*strike).partial,
	"flap":    (*strike).flap,
	"lossy":   (*strike).lossy,
	"slow":    (*strike).slow,
}

type hosts = []*network.Host

func hostsOf(nodes ...*Node) (all hosts) {
	for _, n := range nodes {
		all = append(all, n.host)
	}
	return all
}

// everyone is all hosts but the operator's.
func (b *bounds) everyone() hosts {
	b.mu.Lock()
	defer b.mu.Unlock()
	return append(hostsOf(slices.Concat(b.cluster.Nodes, b.cluster.removed)...), b.cluster.userHosts...)
}

func (s *strike) noteHosts(label string, all hosts) {
	var names []string
	for _, h := range all {
		names = append(names, h.Name)
	}
	slices.Sort(names)
	s.note(label + "=" + strings.Join(names, ","))
}

// sides divides everyone in two. One side has a minority of the schedulers, half of the time with the leader.
func (s *strike) sides() (from, to hosts) {
	schedulers := s.nodes(s.rng, scheduler)
	if leader := s.lastLeader(); s.rng.IntN(2) == 0 {
		schedulers = append([]*Node{leader}, without(schedulers, leader)...)
	}
	from = hostsOf(schedulers[:1+s.rng.IntN(s.most[scheduler])]...)
	for _, h := range without(s.everyone(), hostsOf(schedulers...)...) {
		if s.rng.IntN(5) < 2 {
			from = append(from, h)
		}
	}
	if to = without(s.everyone(), from...); s.rng.IntN(2) == 0 {
		from, to = to, from
	}
	s.noteHosts("from", from)
	s.noteHosts("to", to)
	return from, to
}

func (s *strike) cut(links []network.Link) error {
	err := s.cluster.network.Cut(links...)
	time.Sleep(time.Until(s.end))
	return err
}

// bridge is a split in which one scheduler reaches both sides.
func (s *strike) bridge() error {
	these, those := s.sides()
	both := s.nodes(s.rng, scheduler)[0].host
	s.noteHosts("but", hosts{both})
	return s.cut(network.Between(without(these, both), without(those, both)))
}

// partial cuts one to three hosts, the first often the leader, each from a role or from a random half of the others.
func (s *strike) partial() error {
	var links []network.Link
	for i := range 1 + s.rng.IntN(3) {
		others := shuffled(s.rng, s.everyone())
		victim := others[0]
		if i == 0 && s.rng.IntN(2) == 0 {
			victim = s.lastLeader().host
		}
		others = others[len(others)/2:]
		if s.rng.IntN(3) > 0 {
			others = hostsOf(s.nodes(s.rng, pick(s.rng, []string{scheduler, cache, builder}))...)
		}
		s.noteHosts(victim.Name, others)
		links = append(links, network.Between(hosts{victim}, others)...)
	}
	return s.cut(links)
}

// flap makes and heals one split, at about the pace of elections.
func (s *strike) flap() (err error) {
	split := network.Between(s.sides())
	for turn := 0; err == nil && time.Now().Before(s.end); turn++ {
		err = s.cluster.network.Cut([][]network.Link{split, nil}[turn%2]...)
		time.Sleep(min(s.between(200, 2000), time.Until(s.end)))
	}
	return err
}

func (s *strike) lossy() error {
	net := s.cluster.network
	return errors.Join(net.Fray(network.Between(s.sides())...), s.cut(nil), net.Fray())
}

// slow throttles the uplinks or downlinks of one to three hosts, the first often the leader. The last cut stays.
func (s *strike) slow() error {
	victims := shuffled(s.rng, s.everyone())[:1+s.rng.IntN(3)]
	if leader := s.lastLeader().host; s.rng.IntN(2) == 0 && !slices.Contains(victims, leader) {
		victims[0] = leader
	}
	return s.throttled(victims, bothWays, []int{1, 4, 20}, func() error {
		time.Sleep(time.Until(s.end))
		return nil
	})
}

// crawl throttles the nodes of one role, or one of them, until a build with large files and a large result has ended.
// A transfer that starts again whenever it is slow never ends, and the build then hangs.
func (s *strike) crawl() error {
	victims := hostsOf(s.nodes(s.rng, pick(s.rng, []string{scheduler, cache, builder}))...)
	if s.rng.IntN(3) == 0 {
		victims = victims[:1]
	}
	return s.throttled(victims, bothWays, []int{8, 20, 40}, func() error {
		_, err := s.client.Submit(s.ctx, ownJob(workload.Heavy, 0))
		return err
	})
}

var bothWays = []string{"up", "down"}

// throttled acts while each victim sends or receives at one of some rates, in Mbit/s.
func (s *strike) throttled(victims hosts, ways []string, rates []int, act func() error) (err error) {
	for _, h := range victims {
		way, mbits := pick(s.rng, ways), pick(s.rng, rates)
		s.note(fmt.Sprintf("%s=%dmbit-%s", h.Name, mbits, way))
		undo, failed := s.cluster.network.Throttle(h, way == "up", mbits)
		defer func() { err = errors.Join(err, failed, undo()) }()
	}
	return act()
}
