// Package evaluator works out, for one build, which steps it needs and what
// they resolve to. All that it holds is derived from the accepted build, the
// trace and the cache, so any scheduler can work it out again.
//
// It has no I/O or clock of its own. A Build drives a graph.Graph through a World, with the help of
// packages load, reuse and retain. Package query drives one for questions about a build.
//
// Every build walks its whole graph, so a hit must be cheap. A sealed recipe is cut into pages of
// about 64 steps, and neighbouring commits share nearly all their pages. Each scheduler keeps pages
// in a memo cache, with the entry that each step last led to. The walk goes first to the steps that
// have changed, to generators, and in a rebuild to the longest steps, which then run while the rest
// is walked. Sets of alike steps, such as the compiles of one library, are not visited at all while
// they are unchanged: see graph/fan.go.
//
// A build wants every step that is no hit, even if hundreds of other builds need it too. That gives
// it its fair share, and keeps the step going when the others are cancelled. It wants those of such a
// set as one step.Group, which all those builds share.
//
// A list of a build's steps is stored when it is pinned. One that depends on content that was gone
// is stored when it is first asked for. The one outcome that cannot be derived again is a rerun that
// differs, which the ledger notes in the build's record.
package evaluator

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator/graph"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/evaluator/reuse"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A Request is an accepted build.
type Request struct {
	Recipe            content.Ref
	Target            *string // nil: every output
	Check             bool
	KeepGoing         bool           // with all that does not depend on a failure
	AcceptedIndex     uint64         // entries after this one were run while the build waited
	LapsedIndex       uint64         // of the last lapse that it caused, or 0
	Period            content.Period // of its acceptance
	Brief, AllStamped bool           // as in retain.Retention
	Restored          bool           // it was accepted by another cluster
	// MayHaveBucket says that the cache may be one, so that all that the build reports must be read back.
	MayHaveBucket    bool
	Images           map[string]content.Digest // by platform
	AuditShare       float64                   // of its hits, to offer in Result.Audits
	ReportedFailures map[step.ID]bool          // steps whose failure a client has heard of
	HeedsLapseMark   bool                      // see step.LapseMark
	OutputRoutes     map[string]string         // of a guess: see graph.Config
}

// RulesBefore returns the ledger index before which rules of quarantine count for the build.
func (r *Request) RulesBefore() uint64 { return max(r.AcceptedIndex, r.LapsedIndex+1) }

// Config returns the part of a graph's configuration that the request, the ledger and the settings fix.
func (r *Request) Config(world Reader) graph.Config {
	return graph.Config{
		Recipe: r.Recipe, Target: r.Target, Check: r.Check, KeepGoing: r.KeepGoing, AcceptedIndex: r.AcceptedIndex,
		Images: r.Images, Quarantine: world.Quarantine(r.RulesBefore()), Room: world.Room(), OutputRoutes: r.OutputRoutes,
	}
}

// Progress counts the steps that have a command.
type Progress graph.Progress

// Left returns how many steps have no result yet.
func (p Progress) Left() int { return p.Total - p.Ran - p.Cached }

// A Result is how a build ended.
type Result struct {
	Outputs       []content.Entry // durable
	Failure       *step.Failure
	LaterFailures []*step.Failure // if it kept going
	Progress      Progress
	Images        map[string]content.Digest // by platform, as it last heard of them
	Matches       content.Ref               // a durable reuse.MatchList, if a workspace step took another identity's entry
	Audits        []step.Audit              // if it succeeded
	// GaveUp says that its last failure is only that this World could not use the cache. Another may.
	GaveUp bool
	// Lapsed, if not empty, says that the build has not ended. It must start again without these entries.
	Lapsed []step.ID
	// Ran has the steps that the Progress of a success counts as having run.
	Ran []step.Ran
}

// News is what has happened since a build last looked.
type News struct {
	Answers  []*step.Answer
	Members  []step.GroupAnswer
	Previews []step.Preview
	Images   map[string]content.Digest // not nil if a platform has got its image
}

func (n News) hasFailedFetch() bool {
	is := func(a *step.Answer) bool { return a.Failure != nil && a.Failure.Fetch != content.Digest{} }
	return slices.ContainsFunc(n.Answers, is) || slices.ContainsFunc(n.Members, func(m step.GroupAnswer) bool { return is(m.Answer) })
}

// A Reader is the part of a World that changes nothing.
type Reader interface {
	reuse.World
	// Hot returns a trace entry if it is in memory. Lookup is authoritative.
	Hot(id step.ID) *step.Entry
	// Quarantine returns the rules from before a ledger index.
	Quarantine(before uint64) *step.Quarantine
}

// A World is all that a build waits for. Methods with a context may block, and
// the build does nothing else meanwhile.
type World interface {
	Reader
	retain.World
	// Facts returns a ledger index. Any later Lookup knows all that was recorded by then.
	Facts() uint64
	// Want passes wants to the dispatcher, which answers each once.
	Want(wants []step.Want)
	// WantGroups is Want for members of groups, which are answered in News.Members. The build may be waiting for some
	// of those steps already, and then gets an answer for each time that it has asked.
	WantGroups(groups []step.GroupWant)
	// Expect passes hints to the dispatcher, which may ignore them.
	Expect(upcoming []step.Upcoming)
	// Move passes moves to the ledger. They may be lost.
	Move(moves []*wire.RecordMove)
	// Idle lets some time pass, in which the build needs no processor.
	Idle(ctx context.Context, duration time.Duration) error
	// Full says whether the build must hear of some of its wants before it goes on, since memory has no room for more.
	Full() bool
	// Await shows the build's progress, and waits for news. stated is false if it only waits because the World is Full.
	Await(ctx context.Context, progress Progress, stated bool) (News, error)
}

// A Build evaluates one Request. It is not safe for concurrent use.
type Build struct {
	// Speculate, if set, hears of each generator with that field that is about to be wanted.
	Speculate func(generator *step.Task, asked []recipe.Reference)
	// RanElsewhere, if set, hears of the hits that other builds have run since this one's acceptance. It may hear of
	// one twice or never: only Result.Ran is exact. It must not keep the slice.
	RanElsewhere func([]step.Ran)
	// MayOpen, if set, says whether the build may have recipes of so many steps and outputs in all. After a no, the
	// World is Full until it would say yes.
	MayOpen func(steps int) bool

	request Request
	memo    *Memo
	world   World
	graph   *graph.Graph
	loader  *load.Loader
	finder  *reuse.Finder
	keeper  *retain.Keeper
	images  map[string]content.Digest // the latest that it has heard of

	lookedUpAt  uint64        // a ledger index from before the trace was asked about the graph's asks and searches
	ranAtAnswer graph.RanMark // after the last answers; all steps that it has counted since are hits

	checked  map[step.ID]bool        // identities that have run for a check
	compared map[step.ID]step.ID     // the entries of other identities that reruns are under way for
	lapsable map[step.ID]*step.Entry // those that lapse if such a rerun is in vain
}

// NewBuild returns a Build that has done nothing yet.
func NewBuild(request Request, memo *Memo, world World) *Build {
	b := &Build{request: request, memo: memo, world: world, checked: map[step.ID]bool{}, compared: map[step.ID]step.ID{}}
	b.lapsable, b.images = map[step.ID]*step.Entry{}, request.Images
	config, retention := request.Config(world), memo.retentionOf(&request)
	config.AuditShare, config.Policy, config.RunsSteps = request.AuditShare, policy{b}, true
	config.Outlines, config.RetainedFor, config.AllStamped = memo.Matches, retention.Period, retention.AllStamped
	config.MayOpen = func(steps int) bool { return b.MayOpen == nil || b.MayOpen(steps) }
	b.graph = graph.New(config, memo.Graphs)
	b.loader = load.New(b.graph, &memo.Fetches, world)
	b.finder = reuse.NewFinder(config.Quarantine, b.loader, memo.Matches, world)
	b.keeper = retain.NewKeeper(request.Recipe, retention, allSoFar(config), b.graph, b.loader, memo.retained, world)
	return b
}

// allSoFar is the sight of a build that has not ended.
func allSoFar(config graph.Config) step.Sight {
	return step.Sight{Until: reuse.Present, Quarantine: config.Quarantine}
}

// Run evaluates the build to its end. An error, such as ctx's, says nothing
// about the build: another Build may still finish it.
func (b *Build) Run(ctx context.Context) (Result, error) {
	defer b.graph.Close()
	for {
		result, err := b.conclude(ctx)
		if result.Failure == nil || isDeadEnd(result.Failure) || slices.ContainsFunc(result.LaterFailures, isDeadEnd) ||
			!b.keeper.PassedLostTree() {
			return result, err
		}
		// Only this scheduler's memory has led the build here, so no query could follow it.
		b.reconsider()
	}
}

// reconsider starts again on the latest images. A failure counts only if the build comes to it again.
func (b *Build) reconsider() {
	b.request.Images = b.images
	b.graph.SetImages(b.images)
}

func isDeadEnd(failure *step.Failure) bool {
	return failure.Name == step.LimitExceeded || failure.Name == step.CacheUnavailable
}

func (b *Build) conclude(ctx context.Context) (Result, error) {
	err := b.runToEnd(ctx)
	result := Result{Images: b.request.Images}
	if err == nil {
		result.Matches, err = b.storeMatches(ctx)
	}
	failure, failed := errors.AsType[*step.Failure](err)
	if !failed && errors.Is(err, content.ErrUnavailable) {
		failure, failed, result.GaveUp = step.Fail(step.CacheUnavailable, "%v", err), true, true
	}
	var unkept []*step.Failure
	if failed && failure.Name != step.CacheUnavailable {
		if err := b.keepAtFailure(ctx, failure, &result); errors.Is(err, content.ErrUnavailable) {
			const text = "the outputs, logs and reports of the build's steps could not be kept: %v"
			unkept, result.GaveUp = append(unkept, step.Fail(step.CacheUnavailable, text, err)), true
		} else if err != nil {
			return Result{}, cmp.Or(ctx.Err(), err)
		}
	}
	progress := b.graph.Progress()
	switch result.Progress = (Progress{Total: progress.Total, Ran: progress.Ran, Cached: progress.Cached}); {
	case ctx.Err() != nil:
		return Result{}, ctx.Err()
	case errors.Is(err, retain.ErrLapsed):
		result.Lapsed = b.keeper.Lapsed()
	case failed:
		failures := b.graph.Failures()
		if !slices.Contains(failures, failure) {
			failures = append(failures, failure)
		}
		result.Failure, result.LaterFailures = failures[0], slices.Concat(failures[1:], unkept)
	case err != nil:
		return Result{}, err
	default:
		result.Outputs, result.Audits = b.graph.Outputs, b.graph.Resolver.Audits()
		result.Ran = b.graph.RanSince(graph.RanMark{})
	}
	return result, nil
}

// keepAtFailure retains all that a failed build lists.
func (b *Build) keepAtFailure(ctx context.Context, failure *step.Failure, result *Result) (err error) {
	if err := b.keeper.AtFailure(ctx); err != nil {
		return err
	}
	if err := b.retainListed(ctx, failure); err != nil {
		return err
	}
	result.Matches, err = b.storeMatches(ctx)
	return ignoreDeadEnd(err) // a query can do without
}

func (b *Build) runToEnd(ctx context.Context) error {
	for ctx := b.keeper.Context(ctx); ; {
		done, err := b.turn(ctx)
		if missing, ok := errors.AsType[*content.MissingError](err); ok {
			// Most likely it is a hit's, and collected. That is quicker to find out, for all hits at once.
			if err = b.keeper.Hits(ctx, missing.Refs); err == nil {
				err = b.keeper.Recover(ctx, missing.Refs[0].Digest, missing.Refs)
			}
		}
		if done || err != nil && !errors.Is(err, retain.ErrCollected) {
			return err
		}
	}
}

// turn goes as far as it can without a builder, and then waits for one.
func (b *Build) turn(ctx context.Context) (done bool, err error) {
	g := b.graph
	if err := b.evaluate(ctx); err != nil {
		return false, err
	}
	if moves := b.finder.Sort(ctx); len(moves) > 0 {
		b.world.Move(moves)
	}
	if g.Outputs == nil && (g.Ended() || !g.Waits.AwaitsAnswer()) {
		if g.MakeUntaken() {
			return false, nil
		}
		if !g.Ended() { // it has kept going, and so gives the reports of all that passed
			if err := b.keeper.SecureReports(ctx); err != nil {
				return false, err
			}
		}
		g.FailCycles()
		return false, g.Failures()[0]
	}
	if upcoming := g.Hints.Upcoming(); len(upcoming) > 0 && g.Outputs == nil {
		b.world.Expect(upcoming)
	}
	if err := b.keeper.All(ctx); err != nil {
		return false, err
	}
	if g.Outputs != nil {
		err := b.keeper.SecureOutputs(ctx)
		if err == nil {
			err = b.keeper.SecureReports(ctx)
		}
		return err == nil, err
	}
	b.finder.Learn(ctx)
	g.Rest()
	if err := b.loader.Occupy(ctx); err != nil {
		return false, err
	}
	return false, b.await(ctx, true)
}

// A build waits so long for one that is ahead of it, which may be stuck at the cache: see graph/follow.go.
const followingPause, mostFollowing = 10 * time.Millisecond, 3 * time.Second

// evaluate runs the graph, and meets its needs, until only answers can move it.
func (b *Build) evaluate(ctx context.Context) error {
	g, patience := b.graph, mostFollowing
	defer g.EndTrail()
	for g.Busy() {
		if len(g.Asks)+len(g.Searches) == 0 && b.world.Full() {
			g.EndTrail()
			if err := b.await(ctx, false); err != nil {
				return err
			}
			continue
		}
		if err := b.world.Compute(ctx, g.Advance); err != nil || g.Ended() && g.Outputs == nil {
			return err
		}
		if err := b.loader.Occupy(ctx); err != nil {
			return err
		}
		if g.HasBatch() {
			if err := b.meetNeeds(ctx); err != nil {
				return err
			}
		}
		for ; g.Ahead != nil && !g.Ahead.Ended() && patience > 0; patience -= followingPause {
			g.EndTrail()
			if err := b.world.Idle(ctx, followingPause); err != nil {
				return err
			}
		}
		g.Ahead = nil
	}
	return nil
}

func (b *Build) meetNeeds(ctx context.Context) error {
	g := b.graph
	// Merged directories go first: the wanted steps may have them as inputs.
	urgent, err := g.Merger.StoreUrgent(b.store(ctx))
	if !urgent && err == nil {
		err = g.Merger.StoreMerges(b.store(ctx))
	}
	if err != nil {
		return err
	}
	if groups := g.Groups; len(groups) > 0 && !urgent {
		g.Groups = nil
		if err := b.keeper.BeforeRun(ctx, nil, groups); err != nil {
			return err // the graph starts again, or the build ends
		}
		b.world.WantGroups(groups)
	}
	b.lookedUpAt = b.world.Facts()
	if err := g.Resolver.LookUp(b.world.Lookup); err != nil {
		return err
	}
	asks := g.Asks
	g.Asks = nil
	if err := b.place(ctx, asks); err != nil {
		return err
	}
	if len(g.Searches) > 0 {
		g.Stalls.ShedDirectories()
		if err := b.finder.Search(ctx, g.Searches, reuse.Present); err != nil {
			return err
		}
		if err := b.place(ctx, g.TakeSearches()); err != nil {
			return err
		}
	}
	toFetch := g.ToFetch()
	if len(toFetch) == 0 {
		return nil
	}
	if err := b.loader.Whole(ctx, toFetch); err != nil {
		return err
	}
	g.Resume()
	return nil
}

// place sends asks on their way, unless their entries answer them.
func (b *Build) place(ctx context.Context, asks []*graph.Ask) error {
	var lost []*step.Entry
	for _, ask := range asks {
		if ask.Entry != nil && b.keeper.IsLost(ask.Entry.ID) && !b.mustCheck(ask.ID, ask.Entry) {
			lost = append(lost, ask.Entry)
		}
	}
	if err := b.keeper.LookAgain(ctx, lost); err != nil {
		return err
	}
	if err := b.keeper.ProveLapses(ctx); err != nil {
		return err
	}
	var wants []step.Want
	for _, ask := range asks {
		if ask.Entry != nil && b.trusts(ask.ID, ask.Entry) {
			b.graph.Resolver.Hit(ask)
			continue
		}
		want := b.want(ask)
		if want.AbsentAt = b.lookedUpAt; want.Rerun { // so no other build has its task
			mayLapse := b.request.HeedsLapseMark && b.keeper.IsLost(ask.Entry.ID) && want.Command.MayLapse()
			if want.Tentative = !b.mustCheck(ask.ID, ask.Entry) && (mayLapse || b.keeper.Presumes()); mayLapse {
				b.lapsable[want.ID] = ask.Entry
			}
		}
		if wants = append(wants, want); want.Against != (step.ID{}) {
			b.compared[want.ID] = want.Against
		}
	}
	if len(wants) == 0 {
		return nil
	}
	err := b.keeper.BeforeRun(ctx, wants, nil)
	if err == nil {
		b.world.Want(wants)
		return nil
	}
	for _, want := range wants { // the graph starts again, or the build ends
		b.graph.Resolver.Answer(&step.Answer{ID: want.ID})
	}
	return err
}

func (b *Build) want(ask *graph.Ask) step.Want {
	if !ask.Command().Handling().Speculate || b.Speculate == nil || b.request.Check || ask.Entry != nil {
		return b.graph.Waits.Want(ask)
	}
	asked := b.graph.Recipes.Asked(ask)
	want := b.graph.Waits.Want(ask)
	b.Speculate(want.Task, asked)
	return want
}

func (b *Build) await(ctx context.Context, stated bool) error {
	if b.RanElsewhere != nil && !b.request.Check {
		if ran := b.graph.RanSince(b.ranAtAnswer); len(ran) > 0 {
			b.RanElsewhere(ran)
		}
	}
	defer func() { b.ranAtAnswer = b.graph.RanMark() }()
	news, err := b.world.Await(ctx, Progress(b.graph.Progress()), stated)
	if err != nil {
		return err
	}
	if news.Images != nil {
		b.images = news.Images
	}
	if news.hasFailedFetch() {
		b.graph.Restart() // since the steps that wait for it may have given other URLs
	}
	var missing []content.Ref
	var heldUp step.ID
	var varied []*step.Entry
	inVain := false // a tentative rerun
	for _, answer := range news.Answers {
		if answer, err = b.excuse(ctx, answer); err != nil {
			return err
		}
		if entry := answer.Entry; entry != nil {
			b.keeper.Restored(entry.ID)
			if delete(b.compared, answer.ID); b.request.Check {
				b.checked[answer.ID] = true
			}
			if entry.Observed != (content.Ref{}) && entry.ID == answer.ID {
				if workspace := b.graph.Waits.Awaited(answer.ID); workspace != nil {
					b.finder.NoteRun(workspace, entry)
				}
			}
		}
		if len(answer.Missing) > 0 {
			missing, heldUp = append(missing, answer.Missing...), answer.ID
		} else if answer.Entry == nil && answer.Failure == nil {
			if entry := b.lapsable[answer.ID]; entry != nil {
				varied = append(varied, entry)
			} else {
				inVain = true
			}
			delete(b.compared, answer.ID)
		}
		delete(b.lapsable, answer.ID)
		b.graph.Resolver.Answer(answer)
	}
	for _, answer := range news.Members {
		if len(answer.Missing) > 0 {
			missing, heldUp = append(missing, answer.Missing...), answer.ID
		}
	}
	b.graph.Resolver.AnswerMembers(news.Members)
	if b.graph.Ended() {
		return nil
	}
	if len(varied) > 0 {
		b.keeper.GiveUp(varied)
	}
	if inVain {
		if err := b.keeper.AwaitProof(ctx); err != nil {
			return err
		}
	}
	if len(missing) > 0 {
		if err := b.keeper.Recover(ctx, heldUp, missing); err != nil {
			return err
		}
	}
	if news.Images != nil {
		b.reconsider()
	}
	b.fetchAhead(ctx, news.Previews)
	return nil
}

// fetchAhead is for the recipes that a build without other work is about to open. It tells the graph nothing.
func (b *Build) fetchAhead(ctx context.Context, previews []step.Preview) {
	var recipes []content.Node
	for _, preview := range previews {
		if !b.graph.Busy() && b.graph.Waits.AwaitsGenerator(preview.ID) {
			recipes = append(recipes, content.Node{Ref: preview.Recipe, Kind: content.KindRecipe})
		}
	}
	if len(recipes) > 0 {
		b.loader.Ahead(ctx, recipes)
	}
}

// excuse turns the failure of a rerun into a hit, if the outputs that it was to bring back are there by now.
// A result that differed stays flagged.
func (b *Build) excuse(ctx context.Context, answer *step.Answer) (*step.Answer, error) {
	id := cmp.Or(b.compared[answer.ID], answer.ID)
	if answer.Failure == nil || answer.Failure.Name == step.CacheUnavailable || b.request.Check || !b.keeper.IsLost(id) {
		return answer, nil
	}
	entries, err := b.world.Lookup([]step.ID{id})
	if err != nil {
		return nil, err
	}
	// If the cache cannot say, the failure stands.
	if entry := entries[0]; b.keeper.LookAgain(ctx, entries) == nil && !b.keeper.IsLost(id) {
		return &step.Answer{ID: answer.ID, Entry: entry}, nil
	}
	return answer, nil
}

func (b *Build) store(ctx context.Context) func([]*content.Blob) error {
	return func(blobs []*content.Blob) error { return b.keeper.Store(ctx, blobs) }
}

func (b *Build) storeMatches(ctx context.Context) (content.Ref, error) {
	return b.finder.StoreMatches(b.graph.Resolver.Matches(b.compared), b.memo.Graphs.Epoch(), b.store(ctx))
}

func (b *Build) trusts(id step.ID, entry *step.Entry) bool {
	if b.request.ReportedFailures[id] && entry.Index > b.request.AcceptedIndex { // another build has had more luck since
		return false
	}
	return !b.mustCheck(id, entry) && !b.keeper.IsLost(entry.ID)
}

// mustCheck goes by the step's own identity: a run for another says nothing of whether the entry fits this one.
func (b *Build) mustCheck(id step.ID, entry *step.Entry) bool {
	return b.request.Check && !entry.Unreproducible && !b.checked[id] &&
		(entry.Index <= b.request.AcceptedIndex || entry.ID != id)
}

// policy is a Build's graph.Policy.
type policy struct{ *Build }

func (p policy) Hot(id step.ID) *step.Entry                 { return p.world.Hot(id) }
func (p policy) Accepts(id step.ID, entry *step.Entry) bool { return p.trusts(id, entry) }

func (p policy) AcceptsAll() bool {
	return len(p.request.ReportedFailures) == 0 && !p.request.Check && !p.keeper.HasLost()
}
