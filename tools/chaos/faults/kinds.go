package faults

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"syscall"
	"time"
)

// strike is one fault under way. It leaves its victims running, though perhaps not yet synced.
type strike struct {
	rng     *rand.Rand
	cluster *Cluster
	leader  *Node
	victim  *Node    // nil in a fault of the whole cluster
	details []string // for the record
}

// FullDisk is the one kind of fault that needs root, to mount a tmpfs.
const FullDisk = "full"

// nodeFaults strike one node, and clusterFaults several.
var (
	nodeFaults = map[string]func(*strike) error{
		"kill":     func(s *strike) error { return s.restart(func() error { return nil }) },
		"pause":    (*strike).pause,
		"wipe":     (*strike).wipe,
		"rollback": (*strike).rollBack,
		"flip":     func(s *strike) error { return s.restart(func() error { return s.damage(flipBits) }) },
		"truncate": func(s *strike) error { return s.restart(func() error { return s.damage(cutShort) }) },
		"rot":      (*strike).rot,
		"relapse":  (*strike).relapse,
		FullDisk:   (*strike).fullDisk,
	}
	clusterFaults = map[string]func(*strike) error{
		"blackout": (*strike).blackout,
		"amnesia":  (*strike).amnesia,
	}
)

// hold lets between least and most milliseconds pass.
func (s *strike) hold(least, most int) {
	time.Sleep(time.Duration(least+s.rng.IntN(most-least)) * time.Millisecond)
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
	return s.restart(s.restoreDisk)
}

func (s *strike) restoreDisk() error { return s.victim.mirror(s.victim.oldDisk(), s.victim.Dir) }

func (s *strike) damage(harm func(*rand.Rand, *os.File, int64) error) error {
	// The number of files differs from run to run, and must not shift the draws that follow.
	harmed, err := damage(rand.New(rand.NewPCG(s.rng.Uint64(), 0)), s.victim.Dir, harm)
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
		forget, how = s.restoreDisk, "rolled back "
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

func pick[T any](rng *rand.Rand, from []T) T { return from[rng.IntN(len(from))] }
