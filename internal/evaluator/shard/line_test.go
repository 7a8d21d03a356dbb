package shard

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// arrive starts a build that comes to a large recipe.
func (h *host) arrive(user string, priority wire.Priority) *Evaluation {
	record := h.accept(strconv.Itoa(len(h.started)))
	record.Request = &wire.BuildRequest{User: []byte(user), Priority: priority}
	h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
	e := h.started[len(h.started)-1]
	if !e.mayOpen(smallSteps) {
		h.t.Fatal("a small build waits")
	}
	if !e.mayOpen(40_000) {
		h.takeNews(e, evaluator.Progress{}, false)
	}
	return e
}

func (h *host) arriveAll(builds int, user func(int) string) (all []*Evaluation) {
	for i := range builds {
		all = append(all, h.arrive(user(i), 0))
	}
	return all
}

func oneUser(int) string { return "one" }

// walk has a build that has left the line take some memory, want so many steps, and rest.
func (h *host) walk(e *Evaluation, bytes int64, steps int) {
	w := &world{e: e}
	if err := w.Occupy(h.t.Context(), bytes); err != nil {
		h.t.Fatal(err)
	}
	for i := range steps {
		w.Want([]step.Want{{Task: &step.Task{ID: content.Sum(fmt.Append(nil, e.build.handle, "/", i))}}})
	}
	h.takeNews(e, evaluator.Progress{}, true)
}

// walkAll walks all that leave the line, and returns how many did.
func (h *host) walkAll(all []*Evaluation, bytes int64) (walked int) {
	for _, e := range all {
		if e.build.walking {
			h.walk(e, bytes, 1)
			h.wanted()
			walked++
		}
	}
	return walked
}

func (h *host) tick(ticks int) {
	for range ticks {
		h.Tick(0)
	}
}

func waits(e *Evaluation) bool { return (&world{e: e}).Full() }

// expectOrder has the builds that have places end, one after another.
func (h *host) expectOrder(order ...*Evaluation) {
	for i := range order {
		hasLeft := func(e *Evaluation) bool { return !waits(e) }
		if at := slices.IndexFunc(order, waits); at != i || slices.ContainsFunc(order[i:], hasLeft) {
			h.t.Fatalf("after %d turns, number %d is the first that waits, or a later one has passed it", i, at)
		}
		h.line.placed[0].evaluation.Finish(evaluator.Result{}, nil)
	}
	if waits(order[len(order)-1]) {
		h.t.Error("the last still waits")
	}
}

func TestTheLineGoesByPriorityAndThenByAge(t *testing.T) {
	h := newHost(t)
	h.arriveAll(2, oneUser)
	batch, older, younger := h.arrive("b", wire.Batch), h.arrive("one", 0), h.arrive("one", 0)
	other, urgent := h.arrive("other", 0), h.arrive("one", wire.Urgent)
	if status := h.status(older.build); status.Activity != AwaitingProcessor || status.Rested {
		t.Errorf("a build in line reports %+v", status)
	}
	h.expectOrder(urgent, older, younger, other, batch)
}

func TestAUserWhoFloodsTheLineGetsEveryOtherTurn(t *testing.T) {
	h := newHost(t)
	flood, others := h.arriveAll(2*floodBuilds, oneUser)[2:], h.arriveAll(2, strconv.Itoa)
	h.expectOrder(flood[0], others[0], flood[1], others[1], flood[2], flood[3])
}

func TestOpenWantsStopTheLineEvenOnceTheirBuildsAreEvicted(t *testing.T) {
	const steps, allowance = 1000, 4 << 20
	h := newHost(t)
	h.Receive(h.stream, &Orders{Allowance: allowance})
	all := h.arriveAll(100, strconv.Itoa)
	for _, e := range all {
		if e.build.walking {
			h.walk(e, 1<<20, steps)
			h.Receive(h.stream, &Orders{Taken: len(h.wanted())})
		}
	}
	inLine := h.Usage().InLine
	h.makeRoom(h.config.BuildsBytes, lastHandle)
	h.tick(1)
	if h.memory.wants > allowance || h.memory.wants < allowance/2 || h.Usage().InLine != inLine || h.evictions == 0 {
		t.Errorf("wants take %d bytes, and with %d in line it came to %+v", h.memory.wants, inLine, h.Usage())
	}
}

func TestBuildsUnderWayHaveTheProcessorsFirst(t *testing.T) {
	h := newHost(t)
	h.line.queued.Store(100)
	if all := h.arriveAll(2, strconv.Itoa); waits(all[0]) || !waits(all[1]) {
		t.Errorf("the first waits: %v, and the second: %v", waits(all[0]), waits(all[1]))
	}
}

func TestABuildThatWaitsForTheCacheLeavesItsProcessorToTheNext(t *testing.T) {
	h := newHost(t)
	all := h.arriveAll(3, strconv.Itoa)
	before, fetcher := waits(all[2]), &world{new(eagerRuntime), h.ledger, all[0]}
	if err := fetcher.Fetch(t.Context(), nil, nil); err != nil || !before || waits(all[2]) {
		t.Errorf("the next waits: %v, and then %v: %v", before, waits(all[2]), err)
	}
}

func TestASlowCellStopsTheLineAndASilentOneDoesNot(t *testing.T) {
	h := newHost(t)
	all := h.arriveAll(h.mostPlaces()+1, strconv.Itoa)
	for _, e := range all[:h.mostPlaces()] {
		h.walk(e, 0, WantsPerReport)
	}
	last := all[h.mostPlaces()]
	h.wanted()
	if h.tick(placeTicks - 1); !waits(last) {
		t.Error("a build has left the line, though the cells have yet to take the wants of all those before it")
	}
	if h.tick(1); waits(last) || h.status(last.build).Stalled {
		t.Errorf("a second later it reports %+v", h.status(last.build))
	}
}

func TestBuildsWaitForMemoryAndEvictNobody(t *testing.T) {
	const builds, fit = 100, 16
	h := newHost(t)
	all, bytes := h.arriveAll(builds, strconv.Itoa), h.config.BuildsBytes/32
	h.walkAll(all, bytes)
	if usage := h.Usage(); usage.InLine > builds-fit || h.status(all[builds-1].build).Activity != AwaitingMemory {
		t.Errorf("got %+v, and the last reports %+v", usage, h.status(all[builds-1].build))
	}
	for _, e := range all {
		if waits(e) {
			t.Fatal("a build waits after all before it have ended")
		}
		h.Receive(h.stream, &Orders{Dropped: []Handle{e.build.handle}})
		h.walkAll(all, bytes)
	}
	if usage := h.Usage(); usage.Evictions > 0 || len(h.started) != builds || h.line.held != 0 {
		t.Errorf("got %+v after %d evaluations, and %d bytes are held", usage, len(h.started), h.line.held)
	}
}

func TestOneUsersBuildsLeaveMemoryForOthers(t *testing.T) {
	h := newHost(t)
	all := h.arriveAll(100, oneUser)
	h.walkAll(all, h.config.BuildsBytes/64)
	if other := h.arrive("other", 0); waits(other) || h.activity(all[99].build) != BehindOthers {
		t.Errorf("the other waits: %v, and the last is at %v", waits(other), h.activity(all[99].build))
	}
}

func TestBuildsThatWaitForASlowStepHoldUpNobody(t *testing.T) {
	h := newHost(t)
	all, bytes := h.arriveAll(100, strconv.Itoa), h.config.BuildsBytes/32
	h.walkAll(all, bytes)
	if h.tick(placeTicks); h.activity(all[99].build) != BehindOthers {
		t.Errorf("the last is at %v, for which others would be refused", h.activity(all[99].build))
	}
	for range 6 {
		h.tick(dormantTicks)
		h.walkAll(all, bytes)
	}
	if usage := h.Usage(); usage.InLine > 0 || h.memory.used > h.config.BuildsBytes {
		t.Errorf("got %+v, with %d bytes", usage, h.memory.used)
	}
}

func TestABuildInLineFetchesNoPagesAndWantsNothing(t *testing.T) {
	var steps, inputs []string
	for i := range smallSteps + 1 {
		steps = append(steps, fmt.Sprintf(`"%d": {"run": ["touch", "%[1]d"], "outputs": {"out": "%[1]d"}}`, i))
		inputs = append(inputs, fmt.Sprintf(`"%d": "%[1]d^out"`, i))
	}
	text := fmt.Sprintf(`{"steps": {%s, "all": {"inputs": {%s}}}, "outputs": {"out": "all^out"}}`,
		strings.Join(steps, ","), strings.Join(inputs, ","))
	h, runtime, bundle := newHost(t), new(eagerRuntime), new(content.Bundle)
	recipe, _, err := seal.NewSealer(loneRecipe(text), bundle).Seal(t.Context(), "build.json")
	if err == nil {
		_, err = runtime.Upload(t.Context(), bundle, []content.Ref{recipe.Ref})
	}
	if err != nil {
		t.Fatal(err)
	}
	run := func() *Evaluation {
		record := h.accept(strconv.Itoa(len(h.started)))
		record.Request = &wire.BuildRequest{Recipe: wire.FromRef(recipe.Ref)}
		h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
		e := h.started[len(h.started)-1]
		e.request.Images = map[string]content.Digest{"default": step.StampImage(content.Digest{})}
		if _, err := e.Run(t.Context(), runtime); !errors.Is(err, errRests) {
			t.Fatal(err)
		}
		return e
	}
	ahead := h.arriveAll(2, strconv.Itoa)
	held := run()
	if !held.build.inLine || len(h.wanted()) > 0 {
		t.Fatal("it has not waited")
	}
	h.Receive(h.stream, &Orders{Dropped: []Handle{held.build.handle, ahead[0].build.handle}})
	if passed := run(); len(h.wanted()) != smallSteps+1 || passed.build.peak < 4*held.build.peak {
		t.Errorf("one that has room takes %d bytes, and one in line %d", passed.build.peak, held.build.peak)
	}
}

// walkBytes is what the line expects of a build that arrives.
const walkBytes = 40_000 * bytesPerStep

// follow has the builds that hold memory get a result three times a second, as behind a chain of short steps.
func (h *host) follow(ticks int) {
	for i := range ticks {
		for _, b := range h.sorted() {
			if i%3 == 0 && !b.inLine {
				h.noteProgress(b)
			}
		}
		h.tick(1)
	}
}

// crowd fills the line's memory, and the line, with three users' builds.
func (h *host) crowd(priority wire.Priority) (all []*Evaluation) {
	for i := range 180 {
		all = append(all, h.arrive(strconv.Itoa(i%3), priority))
	}
	h.walkAll(all, walkBytes)
	return all
}

func TestALowerPriorityKeepsNobodyOutOfMemoryAndIsEvictedFirst(t *testing.T) {
	h := newHost(t)
	batch := h.crowd(wire.Batch)
	inLine, normal := h.Usage().InLine, h.crowd(wire.Normal)
	for range 40 {
		h.follow(1)
		h.walkAll(normal, walkBytes)
	}
	urgent := h.arrive("0", wire.Urgent)
	if h.follow(1); waits(urgent) || h.Usage().InLine != 2*inLine {
		t.Fatalf("the urgent build waits: %v, and %d are in line, not %d", waits(urgent), h.Usage().InLine, 2*inLine)
	}
	h.walk(urgent, h.config.BuildsBytes/4, 1)
	evicted := func(e *Evaluation) bool { return e.build.evicted }
	if slices.ContainsFunc(normal, evicted) || !slices.ContainsFunc(batch, evicted) {
		t.Error("the batch builds were not the ones to be evicted")
	}
}

func TestBuildsBehindAChainLeaveOthersTheirShareAndGetNobodyRefused(t *testing.T) {
	h := newHost(t)
	all := h.crowd(wire.Normal)
	inLine, other := h.Usage().InLine, h.arrive("other", wire.Normal)
	if h.follow(25); waits(other) {
		t.Fatal("another user's build still waits")
	}
	h.walk(other, walkBytes, 1)
	h.follow(4 * dormantTicks)
	usage, last := h.Usage(), h.activity(all[179].build)
	if usage.InLine != inLine || usage.Evictions > 0 || last != BehindOthers {
		t.Errorf("with %d in line it came to %+v, and the last is at %v", inLine, usage, last)
	}
}

func TestALowerPriorityHasATenthBesideBuildsThatWaitForBuilders(t *testing.T) {
	h := newHost(t)
	h.crowd(wire.Normal)
	batch, walked := h.crowd(wire.Batch), 0
	for range 100 {
		h.follow(3)
		walked += h.walkAll(batch, walkBytes)
	}
	if walked == 0 || int64(walked)*walkBytes > h.lineBudget()/10 {
		t.Errorf("%d have left the line", walked)
	}
}

func TestSharesLetInNoMoreThanTheMemoryHolds(t *testing.T) {
	h := newHost(t)
	h.crowd(wire.Normal)
	others := h.arriveAll(200, func(i int) string { return fmt.Sprint("other", i%10) })
	walked := 0
	for range 200 {
		h.follow(3)
		walked += h.walkAll(others, walkBytes)
	}
	if walked == 0 || walked == len(others) || h.evictions > 0 {
		t.Errorf("%d have left the line, with %d evictions", walked, h.evictions)
	}
}

func TestBuildsThatKeepTheSchedulerBusyAreAnOverloadAndKeepTheOrder(t *testing.T) {
	h := newHost(t)
	all := h.crowd(wire.Normal)
	other := h.arrive("other", wire.Normal)
	for range 40 {
		working := slices.DeleteFunc(slices.Clone(all), waits)
		for _, e := range working {
			h.wake(e)
		}
		h.follow(1)
		for _, e := range working {
			h.takeNews(e, evaluator.Progress{}, true)
		}
		h.follow(4)
	}
	if activity := h.activity(other.build); activity != AwaitingMemory {
		t.Errorf("the youngest is at %v", activity)
	}
}

func TestEvictedBuildsBehindAChainAreNoPressure(t *testing.T) {
	h := newHost(t)
	all := h.crowd(wire.Batch)
	for range 4 {
		h.tick(dormantTicks)
		h.walkAll(all, walkBytes)
	}
	h.makeRoom(h.config.BuildsBytes, lastHandle)
	for _, e := range all {
		h.revive(e.build)
	}
	if h.advance(); h.Usage().Memory < 1 {
		t.Fatalf("while they are all to be evaluated, it is at %+v", h.Usage())
	}
	for i := len(all); i < len(h.started); i++ {
		h.walkAll(h.started[i:i+1], walkBytes)
	}
	if h.follow(25); h.Usage().InLine == 0 || h.Usage().Memory > 0.1 {
		t.Errorf("once they only wait, it is at %+v", h.Usage())
	}
}

func TestAStreamOfSmallBuildsLeavesMemoryForTheLine(t *testing.T) {
	for _, users := range []int{1, 100} {
		h := newHost(t)
		for i := range 100 {
			record := h.accept(fmt.Sprint("small", i))
			record.Request = &wire.BuildRequest{User: fmt.Append(nil, i%users)}
			h.Receive(h.stream, &Orders{Assigned: []*wire.Build{record}})
			h.walk(h.started[i], h.lineBudget()/90, 1)
		}
		all, walked := h.arriveAll(100, func(int) string { return "0" }), 0
		for range 50 {
			h.follow(1)
			walked += h.walkAll(all, walkBytes)
		}
		if walked == 0 || int64(walked-1)*walkBytes > h.lineBudget()/2 || h.evictions > 0 {
			t.Errorf("beside %d users, %d have left the line, with %d evictions", users, walked, h.evictions)
		}
	}
}
