package faults

import (
	"cmp"
	"context"
	cryptorand "crypto/rand"
	"errors"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/record"
	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// stormLength is the longest that a storm's cuts last. It is well within the minute for which a node with an old
// disk looks for one that knows better, since past that the promises make their one exception.
const stormLength = 25 * time.Second

// Kinds lists the names of the faults for a cluster on loopback or in a private network, with zones or without.
func Kinds(loopback, zones bool) []string {
	kinds := slices.Concat(slices.Collect(maps.Keys(nodeFaults)), slices.Collect(maps.Keys(clusterFaults)))
	if loopback {
		kinds = without(kinds, record.Starving, choking) // which need root
	} else {
		kinds = slices.AppendSeq(slices.AppendSeq(append(kinds, replacement), maps.Keys(linkFaults)), maps.Keys(partitions))
	}
	for kind, fault := range zoneFaults {
		if zones && (!loopback || !fault.networked) {
			kinds = append(kinds, kind)
		}
	}
	slices.Sort(kinds)
	return kinds
}

// Schedule strikes in rounds. A round is a storm, in which faults of links and of nodes overlap at random, or one of
// the fixed sequences that aim at a promise. A storm may begin before the cluster has recovered from the last.
type Schedule struct {
	Cluster *Cluster
	Client  record.Client // the operator's
	Seed    uint64
	Kinds   []string // of Kinds
}

// director is a Schedule under way.
type director struct {
	*bounds
	kinds []string
	stale bool // the members have changed since the files were written
}

// Run starts rounds for so long, and returns when the cluster has recovered from the last, or has failed to.
// Faults and failures to recover go into the record.
func (s Schedule) Run(ctx context.Context, length time.Duration) (recovered bool, err error) {
	ctx, abandon := context.WithCancel(ctx)
	defer abandon()
	d := &director{bounds: newBounds(ctx, s.Cluster, s.Client), kinds: s.Kinds}
	watching, stop := context.WithCancel(ctx)
	var watcher sync.WaitGroup
	watcher.Go(func() { d.recordOutages(watching) })
	watcher.Go(func() { d.recordMishaps(watching) })
	defer watcher.Wait()
	defer stop()
	err = d.run(rand.New(rand.NewPCG(s.Seed, 0)), time.Now().Add(length))
	if err != nil {
		abandon()
	}
	if err = cmp.Or(err, d.offered.Wait()); errors.Is(err, errUnsettled) {
		return false, nil
	}
	return err == nil, err
}

// Ready adds so many schedulers without a vote to a new cluster, and waits until it is whole.
func (s Schedule) Ready(ctx context.Context, nonVoters int) error {
	b := newBounds(ctx, s.Cluster, s.Client)
	for range nonVoters {
		n, err := s.Cluster.newNode(nonVoter)
		if err != nil {
			return err
		}
		n.Zone = s.Cluster.Nodes[0].Zone
		s.Cluster.Nodes = append(s.Cluster.Nodes, n)
		if err := b.admit(n); err != nil {
			return err
		}
	}
	return b.settle()
}

// Maim kills as many nodes as the promises allow to be lost: a minority of the schedulers, and a cache node, or a zone.
func (s Schedule) Maim(ctx context.Context) error {
	b, rng := newBounds(ctx, s.Cluster, s.Client), rand.New(rand.NewPCG(s.Seed, 1))
	if err := b.settle(); errors.Is(err, errUnsettled) {
		return nil // it is in the record
	} else if err != nil {
		return err
	}
	return b.strike(rng).record("maim", "all", func(st *strike) error {
		if b.leader.Zone != "" {
			killAll(st.pickZone())
			return nil
		}
		for _, role := range []string{scheduler, cache} {
			for range b.most[role] {
				n := b.take(rng, role, true)
				n.kill()
				st.note(n.Name)
			}
		}
		return nil
	})
}

func (d *director) run(rng *rand.Rand, end time.Time) error {
	var deck []string // dealt without replacement, so that a short run sees many kinds
	third := time.Until(end) / 3
	lastThird := end.Add(-third)
	for overlap := false; time.Now().Before(end) || d.cluster.upgrading(); {
		if len(deck) == 0 {
			deck = shuffled(rng, d.kinds)
		}
		var kind string
		if len(deck) > 0 {
			kind, deck = deck[0], deck[1:]
		}
		sequence := clusterFaults[kind]
		if sequence == nil {
			sequence = partitions[kind]
		}
		if sequence == nil {
			sequence = zoneFaults[kind].act
		}
		if d.cluster.upgrading() && time.Now().After(lastThird) {
			kind, sequence = record.Upgrade, (*strike).finishUpgrade
		}
		replaces := slices.Contains([]string{replacement, usurpation, refounding, zoneReplacement}, kind)
		if !overlap || sequence != nil || replaces {
			if err := d.recover(replaces); err != nil {
				return err
			}
		}
		var err error
		if overlap = false; sequence != nil {
			err = d.strike(rng).record(kind, "all", sequence)
		} else if kind != "" {
			overlap, err = d.storm(rng, kind)
		}
		if err != nil {
			return err
		}
		if kind == record.Upgrade && slices.Contains(d.kinds, division) {
			// The upgrade may have taken the rest of the time, and only now can the farm be divided.
			deck, end = slices.Insert(deck, 0, division), time.Now().Add(third)
		}
		d.stale = d.stale || replaces
	}
	return d.recover(false)
}

// recover waits until the cluster is whole. Before a replacement it renews the files, so that none is more than one change old.
func (d *director) recover(beforeReplacement bool) error {
	if err := d.settle(); err != nil || !beforeReplacement || !d.stale {
		return err
	}
	d.stale = false
	return d.updateFiles()
}

// storm strikes the links with one fault after another, and meanwhile the nodes of each role likewise. It begins with
// the given kind, and reports whether another storm may follow before the cluster has recovered.
func (d *director) storm(rng *rand.Rand, first string) (overlap bool, err error) {
	ofLinks := slices.DeleteFunc(slices.Clone(d.kinds), func(kind string) bool { return linkFaults[kind] == nil })
	ofNodes := slices.DeleteFunc(slices.Clone(d.kinds), func(kind string) bool { return nodeFaults[kind].act == nil })
	// An old disk must meet those who know better, before further cuts hide them.
	overlap = rng.IntN(2) == 0 && first != rollback && first != replacement
	if overlap {
		ofNodes = without(ofNodes, rollback)
	}

	var group errgroup.Group
	end := time.Now()
	if len(ofLinks) > 0 {
		end = end.Add(stormLength/3 + time.Duration(rng.Int64N(int64(stormLength*2/3))))
		rng := fork(rng)
		group.Go(func() error { return d.harmLinks(rng, first, ofLinks, end) })
	}
	if slices.Contains(d.kinds, division) && rng.IntN(2) == 0 {
		st := d.strike(rng)
		group.Go(func() error {
			return st.record(division, "all", func(st *strike) error { return st.redivide(end.Add(5 * time.Second)) })
		})
	}
	if first == replacement {
		for _, role := range pick(rng, [][]string{{scheduler}, {cache}, {scheduler, cache}}) {
			st := d.strike(rng)
			st.victim = d.take(rng, role, true)
			group.Go(func() error {
				return st.record(replacement, role, func(st *strike) error { return st.replace(end) })
			})
		}
	}
	roles := append(slices.Repeat([]string{scheduler}, d.most[scheduler]), cache, builder, nonVoter, gateway)
	for _, role := range roles {
		kinds := slices.DeleteFunc(slices.Clone(ofNodes), func(kind string) bool { return cmp.Or(nodeFaults[kind].only, role) != role })
		if role == gateway && rng.IntN(3) > 0 { // mostly it must bear the faults of the others
			continue
		}
		if rng := fork(rng); len(kinds) > 0 {
			group.Go(func() error { return d.harmNodes(rng, role, first, kinds, end) })
		}
	}
	return overlap, group.Wait()
}

func (d *director) harmLinks(rng *rand.Rand, kind string, kinds []string, end time.Time) error {
	for ; time.Now().Before(end); kind = "" {
		if linkFaults[kind] == nil {
			kind = pick(rng, kinds)
		}
		st := d.strike(rng)
		st.end = time.Now().Add(min(st.between(2000, 12000), time.Until(end)))
		// Any of them may take a step from a builder. Each cut gives way to the next at one instant.
		if err := st.record(kind, "all", linkFaults[kind]); err != nil {
			return err
		}
	}
	return d.cluster.network.Cut()
}

func (d *director) harmNodes(rng *rand.Rand, role, kind string, kinds []string, end time.Time) error {
	for once := true; once || time.Until(end) > 3*time.Second; once, kind = false, "" {
		if !slices.Contains(kinds, kind) {
			kind = pick(rng, kinds)
		}
		st := d.strike(rng)
		st.hold(0, 1000)
		if _, _, err := d.look(); err != nil {
			return err
		}
		if st.victim = d.take(rng, role, nodeFaults[kind].loss); st.victim == nil {
			continue
		}
		if err := st.record(kind, role, nodeFaults[kind].act); err != nil {
			return err
		}
		d.release(st.victim)
		time.Sleep(min(st.between(0, 8000), time.Until(end))) // so that work gets done, and can be lost
	}
	return nil
}

// strike is one fault under way. It leaves its victims running, though perhaps not yet synced.
type strike struct {
	*bounds
	rng     *rand.Rand
	victim  *Node     // nil in a fault of links or of the whole cluster
	end     time.Time // of a fault of links
	details []string  // for the record
}

func (b *bounds) strike(rng *rand.Rand) *strike { return &strike{bounds: b, rng: fork(rng)} }

// fork makes a source of its own, so that one fault's draws do not shift another's.
func fork(rng *rand.Rand) *rand.Rand { return rand.New(rand.NewPCG(rng.Uint64(), 0)) }

// record carries out a fault, and adds it to the record.
func (s *strike) record(kind, role string, act func(*strike) error) error {
	e := record.Event{Op: record.OpFault, Subject: role, Args: []string{kind}, Start: time.Now()}
	if s.victim != nil {
		e.Args = append(e.Args, s.victim.Name)
	}
	leader := s.lastLeader()
	err := act(s)
	e.End, e.Args = time.Now(), append(e.Args, s.details...)
	s.client.Log.Add(e)
	slog.Info("fault", "what", e.Args, "leader", leader.Name, "lasted", e.Took().Round(time.Millisecond))
	return err
}

// ownJob is a build that shares no step with any other.
func ownJob(shape workload.Shape, revision int) workload.Job {
	run := cryptorand.Text()[:8]
	return workload.Job{Run: run, Shape: shape, Revision: revision, User: "operator", Key: run}
}

// offer submits a build of so many steps for the fault to meet. It is waited for meanwhile, since it may rightly be
// forgotten before the check.
func (s *strike) offer(shape workload.Shape, steps int) error {
	job := ownJob(shape, steps)
	job.Detach = true
	submitted, err := s.client.Submit(s.ctx, job)
	if id := record.Answer[record.Build](submitted).ID; id != "" {
		s.offered.Go(func() error {
			_, err := s.client.Ask(s.ctx, record.OpWait, id)
			return err
		})
	}
	return err
}

func (s *strike) note(details ...string) { s.details = append(s.details, details...) }

// between draws a time of least to most milliseconds.
func (s *strike) between(least, most int) time.Duration {
	return time.Duration(least+s.rng.IntN(most-least)) * time.Millisecond
}

// hold lets such a time pass.
func (s *strike) hold(least, most int) { time.Sleep(s.between(least, most)) }
