package dispatcher_test

import (
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// Forty builds wait for one rebuild. Each announces the same links as their libraries appear, and each link runs once.
func TestInputsAreFetchedOnceForAStepThatManyBuildsExpect(t *testing.T) {
	const builds, links, libraries = 40, 100, 12
	f, random := newFarm(t), rand.New(rand.NewPCG(1, 1))
	for i := range 1000 {
		f.addBuilder(strconv.Itoa(i), 32).state.Cores = 1
	}
	f.pass(time.Second)
	for i := range builds {
		f.submit(strconv.Itoa(i), "u")
	}
	inputs := make([][]content.Mount, links)
	for i := range inputs {
		for _, library := range random.Perm(4 * links)[:libraries] {
			name := strconv.Itoa(library)
			file := content.File(content.Ref{Digest: content.Sum([]byte(name)), Size: 3 << 20}, false)
			inputs[i] = append(inputs[i], content.Mount{Path: name, Node: file})
		}
	}
	fetchers := map[*builder]bool{}
	for _, known := range []int{6, 9, 11} {
		var hints []step.Upcoming
		for i := range inputs {
			link := wide("link"+strconv.Itoa(i), 1)
			hints = append(hints, step.Upcoming{Name: link.Name, Command: link.Command, Image: image, Inputs: inputs[i][:known]})
		}
		for i := range builds {
			f.Expect(strconv.Itoa(i), hints)
		}
		f.flush()
		for _, b := range f.finishPrefetches() {
			fetchers[b] = true
		}
	}
	if t.Logf("%d builders fetched", len(fetchers)); len(fetchers) > links*5/4 {
		t.Errorf("that is too many for %d links", links)
	}
}

// Builds that share a rebuild have edits of their own. So one late library sets free several steps of the same link.
func TestVariantsOfALinkAreBookedApart(t *testing.T) {
	const builds, variants, libraries = 40, 8, 12
	f := newFarm(t)
	for i := range 140 {
		f.addBuilder(strconv.Itoa(i), 32).state.Cores = 1
	}
	f.pass(time.Second)
	links := make([]step.Want, variants)
	for i := range links {
		links[i] = wide("link", 1)
		links[i].ID = content.Sum([]byte("edit " + strconv.Itoa(i)))
		for library := range libraries {
			name := strconv.Itoa(library)
			file := content.File(content.Ref{Digest: content.Sum([]byte(name)), Size: 3 << 20}, false)
			links[i].Inputs = append(links[i].Inputs, content.Mount{Path: name, Node: file})
		}
		links[i].Inputs[0].Node.Digest = links[i].ID
	}
	for i := range builds {
		link := links[i%variants]
		f.submit(strconv.Itoa(i), "u")
		f.Expect(strconv.Itoa(i), []step.Upcoming{
			{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs[:libraries-1]},
		})
	}
	f.flush()
	fetchers := f.finishPrefetches()
	for i := range builds {
		f.Want(strconv.Itoa(i), links[i%variants:][:1])
	}
	f.flush()
	running, most := 0, 0
	for _, b := range fetchers {
		running, most = running+len(b.running), max(most, len(b.running))
	}
	if len(fetchers) > variants || running != variants || most > 1 {
		t.Errorf("%d builders fetched ahead, and run %d links, up to %d each", len(fetchers), running, most)
	}
}

// variant returns a link of twelve libraries, whose first is that build's own.
func variant(name string, build int) step.Want {
	link := wide(name, 1)
	link.ID = content.Sum([]byte(name + strconv.Itoa(build)))
	for library := range 12 {
		path := strconv.Itoa(library)
		file := content.File(content.Ref{Digest: content.Sum([]byte(name + path + ".a")), Size: 3 << 20}, false)
		link.Inputs = append(link.Inputs, content.Mount{Path: path, Node: file})
	}
	link.Inputs[0].Node.Digest = link.ID
	return link
}

func hintOf(want step.Want, known int) step.Upcoming {
	return step.Upcoming{Name: want.Name, Command: want.Command, Image: image, Inputs: want.Inputs[:known]}
}

func TestOnlyTheLongestLinksVariantsFetchForACoreEach(t *testing.T) {
	const variants = 9
	f := newFarm(t)
	for i := range 140 {
		f.addBuilder(strconv.Itoa(i), 32).state.Cores = 1
	}
	for name, takes := range map[string]time.Duration{"long": 7 * time.Second, "short": 2 * time.Second} {
		f.submit(name, "u", wants(name)...)
		f.finish(takes, f.builders...)
	}
	for i := range variants {
		f.submit(strconv.Itoa(i), "u")
		f.Expect(strconv.Itoa(i), []step.Upcoming{hintOf(variant("short", i), 11), hintOf(variant("long", i), 10)})
	}
	f.flush()
	fetchers := map[int]int{} // by the number of inputs
	for _, b := range f.builders {
		if len(b.prefetches) > 0 {
			fetchers[len(b.prefetches[0].GetInputs())]++
		}
	}
	if fetchers[10] != variants || fetchers[11] > variants/2 {
		t.Errorf("%d builders fetch for the long link, and %d for the short one", fetchers[10], fetchers[11])
	}
}

// Placement never hears that a builder has dropped a file.
func TestAStepKeepsToItsBookingThoughAnotherBuilderOnceHadMore(t *testing.T) {
	for name, link := range map[string]step.Want{"a link": variant("link", 0), "a bulky step": linkOfBuild(0, 0)} {
		t.Run(name, func(t *testing.T) {
			f := newFarm(t)
			once, booked := f.addBuilder("once", 32), f.addBuilder("booked", 32)
			f.Fleet.Drain(booked.name)
			earlier := wide(link.Name, 1)
			earlier.Inputs = link.Inputs
			f.submit("earlier", "u", earlier)
			f.succeed(once)
			f.Fleet.Undrain(booked.name)
			f.Fleet.Drain(once.name)
			f.submit("build", "u")
			f.Expect("build", []step.Upcoming{hintOf(link, len(link.Inputs)-1)})
			f.flush()
			f.finishPrefetches()
			f.Fleet.Undrain(once.name)
			f.Want("build", []step.Want{link})
			f.flush()
			f.wantRunning(map[*builder]int{once: 0, booked: 1})
		})
	}
}

// linkOfBuild returns a wide link with one input of its own.
func linkOfBuild(build, own int) step.Want {
	link := wideLink()
	link.ID = content.Sum([]byte("build " + strconv.Itoa(build)))
	link.Inputs[own].Node.Digest = link.ID
	return link
}

// herd announces the last step of 50 builds, as ever more of its inputs are known. Each has one input of its own,
// unless that is at -1. It returns the steps, and the builders that fetched for them.
func herd(f *farm, cores, own int) (steps []step.Want, told map[*builder]bool) {
	for i := range 1000 {
		b := f.addBuilder(strconv.Itoa(i), 32)
		if b.state.Cores = int32(cores); f.perMachine > 0 {
			b.state.Machine = uint64(1 + i/f.perMachine)
		}
	}
	f.pass(time.Second)
	for i := range 50 {
		f.submit(strconv.Itoa(i), "u")
		if steps = append(steps, wideLink()); own >= 0 {
			steps[i] = linkOfBuild(i, own)
		}
	}
	told = map[*builder]bool{}
	for _, known := range []int{150, 225, 299} {
		for i, link := range steps {
			hint := step.Upcoming{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs[:known]}
			f.Expect(strconv.Itoa(i), []step.Upcoming{hint})
		}
		f.flush()
		for _, b := range f.finishPrefetches() {
			told[b] = true
		}
	}
	return steps, told
}

// After a rebuild, the last steps of all the builds that shared it are ready at once, and each needs a core.
func TestBulkyStepsThatAreReadyTogetherHaveACoreEach(t *testing.T) {
	for cores, own := range map[int]int{1: 0, 2: 200, 8: 0, 32: 0} {
		f := newFarm(t)
		steps, told := herd(f, cores, own)
		for i := range steps {
			f.Want(strconv.Itoa(i), steps[i:i+1])
		}
		f.flush()
		running, most := 0, 0
		for b := range told {
			running, most = running+len(b.running), max(most, len(b.running))
		}
		if running != len(steps) || most > cores {
			t.Errorf("%d builders of %d cores fetched ahead, and run %d steps, up to %d each", len(told), cores, running, most)
		}
	}
}

func TestOneBuilderFetchesForABulkyStepThatAllBuildsShare(t *testing.T) {
	if _, told := herd(newFarm(t), 1, -1); len(told) != 1 {
		t.Errorf("%d builders fetched", len(told))
	}
}

func TestEditsOfDifferentInputsShareNoBooking(t *testing.T) {
	f := newFarm(t)
	for i := range 100 {
		f.addBuilder(strconv.Itoa(i), 32)
	}
	for i := range 3 {
		link := wideLink()
		f.submit(strconv.Itoa(i), "u")
		known := slices.Delete(link.Inputs, i, i+1)
		f.Expect(strconv.Itoa(i), []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: known}})
	}
	f.wantCount("builders that fetch", len(f.finishPrefetches()), 3)
}

func TestAHerdSpreadsOverMachines(t *testing.T) {
	f := newFarm(t)
	f.perMachine = 20
	f.submit("earlier", "u")
	for i := range 60 { // an earlier herd has left three machines with nearly all of the inputs
		b := f.addBuilder("warm "+strconv.Itoa(i), 1)
		b.state.Machine = uint64(1000 + i/f.perMachine)
		f.Want("earlier", []step.Want{linkOfBuild(1000+i, 1)})
		f.flush()
		f.Fleet.Drain(b.name) // so that the next step does not wait for it
	}
	for _, b := range f.builders {
		f.Fleet.Undrain(b.name)
		b.state.Slots = 32
		f.succeed(b)
	}
	steps, _ := herd(f, 1, 0)
	for i := range steps {
		f.Want(strconv.Itoa(i), steps[i:i+1])
	}
	f.flush()
	on := map[uint64]int{}
	for _, b := range f.builders {
		if on[b.state.GetMachine()] += len(b.running); on[b.state.GetMachine()] > 4 {
			t.Fatalf("%d of 50 steps run on one machine", on[b.state.GetMachine()])
		}
	}
}

// The herd is larger than the number of machines, so neighbours are unavoidable. Other builders lack only a little.
func TestABulkyStepStaysWhereItWasBookedBesideANeighbour(t *testing.T) {
	f := newFarm(t)
	for i, machine := range []uint64{1, 1, 2} {
		b := f.addBuilder(strconv.Itoa(i), 32)
		b.state.Machine, b.silent = machine, i == 2
	}
	f.pass(time.Second)
	steps := []step.Want{linkOfBuild(0, 0), linkOfBuild(1, 0)}
	hint := func(build string, link step.Want, known int) {
		f.submit(build, "u")
		f.Expect(build, []step.Upcoming{{Name: link.Name, Command: link.Command, Image: image, Inputs: link.Inputs[:known]}})
		f.flush()
	}
	hint("0", steps[0], 300)
	hint("1", steps[1], 300)
	f.builders[2].silent = false
	f.pass(tick)
	hint("other", linkOfBuild(2, 0), 280)
	f.DropBuild("other")
	f.wantCount("builders that fetch", len(f.finishPrefetches()), 3)
	f.Want("0", steps[:1])
	f.Want("1", steps[1:])
	f.flush()
	f.wantRunning(map[*builder]int{f.builders[0]: 1, f.builders[1]: 1})
}

// The other builds' wants come through other schedulers, a moment later.
func TestABulkyStepThatBuildsShareGoesToItsBookingAtTheFirstWant(t *testing.T) {
	f := newFarm(t)
	earlier := f.addBuilder("earlier", 32)
	link := linkOfBuild(1000, 1)
	link.Inputs = link.Inputs[:280]
	f.submit("earlier", "u", link)
	f.succeed(earlier)
	earlier.silent = true
	f.pass(time.Second)
	steps, told := herd(f, 1, -1)
	f.connect(earlier)
	f.Want("0", steps[:1])
	if f.flush(); !told[f.busyBuilder()] {
		t.Errorf("it runs on %s, which has not fetched for it", f.busyBuilder().name)
	}
}

func TestABulkyStepSharesACoreRatherThanFetchHalfOfItsInputs(t *testing.T) {
	f := newFarm(t)
	warm, half := f.addBuilder("warm", 32), f.addBuilder("half", 32)
	f.Fleet.Drain(warm.name)
	earlier := linkOfBuild(0, 0)
	earlier.Inputs = earlier.Inputs[:150]
	f.submit("earlier", "u", earlier)
	f.succeed(half)
	f.Fleet.Undrain(warm.name)
	f.Fleet.Drain(half.name)
	f.submit("first", "u", linkOfBuild(1, 0))
	f.Fleet.Undrain(half.name)
	f.pass(3 * time.Second)
	f.submit("second", "u", linkOfBuild(2, 0))
	f.wantRunning(map[*builder]int{warm: 2})
}
