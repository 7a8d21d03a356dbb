package dispatcher_test

import (
	"fmt"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

func directory(listing string) content.Node {
	return content.Node{Ref: content.RefOf([]byte(listing)), Kind: content.KindDirectory}
}

// version returns a step of that name in some commit.
func version(name, commit string) step.Want {
	want := wide(name, 1)
	want.ID = content.Sum([]byte(name + commit))
	want.Inputs = []content.Mount{{Path: ".", Node: directory(fmt.Sprintf("%20s", commit))}}
	return want
}

// warmUp has b finish a generator with a large tree. It is the only builder so far, or the first.
func (f *farm) warmUp(b *builder) { f.configure(b, "first", 0) }

func (f *farm) configure(b *builder, commit string, staging time.Duration) {
	f.submit(commit, "u", version("configure", commit))
	f.send(b, f.configured(f.take(b), staging))
	f.commit()
	f.pass(time.Second)
}

func (f *farm) configured(lease *wire.Lease, staging time.Duration) *wire.Report {
	report := success(lease, "x")
	result := report.GetSuccess()
	result.Sample = wire.FromMounts(f.sample)
	result.InputFiles, result.InputBytes, result.Timing = 40_000, 300e6, &wire.Timing{Stage: staging.Microseconds(), Run: (8 * time.Second).Microseconds()}
	result.Outputs = wire.FromOutputs([]content.Entry{{Name: "out", Node: content.Node{Ref: content.RefOf([]byte("x")), Kind: content.KindRecipe}}})
	return report
}

// finishPrefetches has all builders do as they are told, turn by turn, and returns those that were told anything.
func (f *farm) finishPrefetches() (told []*builder) {
	for turn := f.finishTurn(); len(turn) > 0; turn = f.finishTurn() {
		told = append(told, turn...)
		if f.flush(); !slices.ContainsFunc(f.builders, func(b *builder) bool { return len(b.prefetches) > 0 }) {
			break
		}
	}
	return told
}

func (f *farm) finishTurn() (told []*builder) {
	f.pass(4 * time.Second)
	for _, b := range f.builders {
		if len(b.prefetches) > 0 {
			told = append(told, b)
		}
		for _, prefetch := range b.prefetches {
			f.Receive(b.connection, &wire.BuilderMessage{State: b.state, Prefetched: []uint64{prefetch.GetSerial()}})
		}
		b.prefetches = nil
	}
	return told
}

func (f *farm) wantRunning(want map[*builder]int) {
	f.t.Helper()
	for b, steps := range want {
		if len(b.running) != steps {
			f.t.Fatalf("%s runs %d steps, want %d", b.name, len(b.running), steps)
		}
	}
}

func TestHeavyStepsKeepToWarmBuildersForAWhile(t *testing.T) {
	f := newFarm(t)
	warm := f.addBuilder("warm", 1)
	f.warmUp(warm)
	f.elect() // the ledger remembers
	f.connect(warm)
	cold := f.addBuilder("cold", 4)
	f.submit("second", "u", version("configure", "second"))
	f.submit("third", "u", version("configure", "third"))
	f.wantRunning(map[*builder]int{warm: 1, cold: 0})
	f.pass(7 * time.Second) // what fetching on the cold one is thought to cost
	f.wantRunning(map[*builder]int{warm: 1, cold: 1})
}

func TestStepThatAwaitsWarmthHoldsUpNoOther(t *testing.T) {
	f := newFarm(t)
	warm := f.addBuilder("warm", 1)
	f.warmUp(warm)
	f.submit("second", "u", version("configure", "second"))
	cold := f.addBuilder("cold", 4)
	f.submit("third", "u", version("configure", "third"), wide("light", 1))
	f.wantRunning(map[*builder]int{warm: 1, cold: 1})
	f.succeed(warm)
	f.wantStarted("configure", "configure", "light", "configure")
	f.wantRunning(map[*builder]int{warm: 1, cold: 1})
}

func TestAnotherProjectsStepOfTheSameNameDoesNotWait(t *testing.T) {
	f := newFarm(t)
	warm := f.addBuilder("warm", 1)
	f.warmUp(warm)
	f.submit("second", "u", version("configure", "second"))
	cold := f.addBuilder("cold", 4)
	light := version("configure", "other")
	light.Inputs[0].Node = directory("few")
	f.submit("other", "v", light)
	f.wantRunning(map[*builder]int{warm: 1, cold: 1})
}

func TestTreeIsKeptWarmOnAsManyBuildersAsItsDemandNeeds(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 33)
	for i := range 255 {
		f.addBuilder(strconv.Itoa(i), 32).state.Cores = 1
	}
	f.warmUp(first)
	warm := map[*builder]bool{first: true}
	finish := func() {
		for _, b := range f.finishPrefetches() {
			warm[b] = true
		}
	}
	if finish(); len(warm) != 6 {
		t.Fatalf("%d builders are warm after one run, want 6", len(warm))
	}
	for i := range 200 { // ten a second, of 8 s each, with pauses
		f.submit(strconv.Itoa(i), "u", version("configure", strconv.Itoa(i)))
		for _, b := range f.builders {
			if len(b.running) > 0 {
				if !warm[b] {
					t.Fatalf("run %d went to %s, which is cold", i, b.name)
				}
				f.send(b, failure(f.take(b)))
			}
		}
		if f.pass(100 * time.Millisecond); i%50 == 0 {
			finish()
		}
	}
	if len(warm) < 10 || len(warm) > 34 {
		t.Fatalf("%d builders of one core are warm for 80 runs at once", len(warm))
	}
}

func TestReplacedTreeIsFetchedAheadAgain(t *testing.T) {
	f := newFarm(t)
	first := f.addBuilder("first", 9)
	for i := range 8 {
		f.addBuilder(strconv.Itoa(i), 8)
	}
	f.warmUp(first)
	f.finishPrefetches()
	if f.configure(first, "second", 10*time.Millisecond); len(f.finishPrefetches()) != 0 {
		t.Fatal("a builder that is current was told to fetch")
	}
	if f.configure(first, "another tree", 4*time.Second); len(f.finishPrefetches()) == 0 {
		t.Fatal("no spare fetches a tree that was new to a warm builder")
	}
}

func TestStormGathersOnFewBuilders(t *testing.T) {
	f := newFarm(t)
	f.warmUp(f.addBuilder("warm", 32))
	for i := range 100 {
		f.addBuilder(strconv.Itoa(i), 32).state.Cores = 32
	}
	for i := range 200 {
		f.submit(strconv.Itoa(i), "u", version("configure", strconv.Itoa(i)))
	}
	f.pass(5 * time.Second)
	used := 0
	for _, b := range f.builders {
		used += min(len(b.running), 1)
	}
	if len(f.started) != 201 || used > 25 {
		t.Fatalf("%d steps run on %d builders, want 200 on at most a quarter", len(f.started)-1, used)
	}
}

func TestHeavyStepsFollowCoresButLeaveNoSlotIdle(t *testing.T) {
	f := newFarm(t)
	narrow, broad := f.addBuilder("narrow", 8), f.addBuilder("wide", 8)
	broad.state.Cores = 4
	f.warmUp(narrow)
	f.finishPrefetches() // so that both are warm
	for i := range 10 {
		f.submit(strconv.Itoa(i), "u", version("configure", strconv.Itoa(i)))
	}
	f.wantRunning(map[*builder]int{narrow: 2, broad: 8})
	f.submit("last", "u", version("configure", "last"))
	f.wantRunning(map[*builder]int{narrow: 3, broad: 8})
}

func TestIdleBuilderThatWasWarmingTakesStepsAgain(t *testing.T) {
	for name, end := range map[string]func(*farm, *builder){
		"the step was light": (*farm).succeed,
		"it was cancelled":   func(f *farm, b *builder) { f.DropBuild("spilled"); f.send(b, failure(f.take(b))) },
		"it failed":          func(f *farm, b *builder) { f.send(b, failure(f.take(b))) },
	} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			warm := f.addBuilder("warm", 1)
			f.warmUp(warm)
			f.submit("long", "u", version("configure", "long"))
			other := f.addBuilder("other", 2)
			f.submit("spilled", "u", version("configure", "spilled"))
			f.pass(8 * time.Second)
			end(f, other)
			f.submit("next", "u", version("configure", "next"), version("configure", "beside"))
			if name != "the step was light" {
				f.pass(7 * time.Second) // it counts as cold again
			}
			f.wantRunning(map[*builder]int{warm: 1, other: 2})
		})
	}
}

func wideLink() step.Want {
	link := wide("link", 1)
	for i := range 300 {
		name := strconv.Itoa(i)
		link.Inputs = append(link.Inputs, content.Mount{Path: name, Node: content.File(content.Ref{Digest: content.Sum([]byte(name)), Size: 1 << 20}, false)})
	}
	return link
}

func TestWideStepGoesWhereItsKnownInputsWereFetched(t *testing.T) {
	f := newFarm(t)
	for i := range 8 {
		f.addBuilder(strconv.Itoa(i), 4)
	}
	link := wideLink()
	f.submit("build", "u")
	hint := []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs[1:]}}
	f.Expect("build", hint)
	f.flush()
	told := f.finishPrefetches()
	f.Expect("build", hint)
	if f.flush(); len(told) != 1 || len(f.finishPrefetches()) != 0 {
		t.Fatalf("%d builders were told to fetch, want one, once", len(told))
	}
	f.submit("others", "v", numbered(8)...)
	f.Want("build", []step.Want{link})
	f.flush()
	if last := told[0].running[len(told[0].running)-1]; string(last.GetStepName()) != "link" {
		t.Fatalf("the builder that fetched the inputs runs %s", last.GetStepName())
	}
}

func TestWideStepsThatWillBeReadyTogetherAreSpreadAhead(t *testing.T) {
	f := newFarm(t)
	for i := range 50 {
		f.addBuilder(strconv.Itoa(i), 8).state.Cores = 8
	}
	f.pass(time.Second)
	for i := range 40 {
		link := linkOfBuild(i, 0)
		f.submit(strconv.Itoa(i), "u")
		f.Expect(strconv.Itoa(i), []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs}})
	}
	f.flush()
	told := f.finishPrefetches()
	for i := range 40 {
		f.Want(strconv.Itoa(i), []step.Want{linkOfBuild(i, 0)})
	}
	f.flush()
	running := 0
	for _, b := range told {
		running += len(b.running)
	}
	if len(told) > 12 || running != 40 {
		t.Fatalf("%d builders fetched the inputs, and run %d of 40 steps", len(told), running)
	}
}

func TestLargeBuildRunsShortStepsInTheLastSlots(t *testing.T) {
	f := newFarm(t)
	for i := range 20 {
		f.addBuilder(strconv.Itoa(i), 32)
	}
	steps := numbered(4000)
	for i := range steps {
		steps[i].Remaining = time.Duration(i) * time.Millisecond
	}
	f.submit("hog", "hog", steps...)
	for _, b := range f.builders {
		short := 0
		for _, lease := range b.running {
			if rank, _ := strconv.Atoi(string(lease.GetStepName())); rank < len(steps)/2 {
				short++
			}
		}
		if short != 2 || len(b.running) != 32 {
			t.Errorf("%s runs %d steps, %d of them short; want 32 and 2", b.name, len(b.running), short)
		}
	}
}

func numbered(count int) (steps []step.Want) {
	for i := range count {
		steps = append(steps, wide(strconv.Itoa(i), 1))
	}
	return steps
}

func TestStepReturnsToItsLastBuilder(t *testing.T) {
	f := newFarm(t)
	home := f.addBuilder("home", 2)
	f.submit("first", "u", version("link", "first"))
	f.succeed(home)
	emptier := f.addBuilder("emptier", 8)
	f.submit("second", "u", version("link", "second"))
	f.wantRunning(map[*builder]int{home: 1, emptier: 0})
	f.submit("third", "u", version("link", "third"), version("link", "fourth")) // home has no room for both
	if len(emptier.running) == 0 || len(home.running)+len(emptier.running) != 3 {
		t.Fatal("a light step waits for its last builder")
	}
}

func TestStepsWithTheSameHeadersGather(t *testing.T) {
	f := newFarm(t)
	builders := []*builder{f.addBuilder("a", 8), f.addBuilder("b", 8)}
	var compiles []step.Want
	for i := range 8 {
		want := wide(strconv.Itoa(i), 1)
		want.Inputs = []content.Mount{{Path: "include", Node: content.Node{Ref: content.RefOf([]byte{byte(i / 4)}), Kind: content.KindDirectory}}}
		compiles = append(compiles, want)
	}
	f.submit("build", "u", compiles...)
	for _, b := range builders {
		f.wantRunning(map[*builder]int{b: 4})
		if first, last := b.running[0].GetStepName()[0], b.running[3].GetStepName()[0]; last-first != 3 {
			t.Errorf("%s runs steps %c to %c, of two modules", b.name, first, last)
		}
	}
}

func TestLoneStepFollowsItsBuildsLast(t *testing.T) {
	f := newFarm(t)
	last := f.addBuilder("last", 1)
	f.submit("build", "u", wants("first")...)
	f.addBuilder("emptier", 4)
	f.succeed(last)
	f.Want("build", wants("second"))
	f.flush()
	f.succeed(last)
}

func TestFewBuildersFetchHeavyInputsAtOnce(t *testing.T) {
	f := newFarm(t)
	for i := range 50 {
		f.addBuilder(strconv.Itoa(i), 8)
	}
	for i := range 40 {
		link := linkOfBuild(i, 0)
		f.submit(strconv.Itoa(i), "u")
		f.Expect(strconv.Itoa(i), []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs}})
	}
	f.flush()
	if first, second := f.finishTurn(), f.finishTurn(); len(first) != 4 || len(second) != 4 {
		t.Fatalf("%d builders fetched at once, and then %d; want 4 each time", len(first), len(second))
	}
}

func TestLeasesOfAGeneratorNameItsFirstSampleForAnHour(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("only", 1)
	run := func(name, commit string) (sample string) {
		f.submit(commit, "u", version(name, commit))
		lease := f.take(b)
		report := success(lease, commit)
		report.GetSuccess().Outputs = wire.FromOutputs([]content.Entry{{Name: "out", Node: content.Node{Kind: content.KindRecipe}}})
		report.GetSuccess().Sample = wire.FromMounts([]content.Mount{{Path: commit, Node: content.File(content.Empty, false)}})
		f.send(b, report)
		f.commit()
		for _, file := range wire.ToMounts(lease.GetSample()) {
			sample += file.Path
		}
		return sample
	}
	got := []string{run("configure", "1"), run("configure", "2"), run("other", "3"), run("configure", "4")}
	f.pass(time.Hour)
	if got = append(got, run("configure", "5"), run("configure", "6")); !slices.Equal(got, []string{"", "1", "", "1", "", "5"}) {
		t.Errorf("the leases had the samples %q", got)
	}
}

// After a cold build, few builders have had a run with likes, by which to show their speed.
func TestStepsDoNotCrowdTheFirstFewBuildersThatWerePunctual(t *testing.T) {
	f := newFarm(t)
	for i := range 1000 {
		f.addBuilder(strconv.Itoa(i), 32)
	}
	f.submit("cold", "u", series("s", 100)...)
	f.finish(2*time.Second, f.builders...)
	f.pass(time.Second)
	steps := edited("edit", series("s", 100))
	f.submit("edit", "u", steps[:4]...)
	f.finish(2*time.Second, f.builders...)
	f.Want("edit", steps[4:])
	f.flush()
	for _, b := range f.builders {
		if len(b.running) > 4 {
			t.Errorf("%s starts %d steps at once on its one core", b.name, len(b.running))
		}
	}
}

func TestAGeneratorWithAHabitSpreadsWithoutItsTree(t *testing.T) {
	f := newFarm(t)
	for i := range 100 {
		f.addBuilder(strconv.Itoa(i), 32)
	}
	f.sample = habit
	f.warmUp(f.builders[0])
	for i := range 30 {
		f.submit(strconv.Itoa(i), "u", version("configure", strconv.Itoa(i)))
		f.pass(3 * tick)
	}
	for _, b := range f.builders {
		if len(b.running) > 2 || b.wholeTrees() > 0 {
			t.Errorf("%s runs %d, and fetches %d trees", b.name, len(b.running), b.wholeTrees())
		}
	}
}

// wholeTrees counts the prefetches for which a builder of any release would fetch more than a habit.
func (b *builder) wholeTrees() (count int) {
	for _, prefetch := range b.prefetches {
		if len(prefetch.GetInputs()) > 0 || !slices.Equal(wire.ToMounts(prefetch.GetSample()), habit) {
			count++
		}
	}
	return count
}

var habit = []content.Mount{{Path: step.ReadSetName, Node: content.File(content.Empty, false)}}

// configureOften starts a generator for thirty commits, none of which ends. It returns how many leases had no sample,
// and how many builders were told to fetch the whole tree.
func (f *farm) configureOften() (bare, fetching int) {
	for i := range 30 {
		f.submit(strconv.Itoa(i), "u", version("configure", strconv.Itoa(i)))
		f.pass(3 * tick)
	}
	leases := 0
	for _, b := range f.builders {
		fetching += b.wholeTrees()
		for _, lease := range b.running {
			if leases++; len(lease.GetSample()) == 0 {
				bare++
			}
		}
	}
	if leases != 30 {
		f.t.Fatalf("%d generators have started, want 30", leases)
	}
	return bare, fetching
}

func TestAGeneratorKeepsItsSampleInTheNextEpoch(t *testing.T) {
	for name, holdersCell := range map[string]uint32{"with its builder": 0, "without its builder": 1} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			for i := range 100 {
				f.addBuilder(strconv.Itoa(i), 32)
			}
			f.sample = habit
			f.warmUp(f.builders[0])
			for _, seen := range f.roster {
				if len(seen.GetWarm()) > 0 {
					seen.Cell = holdersCell
				}
			}
			f.builders = f.builders[holdersCell:]
			f.elect()
			for _, b := range f.builders {
				f.connect(b)
			}
			if bare, fetching := f.configureOften(); bare+fetching > 0 {
				t.Errorf("%d leases have no sample, and %d builders fetch the tree", bare, fetching)
			}
		})
	}
}

func TestOneRunRenewsAnOldSampleWhileTheOthersUseIt(t *testing.T) {
	f := newFarm(t)
	for i := range 4 {
		f.addBuilder(strconv.Itoa(i), 32)
	}
	f.sample = habit
	f.warmUp(f.builders[0])
	f.pass(time.Hour)
	if bare, fetching := f.configureOften(); bare != 1 || fetching > 0 {
		t.Errorf("%d leases have no sample, and %d builders fetch the tree", bare, fetching)
	}
}
