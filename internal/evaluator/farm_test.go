package evaluator_test

import (
	"cmp"
	"context"
	"iter"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/content/contenttest"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
)

var image = step.StampImage(content.Sum([]byte("image")))

// A farm stands in for all but the evaluator. Builds are coroutines, and a seed
// picks the order in which they go on and in which steps finish.
type farm struct {
	tb       testing.TB
	random   *rand.Rand
	memo     *evaluator.Memo
	store    contenttest.Store
	programs func(step.EncodedCommand) *model.Program

	trace        map[step.ID]*step.Entry
	laterLogs    map[step.ID]content.Ref
	quarantine   *step.Quarantine
	cold         bool // whether Hot knows nothing
	losesNothing bool // spares a large build the check of each step's inputs
	index        uint64
	running      []*run
	runs         map[step.ID]int
	broken       map[step.ID]bool
	builds       []*build

	records    map[content.Digest][]*step.Entry // by family: those that brought a new record
	probes     map[content.Digest][][]byte
	losesMoves bool
	matches    map[content.Digest]step.ID
	filed      []content.Digest // the key of each run
	lookups    int
	asked      int // families

	room           int64 // 0: that of a scheduler with the default settings
	retained       []content.Ref
	slowCache      bool // other builds go on while one fetches or retains
	fetched, wants int
	members        int // that have been wanted in groups
	mostWants      int // of one build, past which it is told to wait; 0 is no limit, and -1 allows none

	decoded    map[content.Ref]*content.Directory
	evaluating time.Duration
	dispatch   func(*build, []step.Want) // if set, it takes all wants
}

type run struct {
	step.Want
	waiters []*build
}

type build struct {
	content.Store
	farm     *farm
	commit   *model.Value
	request  evaluator.Request
	resume   func() (struct{}, bool)
	yield    func(struct{}) bool
	stop     func()
	progress evaluator.Progress
	wants    int              // unanswered
	alone    map[step.ID]bool // those of them that are in no group
	grouped  map[step.ID]askedInGroups
	waiting  bool
	woken    bool
	idle     time.Duration
	news     evaluator.News
	result   *evaluator.Result
	ending   query.Ending

	holds, occupied int64 // now, and at most
	upcoming        []step.Upcoming
}

type askedInGroups struct {
	members []step.GroupAnswer
	alone   bool // too
}

func newFarm(tb testing.TB, seed uint64, programs ...*model.Program) *farm {
	tb.Helper()
	return &farm{
		tb: tb, random: rand.New(rand.NewPCG(seed, 0)), memo: evaluator.NewMemo(1 << 30),
		trace: map[step.ID]*step.Entry{}, runs: map[step.ID]int{},
		records: map[content.Digest][]*step.Entry{}, matches: map[content.Digest]step.ID{}, decoded: map[content.Ref]*content.Directory{},
		programs: func(command step.EncodedCommand) *model.Program {
			return programs[slices.IndexFunc(programs, func(p *model.Program) bool { return p.Command() == command })]
		},
	}
}

func (f *farm) put(value *model.Value) {
	for _, blob := range value.Closure() {
		f.store.Put(blob.Data)
	}
}

func (f *farm) submit(sealed *model.Value, adjust ...func(*evaluator.Request)) *build {
	f.put(sealed)
	f.index++
	b := &build{Store: &f.store, farm: f, commit: sealed, request: evaluator.Request{
		Recipe: sealed.Ref, AcceptedIndex: f.index, Images: map[string]content.Digest{step.DefaultPlatform: image},
	}}
	for _, change := range adjust {
		change(&b.request)
	}
	var stop func()
	b.resume, stop = iter.Pull(func(yield func(struct{}) bool) {
		b.yield = yield
		if result, err := evaluator.NewBuild(b.request, f.memo, b).Run(context.Background()); err == nil {
			f.index++
			b.result, b.ending = &result, query.Ending{Index: f.index, Failures: wire.ToFailures(result.Wire()), Matches: result.Matches}
		}
	})
	b.stop = stop
	f.tb.Cleanup(stop)
	f.builds = append(f.builds, b)
	return b
}

// move makes one thing happen, and returns false if nothing can.
func (f *farm) move() bool {
	f.builds = slices.DeleteFunc(f.builds, func(b *build) bool { return b.result != nil })
	ready := slices.DeleteFunc(slices.Clone(f.builds), func(b *build) bool {
		return b.waiting && !b.woken && b.news.Answers == nil && b.news.Members == nil && b.news.Images == nil
	})
	if len(ready)+len(f.running) == 0 {
		return false
	}
	if i := f.random.IntN(len(ready) + len(f.running)); i < len(ready) {
		began := time.Now()
		ready[i].resume()
		f.evaluating += time.Since(began)
	} else {
		f.complete(i - len(ready))
	}
	return true
}

// complete ends one of the running steps.
func (f *farm) complete(i int) {
	r := f.running[i]
	f.running = slices.Delete(f.running, i, i+1)
	answer := f.execute(r.Want)
	for _, b := range r.waiters {
		b.hear(answer)
	}
}

// hear gives an answer to all who have asked for it.
func (b *build) hear(answer *step.Answer) {
	asked, grouped := b.grouped[answer.ID]
	if b.wants--; !grouped || asked.alone {
		b.news.Answers = append(b.news.Answers, answer)
	}
	for _, member := range asked.members {
		member.Answer = answer
		b.news.Members = append(b.news.Members, member)
	}
	delete(b.grouped, answer.ID)
	delete(b.alone, answer.ID)
}

func (f *farm) finish() {
	f.tb.Helper()
	for f.move() {
	}
	if len(f.builds) > 0 {
		f.tb.Fatalf("%d builds wait for nothing", len(f.builds))
	}
}

func (f *farm) build(sealed *model.Value, adjust ...func(*evaluator.Request)) evaluator.Result {
	f.tb.Helper()
	b := f.submit(sealed, adjust...)
	f.finish()
	return *b.result
}

func (f *farm) directory(ref content.Ref) *content.Directory {
	if directory := f.decoded[ref]; directory != nil {
		return directory
	}
	data, _ := f.store.Get(ref.Digest)
	directory, err := content.DecodeDirectory(data)
	if err != nil {
		f.tb.Fatal(err)
	}
	f.decoded[ref] = directory
	return directory
}

func (f *farm) missingBelow(node content.Node) (missing []content.Ref) {
	if _, ok := f.store.Get(node.Digest); !ok && node.Kind != content.KindLink {
		return []content.Ref{node.Ref}
	}
	if node.Kind == content.KindDirectory {
		for _, entry := range f.directory(node.Ref).Entries {
			missing = append(missing, f.missingBelow(entry.Node)...)
		}
	}
	return missing
}

func (f *farm) execute(want step.Want) *step.Answer {
	answer := &step.Answer{ID: want.ID}
	for _, input := range want.Inputs {
		if !f.losesNothing {
			answer.Missing = append(answer.Missing, f.missingBelow(input.Node)...)
		}
	}
	if answer.Missing != nil {
		return answer
	}
	tree, _, err := content.Merge(want.Inputs, f.directory)
	if err != nil || step.InGeneration(step.Identify(want.Command, tree.Digest, want.Image), want.Generation) != want.ID {
		f.tb.Fatalf("step %q is not what its identity says (%v)", want.Name, err)
	}
	f.runs[want.ID]++
	var seen model.Observation
	if program := f.programs(want.Command); program.Workspace == nil {
		seen.Outputs = program.Run(tree.Digest)
	} else {
		seen = program.Observe(want.Inputs, f.directory, want.Image)
	}
	if seen.Outputs == nil || f.broken[want.ID] {
		answer.Failure = &step.Failure{Name: step.StepFailed, ID: want.ID}
		return answer
	}
	for output := range maps.Values(seen.Outputs) {
		f.put(output)
	}
	f.index++
	result := &step.Entry{ID: cmp.Or(want.Against, want.ID), Outputs: model.Entries(seen.Outputs), Index: f.index}
	if seen.Record != nil {
		f.put(seen.Record)
		result.Observed = seen.Record.Ref
	}
	if f.trace[result.ID] == nil {
		if f.trace[result.ID] = result; slices.Contains(want.Families, seen.Family) {
			f.file(result, seen)
		}
	}
	if answer.Entry = f.trace[result.ID]; want.Rerun && !slices.Equal(answer.Entry.Outputs, result.Outputs) {
		answer.Entry, answer.Failure = nil, &step.Failure{Name: step.Nondeterministic, ID: want.ID}
	}
	return answer
}

func (f *farm) file(entry *step.Entry, seen model.Observation) {
	f.addRecord(seen.Family, entry)
	key := step.MatchKey(seen.Family, entry.Observed.Digest, seen.Fingerprint)
	for f.quarantine.Holds(f.trace[f.matches[key]]) {
		key = step.Successor(key)
	}
	f.filed, f.matches[key] = append(f.filed, key), cmp.Or(f.matches[key], entry.ID)
}

func (f *farm) addRecord(list content.Digest, entry *step.Entry) {
	if !slices.Contains(f.listed(list, f.index), entry.Observed) {
		f.records[list] = append(f.records[list], entry)
	}
}

func (f *farm) listed(family content.Digest, until uint64) (records []content.Ref) {
	for _, entry := range slices.Backward(f.records[family]) {
		if entry.Index <= until {
			records = append(records, entry.Observed)
		}
	}
	return records
}

func (b *build) steps() []query.Line {
	b.farm.tb.Helper()
	b.yield = func(struct{}) bool { return true }
	lines, err := query.NewView(b.request, b.ending, b.farm.memo, b).List(context.Background())
	if err != nil {
		b.farm.tb.Fatal(err)
	}
	return lines
}

// cancel also stops the steps that no other build has wanted.
func (b *build) cancel() {
	f, isThis := b.farm, func(other *build) bool { return other == b }
	b.stop()
	f.builds = slices.DeleteFunc(f.builds, isThis)
	f.running = slices.DeleteFunc(f.running, func(r *run) bool {
		r.waiters = slices.DeleteFunc(r.waiters, isThis)
		return len(r.waiters) == 0
	})
}

func (b *build) pause() error {
	if !b.yield(struct{}{}) {
		return context.Canceled
	}
	return nil
}

func (*build) Silence() time.Duration                         { return 0 }
func (*build) Current([]content.Receipt) bool                 { return true }
func (b *build) Sleep(context.Context, time.Duration) error   { return b.pause() }
func (b *build) Compute(_ context.Context, work func()) error { work(); return b.pause() }

func (b *build) Idle(_ context.Context, duration time.Duration) error {
	b.idle += duration
	return b.pause()
}

func (b *build) Wake()                           { b.woken = true }
func (b *build) Expect(upcoming []step.Upcoming) { b.upcoming = append(b.upcoming, upcoming...) }

// Pause has a query, which is no coroutine, wait by letting the builds go on.
func (b *build) Pause(context.Context) error {
	for _, other := range b.farm.builds {
		if b.result != nil && other.result == nil && !other.waiting {
			other.resume()
		}
	}
	return b.pause()
}

func (b *build) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	if b.farm.fetched += len(refs); b.farm.slowCache {
		_ = b.pause()
	}
	return b.Store.Fetch(ctx, refs, func(ref content.Ref, data []byte) error {
		if content.IsBorrowing(ctx) {
			defer clear(data)
		}
		return receive(ref, data)
	})
}

func (b *build) Occupy(_ context.Context, bytes int64) error {
	b.holds, b.occupied = bytes, max(b.occupied, bytes)
	return nil
}

func (b *build) Room() int64 { return cmp.Or(b.farm.room, 4<<30) }

func (b *build) Quarantine(before uint64) *step.Quarantine { return b.farm.quarantine.Before(before) }

func (b *build) Hot(id step.ID) *step.Entry {
	if b.farm.cold {
		return nil
	}
	return b.farm.trace[id]
}

func (b *build) Lookup(ids []step.ID) ([]*step.Entry, error) {
	b.farm.lookups += len(ids)
	entries := make([]*step.Entry, len(ids))
	for i, id := range ids {
		entries[i] = b.farm.trace[id]
	}
	return entries, nil
}

func (b *build) StandIns(_ context.Context, entries []*step.Entry, _ step.Sight) ([]step.StandIn, error) {
	standIns := make([]step.StandIn, len(entries))
	for i, entry := range entries {
		standIns[i].Log = b.farm.laterLogs[entry.ID]
	}
	return standIns, nil
}

func (b *build) Records(families []content.Digest, until uint64) ([][]content.Ref, error) {
	b.farm.asked += len(families)
	records := make([][]content.Ref, len(families))
	for i, family := range families {
		records[i] = b.farm.listed(family, until)
	}
	return records, nil
}

func (b *build) Matches(keys []content.Digest) ([]step.ID, error) {
	ids := make([]step.ID, len(keys))
	for i, key := range keys {
		ids[i] = b.farm.matches[key]
	}
	return ids, nil
}

func (b *build) Full() bool { return b.farm.mostWants != 0 && b.wants > max(b.farm.mostWants, 0) }

// WantGroups passes on the members that the build does not wait for yet, as a shard does.
func (b *build) WantGroups(groups []step.GroupWant) {
	defer b.farm.discount(time.Now())
	if b.grouped == nil {
		b.grouped = map[step.ID]askedInGroups{}
	}
	var wants []step.Want
	for _, g := range groups {
		for place := range g.Mask.Places {
			want := g.Group.Wants[place]
			asked, again := b.grouped[want.ID]
			if !again && !b.alone[want.ID] {
				wants = append(wants, want)
			}
			asked.members = append(asked.members, step.GroupAnswer{Group: g.Group, Place: place})
			asked.alone = asked.alone || b.alone[want.ID]
			b.grouped[want.ID] = asked
			b.farm.members++
		}
	}
	// Members are not looked up, so the dispatcher's own look may find their entries.
	b.pass(slices.DeleteFunc(wants, func(want step.Want) bool {
		entry := b.farm.trace[want.ID]
		if entry != nil {
			b.wants++
			b.hear(&step.Answer{ID: want.ID, Entry: entry})
		}
		return entry != nil
	}))
}

// discount takes the farm's own work out of the time of evaluation.
func (f *farm) discount(began time.Time) { f.evaluating -= time.Since(began) }

func (b *build) Want(wants []step.Want) {
	defer b.farm.discount(time.Now())
	if b.alone == nil {
		b.alone = map[step.ID]bool{}
	}
	b.pass(slices.DeleteFunc(wants, func(want step.Want) bool {
		asked, grouped := b.grouped[want.ID]
		if b.alone[want.ID] = true; grouped {
			asked.alone = true
			b.grouped[want.ID] = asked
		}
		return grouped
	}))
}

func (b *build) pass(wants []step.Want) {
	f := b.farm
	f.wants, b.wants = f.wants+len(wants), b.wants+len(wants)
	if f.dispatch != nil {
		f.dispatch(b, wants)
		return
	}
	others := map[step.ID][]*run{}
	for _, want := range wants {
		others[want.ID] = nil
	}
	for _, r := range f.running {
		if same, wanted := others[r.ID]; wanted {
			others[r.ID] = append(same, r)
		}
	}
	for _, want := range wants {
		same := others[want.ID]
		if i := slices.IndexFunc(same, func(r *run) bool { return r.Rerun == want.Rerun && r.Against == want.Against }); i < 0 {
			f.running = append(f.running, &run{want, []*build{b}})
		} else if slices.Contains(same[i].waiters, b) {
			f.tb.Errorf("step %q is wanted twice", want.Name)
		} else {
			same[i].waiters = append(same[i].waiters, b)
		}
	}
}

func (b *build) Await(_ context.Context, progress evaluator.Progress, _ bool) (evaluator.News, error) {
	b.waiting, b.progress = true, progress
	err := b.pause()
	news := b.news
	b.waiting, b.woken, b.news = false, false, evaluator.News{}
	return news, err
}

func (b *build) Probes(lists []content.Digest) (probes [][][]byte, _ error) {
	for _, list := range lists {
		probes = append(probes, b.farm.probes[list])
	}
	return probes, nil
}

func (b *build) Move(moves []*wire.RecordMove) {
	f := b.farm
	if f.losesMoves {
		return
	}
	for _, move := range moves {
		family, group, divided := wire.ToDigest(move.GetFamily()), wire.ToDigest(move.GetGroup()), wire.ToDigest(move.GetDivided())
		f.records[family] = slices.DeleteFunc(f.records[family], func(entry *step.Entry) bool { return entry.Index == move.GetIndex() })
		f.addRecord(group, &step.Entry{Index: move.GetIndex(), Observed: wire.ToRef(move.GetRecord())})
		if f.probes == nil {
			f.probes = map[content.Digest][][]byte{}
		}
		if move.GetProbe() != nil {
			f.probes[divided] = append(f.probes[divided], move.GetProbe())
		}
	}
}

func (*build) Facts() uint64 { return 0 }
