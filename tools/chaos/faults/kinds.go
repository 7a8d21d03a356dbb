package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// Mounting are the kinds of fault that mount something.
var Mounting = []string{"brim", "freeze", "full"}

const (
	rollback = "rollback"
	choking  = "choke"
)

// nodeFaults strike one node, and those that are a loss harm its disk.
var nodeFaults = map[string]struct {
	act  func(*strike) error
	loss bool
	only string // the role that it strikes, if not all
}{
	"kill":        {act: func(s *strike) error { return s.restart(func() error { return nil }) }},
	"pause":       {act: (*strike).pause},
	"stutter":     {act: (*strike).stutter, only: builder},
	"notice":      {act: (*strike).giveNotice, only: builder},
	"drain":       {act: (*strike).drain, only: builder},
	"switch":      {act: (*strike).switchRelease},
	"wipe":        {act: (*strike).wipe, loss: true},
	rollback:      {act: (*strike).rollBack, loss: true},
	"flip":        {act: func(s *strike) error { return s.restart(func() error { return s.damage(flipBits) }) }, loss: true},
	"truncate":    {act: func(s *strike) error { return s.restart(func() error { return s.damage(cutShort) }) }, loss: true},
	"rot":         {act: (*strike).rot, loss: true},
	"rot-log":     {act: rotOf(logFiles), loss: true, only: scheduler},
	"rot-pack":    {act: rotOf(packFiles), loss: true, only: cache},
	"rot-witness": {act: rotOf(witnessFiles), loss: true, only: cache},
	"relapse":     {act: (*strike).relapse, loss: true},
	"full":        {act: (*strike).fullDisk, loss: true},
	"brim":        {act: (*strike).brim, loss: true},
}

// clusterFaults are fixed sequences that begin with a whole cluster, and need no private network.
var clusterFaults = map[string]func(*strike) error{
	"blackout":      (*strike).blackout,
	"amnesia":       func(s *strike) error { return s.amnesia(s.emptyOrOld) },
	"decay":         func(s *strike) error { return s.amnesia(s.rottenLog) },
	"spot":          (*strike).spot,
	"chase":         (*strike).chase,
	record.Starving: (*strike).straggle,
	"stall":         (*strike).stall,
	choking:         (*strike).choke,
	"freeze":        (*strike).freeze,
	"crashloop":     (*strike).crashLoop,
	division:        (*strike).divideUnderLoad,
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
		err := s.victim.fillFor(s.between(3000, 6000))
		s.hold(1000, 2000)
		return err
	})
}

// brim fills the victim's disk for a moment, again and again, while steps run that pass over a failed write.
func (s *strike) brim() error {
	return s.victim.onSmallDisk(func() error {
		s.hold(1000, 2000)
		err := s.offer(workload.Careless, s.cluster.slots)
		for range 4 + s.rng.IntN(8) {
			s.hold(100, 700)
			err = errors.Join(err, s.victim.fillFor(s.between(1, 150)))
		}
		s.hold(2000, 3000) // for the steps to end
		return err
	})
}

// crashLoop kills one builder again and again, while long steps keep all others busy. It is then the only one with a
// free slot for the steps that it has lost, and none of them may fail for that.
func (s *strike) crashLoop() error {
	s.victim = s.nodes(s.rng, builder)[0]
	s.note(s.victim.Name)
	err := s.offer(workload.Long, s.cluster.slots)
	for end := time.Now().Add(workload.LongSeconds * time.Second); err == nil && time.Now().Before(end); {
		s.hold(500, 1500)
		s.victim.kill()
		err = s.victim.start()
	}
	return err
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

// amnesia has a bare majority commit entries. One of it then returns with a disk that lacks them while the others are
// paused, and meets the schedulers that never saw those entries. If together they elect a leader, the entries are lost.
func (s *strike) amnesia(prepare func() (forget func() error, err error)) error {
	followers := slices.DeleteFunc(s.cluster.withRole(scheduler), func(n *Node) bool { return n == s.leader })
	s.rng.Shuffle(len(followers), func(i, j int) { followers[i], followers[j] = followers[j], followers[i] })
	behind := followers[:len(followers)/2]
	holders := append([]*Node{s.leader}, followers[len(behind):]...)
	s.victim = pick(s.rng, holders)
	forget, err := prepare()
	if err != nil {
		return err
	}

	// Those behind are dead and not paused, or they would find the entries in their sockets.
	for _, n := range behind {
		n.kill()
	}
	s.hold(1500, 3000)
	for _, n := range holders {
		n.signal(syscall.SIGSTOP)
		defer n.signal(syscall.SIGCONT)
	}
	err = s.restart(forget)
	for _, n := range behind {
		err = errors.Join(err, n.start())
	}
	s.hold(5000, 8000)
	return err
}

func (s *strike) emptyOrOld() (forget func() error, err error) {
	if s.rng.IntN(2) == 0 {
		s.note("rolled back " + s.victim.Name)
		return func() error { return s.restoreDisk(s.victim) }, s.victim.saveDisk()
	}
	s.note("wiped " + s.victim.Name)
	return func() error { return empty(s.victim.Dir) }, nil
}

func (s *strike) rottenLog() (forget func() error, err error) {
	s.note(s.victim.Name)
	return func() error { return s.spoil(logFiles) }, nil
}
