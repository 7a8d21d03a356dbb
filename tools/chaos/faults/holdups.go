package faults

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// These faults make steps wait for their builders, and leave the steps' own processes alone.

// stall pauses all builders at once, so that their steps have nowhere else to go.
func (s *strike) stall() error {
	builders := s.cluster.withRole(builder)
	for _, signal := range []syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT} {
		for _, n := range builders {
			n.signal(signal)
		}
		s.hold(3300, 7000)
	}
	return nil
}

// stutter pauses a builder again and again, each time for less than the second after which a run is void.
func (s *strike) stutter() error {
	for range 12 {
		s.victim.signal(syscall.SIGSTOP)
		s.hold(500, 950)
		s.victim.signal(syscall.SIGCONT)
		s.hold(1, 5)
	}
	return nil
}

// choke starves a builder, but not its steps.
func (s *strike) choke() error { return s.chokeAll(s.nodes(s.rng, builder)[:1]) }

func (s *strike) chokeAll(victims []*Node) error {
	s.note(names(victims)...)
	for _, n := range victims {
		n.blows.Add(1)
	}
	return s.besideHogs(func(all, one *unix.CPUSet) {
		move := func(processors *unix.CPUSet, niceness int) {
			for _, n := range victims {
				moveSession(n.PID, niceness)
				moveThreads(n.PID, processors, niceness)
			}
		}
		spareSteps := func() {
			for _, n := range victims {
				walk(n.PID, func(_, pid int) { moveThreads(pid, all, 0) })
			}
		}
		move(one, 19)
		for end := time.Now().Add(starvingTime / 2); time.Now().Before(end); time.Sleep(50 * time.Millisecond) {
			spareSteps() // a new step inherits the builder's lot
		}
		move(all, 0)
		spareSteps()
	})
}

// trickle slows what all builders receive, so that a read from the cache takes most of a second.
func (s *strike) trickle() error {
	return s.throttled(hostsOf(s.cluster.withRole(builder)...), []string{"down"}, []int{3, 4, 6}, func() error {
		s.hold(15_000, 25_000)
		return nil
	})
}

// freeze has a builder's disk take no write for seconds, while steps have their files on it.
func (s *strike) freeze() error {
	n := s.nodes(s.rng, builder)[0]
	s.note(n.Name)
	image := n.Dir + ".ext4"
	defer os.Remove(image)
	startWith := func(stepMemory int) error {
		return errors.Join(configure(n.Argv[len(n.Argv)-1], map[string]any{"step_memory_bytes": stepMemory}), n.start())
	}
	n.kill()
	if err := errors.Join(tool("mkfs.ext4", "-q", image, "4G"), tool("mount", "-o", "loop", image, n.Dir)); err != nil {
		return err
	}
	err := errors.Join(startWith(workload.SmallStepMemory), s.settle())
	for round := 0; round < 3 && err == nil; round++ {
		err = s.freezeUnderProbes(n)
	}
	s.hold(4000, 5000) // for the steps to end
	n.kill()
	return errors.Join(err, unix.Unmount(n.Dir, unix.MNT_DETACH), startWith(0))
}

func (s *strike) freezeUnderProbes(n *Node) error {
	for range s.cluster.withRole(builder) {
		if err := s.offer(workload.Probing, workload.ProbeDisk); err != nil {
			return err
		}
	}
	s.hold(1500, 3500)
	n.blows.Add(1)
	if err := tool("fsfreeze", "--freeze", n.Dir); err != nil {
		return err
	}
	s.hold(4000, 9000)
	return tool("fsfreeze", "--unfreeze", n.Dir)
}

func tool(name string, args ...string) error {
	if out, err := exec.Command(name, args...).CombinedOutput(); err != nil {
		return fmt.Errorf("%s %v: %w: %s", name, args, err, out)
	}
	return nil
}
