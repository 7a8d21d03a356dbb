package faults

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// exitPatience is in milliseconds. A builder without a leader leaves after 60 s.
const exitPatience = 90_000

// giveNotice takes a builder away as a cloud does. In a storm the leader may not hear of it, so it is a mishap.
func (s *strike) giveNotice() error {
	s.victim.alive.Store(false)
	return s.terminate(s.victim)
}

// terminate stops nodes in order, and starts them again. A second SIGTERM has a builder hand back its steps.
func (s *strike) terminate(nodes ...*Node) error {
	if !slices.ContainsFunc(nodes, func(n *Node) bool { return n.Role == builder }) {
		return s.stopAndStart(nodes)
	}
	notice := record.Event{Op: record.OpFault, Subject: builder, Args: []string{record.Notice}, Start: time.Now()}
	err := s.stopAndStart(nodes)
	notice.End = time.Now()
	s.client.Log.Add(notice)
	return err
}

func (s *strike) stopAndStart(nodes []*Node) (err error) {
	for _, n := range nodes {
		n.signal(syscall.SIGTERM)
	}
	s.hold(50, 2000)
	for _, n := range nodes {
		if n.Role == builder {
			n.signal(syscall.SIGTERM)
		}
	}
	for _, n := range nodes {
		if !n.exits(exitPatience) {
			return errors.New(n.Name + " did not exit after SIGTERM")
		}
		err = errors.Join(err, n.start())
	}
	return err
}

// spot takes all builders away from long steps, more often than they may die. That is no mishap, so it excuses nothing.
func (s *strike) spot() error {
	err := s.offer(workload.Long, 2)
	for round := 0; round < 6 && err == nil; round++ {
		if err = s.terminate(s.nodes(s.rng, builder)...); err == nil {
			err = s.settle()
		}
	}
	return err
}

// drain demands that a drained builder starts nothing. The command is interrupted if a step that never ends is there.
func (s *strike) drain() error {
	s.victim.drained.Store(true)
	defer s.victim.drained.Store(false)
	brief, cancel := context.WithTimeout(s.ctx, 10*time.Second)
	defer cancel()
	if e, err := s.client.Administer(brief, "drain", s.victim.Name); err == nil && e.Exit == 0 {
		s.note("done")
		var counts []int
		for range 2 {
			time.Sleep(2 * record.StatusAge)
			e, err := s.client.Ask(s.ctx, record.OpStatus, "")
			if err != nil {
				return err
			}
			if shown := record.Answer[record.Status](e).Node(s.victim.Name); shown.Up {
				counts = append(counts, shown.Executions)
			}
		}
		if len(counts) == 2 && counts[1] > counts[0] {
			s.problem(record.Scheduling, "%s is drained, and its executions went from %d to %d",
				s.victim.Name, counts[0], counts[1])
		}
	}
	return s.insist("undrain", s.victim.Name)
}

// straggle starves one builder under steps whose usual time is known, so that some get a backup.
func (s *strike) straggle() error {
	build := func() error {
		job := ownJob(workload.Timed, s.cluster.slots/2)
		job.Seconds = 1
		_, err := s.client.Submit(s.ctx, job)
		return err
	}
	var starving errgroup.Group
	err := build()
	starving.Go(func() error { return s.starve(s.nodes(s.rng, builder)[:1]) })
	for end := time.Now().Add(starvingTime); err == nil && time.Now().Before(end); {
		err = build()
	}
	return errors.Join(err, starving.Wait())
}

// Starve is one fault of the kind record.Starving or record.Choking, of one builder or of all. It needs root.
func (s Schedule) Starve(ctx context.Context, rng *rand.Rand, kind string, all bool) error {
	b := newBounds(ctx, s.Cluster, s.Client)
	victims, role := b.nodes(rng, builder), "all"
	if !all {
		victims, role = victims[:1], builder
	}
	if err := b.settle(); err != nil {
		return err
	}
	return b.strike(rng).record(kind, role, func(s *strike) error {
		if kind == record.Choking {
			return s.chokeAll(victims)
		}
		return s.starve(victims)
	})
}

const starvingTime = 30 * time.Second

// starve moves builders and their steps to one processor, at the lowest priority, beside programs that spin.
func (s *strike) starve(victims []*Node) error {
	s.note(names(victims)...)
	move := func(processors *unix.CPUSet, niceness int) {
		for _, n := range victims {
			moveSession(n.PID, niceness)
			moveThreads(n.PID, processors, niceness)
			walk(n.PID, func(_, pid int) { moveThreads(pid, processors, niceness) })
		}
	}
	return s.besideHogs(func(all, one *unix.CPUSet) {
		move(one, 19)
		time.Sleep(starvingTime)
		move(all, 0)
		move(all, 0) // those that began meanwhile
	})
}

// besideHogs acts while programs spin on one of all processors.
func (s *strike) besideHogs(act func(all, one *unix.CPUSet)) error {
	var all, one unix.CPUSet
	if err := unix.SchedGetaffinity(0, &all); err != nil {
		return err
	}
	for cpu := 0; one.Count() == 0; cpu++ {
		if all.IsSet(cpu) {
			one.Set(cpu)
		}
	}
	hogs := pick(s.rng, []int{8, 24})
	s.note(fmt.Sprint("hogs=", hogs))
	for range hogs {
		hog := exec.Command("sh", "-c", "while :; do :; done")
		hog.SysProcAttr = detached(nil)
		if err := hog.Start(); err != nil {
			return err
		}
		defer func() { _, _ = hog.Process.Kill(), hog.Wait() }() // they say only that it was killed
		if err := unix.SchedSetaffinity(hog.Process.Pid, &one); err != nil {
			return err
		}
	}
	act(&all, &one)
	return nil
}

// moveSession is for kernels that share processors among sessions first. A node that start has run has its own.
func moveSession(pid, niceness int) {
	_ = os.WriteFile(fmt.Sprintf("/proc/%d/autogroup", pid), fmt.Append(nil, niceness), 0)
}

func moveThreads(pid int, processors *unix.CPUSet, niceness int) {
	for _, thread := range threads(pid) { // any may have ended
		_, _ = unix.SchedSetaffinity(thread, processors), unix.Setpriority(unix.PRIO_PROCESS, thread, niceness)
	}
}
