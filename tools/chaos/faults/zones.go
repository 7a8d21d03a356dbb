package faults

import (
	"errors"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

const zoneReplacement = "zone-replace"

// zoneFaults are fixed sequences that begin with a whole cluster, and strike all nodes of one zone together.
var zoneFaults = map[string]struct {
	act       func(*strike) error
	networked bool
}{
	"zone-wipe":     {act: inZone(func(s *strike, zone []*Node) error { return s.wipeZone(zone, s.progress) })},
	"zone-pause":    {act: inZone((*strike).pauseZone)},
	"zone-relapse":  {act: inZone((*strike).relapseZone)},
	"zone-cut":      {inZone((*strike).cutZone), true},
	zoneReplacement: {inZone((*strike).replaceBesideZone), true},
}

// inZone first demands that status promises what the fault is about to try.
func inZone(act func(*strike, []*Node) error) func(*strike) error {
	return func(s *strike) error {
		for began := time.Now(); ; time.Sleep(200 * time.Millisecond) {
			_, e, err := s.look()
			switch {
			case err != nil:
				return err
			case record.Answer[record.Status](e).BearsZoneLoss:
				return act(s, s.pickZone())
			case time.Since(began) > s.client.Patience:
				s.problem(record.Recovery, "the cluster does not bear the loss of a zone: %s%s", e.Stdout, e.Stderr)
				return errUnsettled
			}
		}
	}
}

// pickZone returns all nodes of a zone, half of the time the leader's.
func (s *strike) pickZone() []*Node {
	zone := pick(s.rng, []*Node{s.lastLeader(), s.nodes(s.rng, cache)[0]}).Zone
	s.note(zone)
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(n *Node) bool { return n.Zone != zone })
}

func killAll(nodes []*Node) {
	for _, n := range nodes {
		n.signal(syscall.SIGKILL)
	}
	for _, n := range nodes {
		n.kill()
	}
}

// wipeZone takes the zone's disks, and starts its nodes again one by one after something has been done without them.
func (s *strike) wipeZone(zone []*Node, meanwhile func() error) (err error) {
	killAll(zone)
	for _, n := range zone {
		err = errors.Join(err, empty(n.Dir))
	}
	s.lose(zone...)
	err = errors.Join(err, meanwhile())
	for _, n := range shuffled(s.rng, zone) {
		s.hold(0, 500)
		err = errors.Join(err, n.start())
	}
	s.lose(zone...)
	return err
}

func (s *strike) pauseZone(zone []*Node) error {
	for _, n := range zone {
		n.signal(syscall.SIGSTOP)
		defer n.signal(syscall.SIGCONT)
	}
	s.hold(3000, 15000)
	return s.progress()
}

// relapseZone wipes the zone again while it is being repaired, and once it has been, the next at once.
func (s *strike) relapseZone(zone []*Node) error {
	for range 3 {
		if err := s.wipeZone(zone, func() error { s.hold(0, 2000); return nil }); err != nil {
			return err
		}
		s.hold(20, 1500)
	}
	if err := s.settle(); err != nil {
		return err
	}
	return s.wipeZone(s.pickZone(), s.progress)
}

// cutZone outlasts every timeout in the manual. The users stay with the other zones.
func (s *strike) cutZone(zone []*Node) error {
	net, end := s.cluster.network, time.Now().Add(connectedFor+s.between(5000, 20000))
	err := net.Cut(network.Between(hostsOf(zone...), without(s.everyone(), hostsOf(zone...)...))...)
	for ; err == nil && time.Now().Before(end); s.hold(2000, 6000) {
		err = s.progress()
	}
	return errors.Join(err, net.Cut())
}

// replaceBesideZone loses a zone while a cache node is being replaced, in that zone or another.
func (s *strike) replaceBesideZone(zone []*Node) error {
	old := s.nodes(s.rng, cache)[0]
	heir, err := s.heir(old)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return s.succeed(old, heir) })
	s.hold(0, 4000)
	return errors.Join(s.wipeZone(zone, s.progress), group.Wait())
}
