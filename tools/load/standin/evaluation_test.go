package standin

import (
	"context"
	"iter"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/recipe/seal"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A day is a farm with slots for all, whose time passes only while no build evaluates.
type day struct {
	b           *testing.B
	store       contenttest.Store
	toolchain   *Toolchain
	memo        *evaluator.Memo
	trace       map[step.ID]*step.Entry
	runs        map[step.ID]*execution
	due         map[int][]*execution // by tick
	tick        time.Duration
	now         int
	collectedAt uint64
	index       uint64
	open        []*build
}

type execution struct {
	answer  *step.Answer
	waiters []waiter
}

type waiter struct {
	*build
	step.GroupAnswer // without a Group for a single want
}

type build struct {
	evaluator.World // what a day does not call for
	*day
	resume  func() (struct{}, bool)
	yield   func(struct{}) bool
	news    evaluator.News
	wants   []step.Want
	groups  []step.GroupWant
	resting bool
	ended   bool

	took, toFirstWant time.Duration // the second begins with configure's result
	configured        time.Duration
	alone, inherited  int
	wakes             int
	allocated         uint64
}

// BenchmarkEvaluatingADay times the evaluator alone over the commits of a Day. At 40 builds a second, every build
// inherits a rebuild. Run it with -cpu 1. Its times leave out collecting garbage.
func BenchmarkEvaluatingADay(b *testing.B) {
	b.Run("4-a-second", func(b *testing.B) { evaluateDay(b, 20, 0.3, 250*time.Millisecond, 50*time.Millisecond) })
	b.Run("40-a-second", func(b *testing.B) { evaluateDay(b, 100, 0.1, 25*time.Millisecond, 25*time.Millisecond) })
	b.Run("whole-rebuilds", func(b *testing.B) { evaluateDay(b, 10, 1, 50*time.Millisecond, 50*time.Millisecond) })
}

func evaluateDay(b *testing.B, lag int, timeScale float64, gap, tick time.Duration) {
	const builds, some, many = 150, 1000, 10_000
	repo := fakerepo.New(fakerepo.Options{
		Settings: plan.Settings{
			Seed: 5, TimeScale: timeScale, OutputScale: 1, ConfigureScale: min(timeScale, 0.3), PackageScale: 1,
		},
		Steps: 40_000, SourceScale: 0.05,
	})
	d := &day{b: b, tick: tick}
	d.toolchain = NewToolchain(&d.store)
	sources, err := NewSources(b.Context(), repo, d.toolchain)
	d.check(err)
	history := repo.History(lag+builds, lag) // the trunk moves only from the lag on
	commits, err := sources.Store(b.Context(), append([]fakerepo.Commit{nil}, history...))
	d.check(err)
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	for b.Loop() {
		d.memo, d.trace = evaluator.NewMemo(2<<30), map[step.ID]*step.Entry{}
		d.runs, d.due = map[step.ID]*execution{}, map[int][]*execution{}
		d.memo.Graphs.Processors = 1
		for d.submit(commits[0]); len(d.open) > 0; {
			d.pass()
		}
		var all []*build
		for i := 0; len(all) < len(history) || len(d.open) > 0; i++ {
			if i%int(gap/tick) == 0 && len(all) < len(history) {
				all = append(all, d.submit(commits[1+len(all)]))
				if len(all) == len(history) {
					b.Logf("%d builds are open, and %d MB are live", len(d.open), liveBytes()/1e6)
				}
			}
			d.pass()
		}
		report := func(name string, is func(*build) bool) {
			var took, toFirstWant []time.Duration
			var sum build
			for _, each := range all[lag:] {
				if is(each) {
					took, toFirstWant = append(took, each.took), append(toFirstWant, each.toFirstWant)
					sum.took, sum.wakes, sum.allocated = sum.took+each.took, sum.wakes+each.wakes, sum.allocated+each.allocated
					sum.alone, sum.inherited = sum.alone+each.alone, sum.inherited+each.inherited
				}
			}
			if n := len(took); n > 0 {
				b.Logf("%3d %s: mean %.1f ms, median %.1f, to the first want %.1f; %.1f MB, %d wakes, %d wants alone, %d in groups",
					n, name, 1000*sum.took.Seconds()/float64(n), median(took), median(toFirstWant),
					float64(sum.allocated)/1e6/float64(n), sum.wakes/n, sum.alone/n, sum.inherited/n)
			}
		}
		report("begin a rebuild", func(each *build) bool { return each.alone >= many })
		report("inherit one", func(each *build) bool { return each.alone < many && each.alone+each.inherited >= many })
		report("inherit the end of one", func(each *build) bool {
			return each.alone+each.inherited < many && each.alone+each.inherited >= some
		})
		report("others", func(each *build) bool { return each.alone+each.inherited < some })
		report("in all", func(*build) bool { return true })
	}
}

func allocatedBytes() uint64 {
	metrics.Read(allocations)
	return allocations[0].Value.Uint64()
}

func liveBytes() uint64 {
	runtime.GC()
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	metrics.Read(live)
	return live[0].Value.Uint64()
}

var allocations = []metrics.Sample{{Name: "/gc/heap/allocs:bytes"}}

func median(times []time.Duration) (milliseconds float64) {
	slices.Sort(times)
	return 1000 * times[len(times)/2].Seconds()
}

func (d *day) check(err error) {
	if d.b.Helper(); err != nil {
		d.b.Fatal(err)
	}
}

func (d *day) submit(commit Commit) *build {
	d.toolchain.Learn(commit)
	shown := files{recipe: []byte(plan.TopRecipe), nodes: map[string]content.Node{"src": commit.Sources}}
	bundle := new(content.Bundle)
	sealed, _, err := seal.NewSealer(shown, bundle).Seal(d.b.Context(), "build.json")
	d.check(err)
	recipe := sealed.Ref
	_, err = d.store.Upload(d.b.Context(), bundle, []content.Ref{recipe})
	d.check(err)
	d.index++
	b, images := &build{day: d}, map[string]content.Digest{step.DefaultPlatform: step.StampImage(content.Sum(nil))}
	request := evaluator.Request{Recipe: recipe, AcceptedIndex: d.index, Period: 1, Images: images}
	b.resume, _ = iter.Pull(func(yield func(struct{}) bool) {
		b.yield = yield
		result, err := evaluator.NewBuild(request, d.memo, b).Run(d.b.Context())
		if b.ended = true; err != nil || result.Failure != nil {
			d.b.Error(err, result.Failure)
		}
	})
	d.open = append(d.open, b)
	return b
}

// pass ends the steps of one tick, and lets all builds come to rest.
func (d *day) pass() {
	const garbageBytes = 512 << 20
	if d.now++; allocatedBytes()-d.collectedAt > garbageBytes { // here, so that it falls on no build's time
		runtime.GC()
		d.collectedAt = allocatedBytes()
	}
	for _, r := range d.due[d.now] {
		d.index++
		r.answer.Entry.Index, d.trace[r.answer.ID] = d.index, r.answer.Entry
		delete(d.runs, r.answer.ID)
		for _, w := range r.waiters {
			w.hear(r.answer)
		}
	}
	delete(d.due, d.now)
	for _, b := range d.open {
		for !b.ended && (!b.resting || len(b.news.Answers)+len(b.news.Members) > 0) {
			if b.configured == 0 && len(b.news.Answers) > 0 {
				b.configured = b.took
			}
			before, began := allocatedBytes(), time.Now()
			b.resume()
			b.took += time.Since(began)
			b.allocated += allocatedBytes() - before
			if b.toFirstWant == 0 && b.configured > 0 && len(b.wants)+len(b.groups) > 0 {
				b.toFirstWant = b.took - b.configured
			}
			b.dispatch()
		}
	}
	d.open = slices.DeleteFunc(d.open, func(b *build) bool { return b.ended })
}

func (w waiter) hear(answer *step.Answer) {
	if w.Answer = answer; w.Group == nil {
		w.news.Answers = append(w.news.Answers, answer)
	} else {
		w.news.Members = append(w.news.Members, w.GroupAnswer)
	}
}

func (b *build) dispatch() {
	for _, want := range b.wants {
		b.join(want.Task, waiter{build: b})
	}
	for _, g := range b.groups {
		for place := range g.Mask.Places {
			b.join(g.Group.Wants[place].Task, waiter{b, step.GroupAnswer{Group: g.Group, Place: place}})
		}
	}
	b.alone, b.inherited = b.alone+len(b.wants), b.inherited+step.CountMembers(b.groups)
	b.wants, b.groups = nil, nil
}

func (d *day) join(task *step.Task, w waiter) {
	if entry := d.trace[task.ID]; entry != nil {
		w.hear(&step.Answer{ID: task.ID, Entry: entry})
		return
	}
	r := d.runs[task.ID]
	if r == nil {
		lease := &wire.Lease{Command: []byte(task.Command), Inputs: wire.FromMounts(task.Inputs)}
		result, err := d.toolchain.Run(d.b.Context(), lease)
		d.check(err)
		_, err = d.store.Upload(d.b.Context(), &result.Bundle, result.Stored)
		d.check(err)
		entry := &step.Entry{ID: task.ID, Outputs: result.Outputs, Recorded: time.Time{}.Add(result.Takes)}
		r = &execution{answer: &step.Answer{ID: task.ID, Entry: entry}}
		at := d.now + 1 + int(result.Takes/d.tick)
		d.runs[task.ID], d.due[at] = r, append(d.due[at], r)
	}
	r.waiters = append(r.waiters, w)
}

func (b *build) Hot(id step.ID) *step.Entry { return b.trace[id] }

func (b *build) Lookup(ids []step.ID) ([]*step.Entry, error) {
	entries := make([]*step.Entry, len(ids))
	for i, id := range ids {
		entries[i] = b.trace[id]
	}
	return entries, nil
}

func (b *build) Want(wants []step.Want) {
	b.wants = append(b.wants, wants...)
	b.yield(struct{}{})
}

func (b *build) WantGroups(groups []step.GroupWant) {
	b.groups = append(b.groups, groups...)
	b.yield(struct{}{})
}

func (b *build) Await(context.Context, evaluator.Progress, bool) (news evaluator.News, _ error) {
	b.resting, b.wakes = true, b.wakes+1
	b.yield(struct{}{})
	news, b.news, b.resting = b.news, news, false
	return news, nil
}

func (b *build) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	return b.store.Fetch(ctx, refs, receive)
}

func (b *build) Upload(ctx context.Context, bundle *content.Bundle, roots []content.Ref) (*content.Upload, error) {
	return b.store.Upload(ctx, bundle, roots)
}

func (b *build) Sizes(ctx context.Context, digests []content.Digest) ([]int64, error) {
	return b.store.Sizes(ctx, digests)
}

// Retain takes all for present, since stand-ins store few outputs.
func (*build) Retain(context.Context, []content.Ref) ([]content.Receipt, []content.Ref, error) {
	return nil, nil, nil
}

func (*build) Compute(_ context.Context, work func()) error { work(); return nil }
func (*build) Quarantine(uint64) *step.Quarantine           { return nil }
func (*build) Occupy(context.Context, int64) error          { return nil }
func (*build) Current([]content.Receipt) bool               { return true }
func (*build) Room() int64                                  { return 4 << 30 }
func (*build) Facts() uint64                                { return 0 }
func (*build) Full() bool                                   { return false }
func (*build) Expect([]step.Upcoming)                       {}
