package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
)

// FullDisk is the one kind of fault that mounts something, a tmpfs.
const FullDisk = "full"

const rollback = "rollback"

// nodeFaults strike one node, and those that are a loss harm its disk.
var nodeFaults = map[string]struct {
	act  func(*strike) error
	loss bool
}{
	"kill":     {act: func(s *strike) error { return s.restart(func() error { return nil }) }},
	"pause":    {act: (*strike).pause},
	"wipe":     {(*strike).wipe, true},
	rollback:   {(*strike).rollBack, true},
	"flip":     {func(s *strike) error { return s.restart(func() error { return s.damage(flipBits) }) }, true},
	"truncate": {func(s *strike) error { return s.restart(func() error { return s.damage(cutShort) }) }, true},
	"rot":      {(*strike).rot, true},
	"relapse":  {(*strike).relapse, true},
	FullDisk:   {(*strike).fullDisk, true},
}

// clusterFaults are fixed sequences that begin with a whole cluster, and need no private network.
var clusterFaults = map[string]func(*strike) error{
	"blackout": (*strike).blackout,
	"amnesia":  (*strike).amnesia,
}

// restart kills the victim, and does something to its disk before it starts again.
func (s *strike) restart(meanwhile func() error) error {
	s.victim.kill()
	s.hold(0, 2000)
	return errors.Join(meanwhile(), s.victim.start())
}

// pause outlasts elections, and mostly the 4 s after which a silent builder loses its steps.
func (s *strike) pause() error {
	s.victim.signal(syscall.SIGSTOP)
	s.hold(3000, 9000)
	s.victim.signal(syscall.SIGCONT)
	return nil
}

func (s *strike) wipe() error { return s.restart(func() error { return empty(s.victim.Dir) }) }

// rollBack gives the victim an earlier disk: a moment old, or as old as its last rollback.
func (s *strike) rollBack() error {
	fresh := s.rng.IntN(2) == 0
	if _, err := os.Stat(s.victim.oldDisk()); err != nil || fresh {
		if err := s.victim.saveDisk(); err != nil {
			return err
		}
		s.hold(1000, 2500)
	}
	return s.restart(func() error { return s.restoreDisk(s.victim) })
}

// restoreDisk puts a copy of the old disk in place or, half of the time, its bytes into the present files.
func (s *strike) restoreDisk(n *Node) error {
	if n.Role == builder || s.rng.IntN(2) == 0 {
		return n.mirror(n.oldDisk(), n.Dir)
	}
	s.note("in-place")
	return overwrite(n.oldDisk(), n.Dir)
}

func (s *strike) damage(harm func(*rand.Rand, *os.File, int64) error) error {
	// The number of files differs from run to run, and must not shift the draws that follow.
	harmed, err := damage(fork(s.rng), s.victim.Dir, harm)
	s.details = append(s.details, harmed[:min(len(harmed), 8)]...)
	return err
}

// rot flips bits under a running node, which is restarted later so that its next "synced" speaks of them.
// A builder is stopped first, because nobody could tell a flip in a running step's file from the step's own work.
func (s *strike) rot() error {
	if s.victim.Role == builder {
		s.victim.kill()
	}
	err := s.damage(flipBits)
	s.hold(1500, 3000)
	s.victim.kill()
	return errors.Join(err, s.victim.start())
}

// relapse strikes the victim again while it recovers from the loss of its disk.
func (s *strike) relapse() error {
	err := s.wipe()
	for range 2 {
		s.hold(20, 700)
		s.victim.kill()
		if s.rng.IntN(3) == 0 {
			err = errors.Join(err, s.damage(cutShort))
		}
		err = errors.Join(err, s.victim.start())
	}
	return err
}

func (s *strike) fullDisk() error {
	return s.victim.onSmallDisk(func() error {
		s.hold(1000, 2000)
		ballast, err := fill(s.victim.Dir)
		if err != nil {
			return err
		}
		s.hold(3000, 6000)
		err = ballast.Close()
		s.hold(1000, 2000)
		return err
	})
}

// blackout kills every node at once, and at times once more as they come back. Half of the time, one scheduler and
// one cache node also lose their disks.
func (s *strike) blackout() (err error) {
	nodes := s.cluster.Nodes
	for again := range 1 + s.rng.IntN(2) {
		for _, n := range nodes {
			n.signal(syscall.SIGKILL)
		}
		for _, n := range nodes {
			n.kill()
		}
		if again == 0 && s.rng.IntN(2) == 0 {
			for _, n := range []*Node{s.leader, pick(s.rng, s.cluster.withRole(cache))} {
				err = errors.Join(err, empty(n.Dir))
				s.details = append(s.details, "wiped "+n.Name)
			}
		}
		for _, i := range s.rng.Perm(len(nodes)) {
			s.hold(0, 150)
			err = errors.Join(err, nodes[i].start())
		}
		s.hold(100, 1500)
	}
	return err
}

// amnesia has a bare majority commit entries. One of it then returns with an empty or old disk while the others are
// paused, and meets the schedulers that never saw those entries. If together they elect a leader, the entries are lost.
func (s *strike) amnesia() error {
	followers := slices.DeleteFunc(s.cluster.withRole(scheduler), func(n *Node) bool { return n == s.leader })
	s.rng.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	behind := followers[:len(followers)/2]
	holders := append([]*Node{s.leader}, followers[len(behind):]...)
	s.victim = pick(s.rng, holders)
	forget, how := func() error { return empty(s.victim.Dir) }, "wiped "
	if s.rng.IntN(2) == 0 {
		if err := s.victim.saveDisk(); err != nil {
			return err
		}
		forget, how = func() error { return s.restoreDisk(s.victim) }, "rolled back "
	}
	s.details = append(s.details, how+s.victim.Name)

	// Those behind are dead and not paused, or they would find the entries in their sockets.
	for _, n := range behind {
		n.kill()
	}
	s.hold(1500, 3000)
	for _, n := range holders {
		n.signal(syscall.SIGSTOP)
		defer n.signal(syscall.SIGCONT)
	}
	err := s.restart(forget)
	for _, n := range behind {
		err = errors.Join(err, n.start())
	}
	s.hold(5000, 8000)
	return err
}
