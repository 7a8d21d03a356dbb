package faults

import (
	"errors"
	"os"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/network"
	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// The kinds of partition in which members are replaced.
const (
	usurpation = "usurp"
	refounding = "refound"
)

// partitions are fixed sequences that begin with a whole cluster. Most outlast every timeout in the manual.
var partitions = map[string]func(*strike) error{
	"siege":      (*strike).siege,
	"trickle":    (*strike).trickle,
	"crawl":      (*strike).crawl,
	"moving":     func(s *strike) error { return s.moving(false) },
	"moving-old": func(s *strike) error { return s.moving(true) },
	usurpation:   (*strike).usurp,
	refounding:   (*strike).refound,
}

// connectedFor is how long a majority must have been connected before promise 4 applies.
const connectedFor = time.Minute

// minority picks as many schedulers and cache nodes as may be lost, and returns them with the others of each role.
func (s *strike) minority() (few, schedulers, caches []*Node) {
	schedulers, caches = s.nodes(s.rng, scheduler), s.nodes(s.rng, cache)
	n := s.most[scheduler]
	return append(slices.Clone(schedulers[:n]), caches[0]), schedulers[n:], caches[1:]
}

// isolate cuts some nodes off from all others, with a builder and a group of users. A third of the cuts are one-way.
func (s *strike) isolate(nodes []*Node) error {
	far := append(hostsOf(nodes...), s.nodes(s.rng, builder)[0].host, pick(s.rng, s.cluster.userHosts))
	near := without(s.everyone(), far...)
	way := pick(s.rng, []string{"apart", "apart", "apart", "apart", "mute", "deaf"})
	s.noteHosts(way, far)
	return s.cluster.network.Cut(map[string][]network.Link{
		"apart": network.Between(far, near), "mute": network.OneWay(far, near), "deaf": network.OneWay(near, far),
	}[way]...)
}

// progress demands that a new build succeeds, under a cut that leaves a majority connected.
func (s *strike) progress() error {
	e, err := s.client.Submit(s.ctx, ownJob(workload.Nap, 0))
	if err == nil && (e.Exit != 0 || e.Took() > connectedFor) {
		s.problem(record.BuildsEnd, "with a majority connected (%v), a build took %s and gave exit %d: %s%s",
			s.details, e.Took(), e.Exit, e.Stdout, e.Stderr)
		return errUnsettled
	}
	return err
}

// siege keeps a minority cut off for over a minute, in which some of it loses its disks. That is within the bounds,
// so the majority must work throughout, and no build may fail. Another cache node restarts meanwhile, after which no
// blob can be proved missing.
func (s *strike) siege() (err error) {
	defer func() { err = errors.Join(err, s.cluster.network.Cut()) }()
	few, _, caches := s.minority()
	end := time.Now().Add(connectedFor + s.between(5000, 20000))
	if err := s.isolate(few); err != nil {
		return err
	}
	for _, s.victim = range shuffled(s.rng, few) {
		if s.hold(0, 5000); s.rng.IntN(2) == 0 {
			s.note("wiped " + s.victim.Name)
			err = errors.Join(err, s.wipe())
		}
	}
	s.note("restarted " + caches[0].Name)
	caches[0].kill()
	for err = errors.Join(err, caches[0].start()); err == nil && time.Now().Before(end); s.hold(2000, 6000) {
		err = s.progress()
	}
	return err
}

// moving cuts off a minority, which so falls behind. Some of the others then return with empty or old disks on that
// minority's side, where together they are most of the schedulers and two cache nodes, and know nothing recent.
func (s *strike) moving(oldDisks bool) (err error) {
	defer func() { err = errors.Join(err, s.cluster.network.Cut()) }()
	few, schedulers, caches := s.minority()
	victims := append(slices.Clone(schedulers[:1+s.rng.IntN(s.most[scheduler])]), caches[0])
	forget, stay := func(n *Node) error { return empty(n.Dir) }, s.between(30000, 80000)
	if oldDisks {
		forget, stay = s.restoreDisk, stormLength
		for _, n := range victims {
			err = errors.Join(err, n.saveDisk())
		}
	}
	if err := errors.Join(err, s.isolate(few), s.progress()); err != nil {
		return err
	}
	s.hold(0, 4000)
	if err := s.defect(victims, few, forget); err != nil {
		return err
	}
	for end := time.Now().Add(stay); err == nil && time.Now().Before(end); time.Sleep(time.Second) {
		var e record.Event
		e, err = s.client.Ask(s.ctx, record.OpStatus, "")
		shown := record.Answer[record.Status](e).Node(victims[0].Name)
		if e.Start.After(end.Add(record.StatusAge-stay)) && shown.Up && shown.Synced {
			s.problem(record.OldDisk, "%s shows as synced, and reaches no scheduler that has the last builds (%v): %s", victims[0].Name, s.details, e.Stdout)
			time.Sleep(time.Until(end))
		}
	}
	return err
}

// usurp replaces a minority that is cut off and runs on. Members then return with empty disks and their old files on
// its side, where together they are most of the old list.
func (s *strike) usurp() (err error) {
	defer func() { err = errors.Join(err, s.cluster.network.Cut()) }()
	few, schedulers, caches := s.minority()
	few = few[len(few)-2:] // one machine, so that every file still names most of the members
	var heirs []*Node      // before the cut, so that they are on a side
	for _, old := range few {
		heir, err := s.heir(old)
		if err != nil {
			return err
		}
		heirs = append(heirs, heir)
	}
	if err := errors.Join(s.isolate(few), s.progress()); err != nil {
		return err
	}
	for i, old := range few {
		if err := s.succeed(old, heirs[i]); err != nil {
			return err
		}
	}
	if err := errors.Join(s.settle(s.nodes(s.rng, builder)...), s.progress()); err != nil {
		return err
	}
	victims := append(slices.Clone(schedulers[:s.most[scheduler]]), caches[0])
	if err := s.defect(victims, few, func(n *Node) error { return empty(n.Dir) }); err != nil {
		return err
	}
	return s.keepWorking()
}

// refound replaces all members but as many as may be lost. All the old ones then start on empty disks, out of reach of
// the new ones. To them it looks like a cluster's first start, and a build that they accepted would be lost.
func (s *strike) refound() (err error) {
	defer func() { err = errors.Join(err, s.cluster.network.Cut()) }()
	few, schedulers, caches := s.minority()
	few, former := append(few, s.nodes(s.rng, nonVoter)...), slices.Concat(schedulers, caches)
	files := map[*Node][]byte{} // as they are before the changes
	for _, n := range slices.Concat(few, former) {
		if files[n], err = os.ReadFile(s.cluster.file(n.Name)); err != nil {
			return err
		}
	}
	for _, old := range former {
		heir, err := s.heir(old)
		if err != nil {
			return err
		}
		if err := s.succeed(old, heir); err != nil {
			return err
		}
		if err := s.settle(); err != nil {
			return err
		}
		// No file may be left that names no present scheduler.
		if err := s.updateFiles(); err != nil {
			return err
		}
	}
	s.mu.Lock()
	s.cluster.removed = former // they return
	s.mu.Unlock()
	forget := func(n *Node) error {
		return errors.Join(empty(n.Dir), os.WriteFile(s.cluster.file(n.Name), files[n], 0o600))
	}
	if err := s.defect(slices.Concat(few, former), nil, forget); err != nil {
		return err
	}
	return s.keepWorking()
}

func (s *strike) keepWorking() (err error) {
	for end := time.Now().Add(s.between(30000, 70000)); err == nil && time.Now().Before(end); s.hold(2000, 6000) {
		err = s.progress()
	}
	return err
}

// defect kills the victims, makes them forget, and starts them on the far side of the partition.
func (s *strike) defect(victims, far []*Node, forget func(*Node) error) (err error) {
	s.note(append([]string{"lost"}, names(victims)...)...)
	for _, n := range victims {
		n.kill()
	}
	for _, n := range victims {
		err = errors.Join(err, forget(n))
	}
	s.lose(victims...)
	err = errors.Join(err, s.isolate(slices.Concat(far, victims)))
	for _, n := range victims {
		err = errors.Join(err, n.start())
	}
	return err
}
