package shard

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/evaluator"
	"github.com/quarrylabs/quarry/internal/evaluator/load"
	"github.com/quarrylabs/quarry/internal/evaluator/query"
	"github.com/quarrylabs/quarry/internal/evaluator/retain"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// A pin's first renewal after a build's end surveys it: it works out all of the build's blobs, and stores their list.
// Later ones stamp what that list names. They survey again only if the list is partial, or is itself gone.
// What the survey missed makes no pin lost. But it may only have been away, as after a restore,
// so it is kept if it comes.

// An Archive has the answers about finished builds.
type Archive interface {
	// Parts returns a build and any other parts of its command.
	Parts(ctx context.Context, record *wire.Build) ([]*wire.Build, error)
	// Fix stores the answers about a build, unless they are stored. It returns their blob and all that they name.
	Fix(ctx context.Context, record *wire.Build, view *query.View) ([]content.Node, error)
	// Timings returns those that a build has stored, or nil.
	Timings(ctx context.Context, record *wire.Build) (*wire.StoredSpans, error)
}

// A renewal is that of one pin.
type renewal struct {
	*Shard
	world   *world
	archive Archive
	stamper retain.Stamper
	cramped bool // it stores no list

	size    int64
	partial bool // some build could not be followed to its end
	gone    bool // something that is listed, or was promised
}

// Renew stamps all that is left of what a pin keeps, and returns the pin as it then is. gone says that
// something is proved to be, which a pin that is lost need not mean. It is for the leader's Shard.
func (s *Shard) Renew(
	ctx context.Context, runtime Asker, archive Archive, pin *wire.Pin,
) (renewed *wire.Pin, gone bool, err error) {
	err = s.inquire(ctx, runtime, func(w *world) (err error) {
		renewed, gone, err = s.newRenewal(w, archive).run(ctx, pin)
		return err
	})
	return renewed, gone, err
}

// RenewInPlace is Renew for a cache that has room only for stamps. A pin that lacks a list gets none.
func (s *Shard) RenewInPlace(
	ctx context.Context, runtime Asker, archive Archive, pin *wire.Pin,
) (renewed *wire.Pin, err error) {
	err = s.inquire(ctx, runtime, func(w *world) (err error) {
		r := s.newRenewal(w, unwrittenArchive{archive})
		r.cramped = true
		renewed, _, err = r.run(ctx, pin)
		return err
	})
	return renewed, err
}

// Pinned shows visit the blobs that Renew would stamp, some of them more than once. It stamps nothing.
func (s *Shard) Pinned(
	ctx context.Context, runtime Asker, archive Archive, pin *wire.Pin, visit func([]content.Ref) error,
) error {
	return s.inquire(ctx, runtime, func(w *world) error {
		r := s.newRenewal(w, unwrittenArchive{archive})
		r.stamper.World = rehearsal{w, visit}
		_, _, err := r.run(ctx, pin)
		return err
	})
}

// A rehearsal is a world in which stamps are only shown to visit, and no list is stored.
type rehearsal struct {
	*world
	visit func([]content.Ref) error
}

func (r rehearsal) Retain(_ context.Context, refs []content.Ref) ([]content.Receipt, []content.Ref, error) {
	return nil, nil, r.visit(refs)
}

func (rehearsal) Upload(context.Context, *content.Bundle, []content.Ref) (*content.Upload, error) {
	return &content.Upload{}, nil
}

// An unwrittenArchive stores no answers. All that they would name is among the view's contents.
type unwrittenArchive struct{ Archive }

func (a unwrittenArchive) Fix(ctx context.Context, record *wire.Build, view *query.View) ([]content.Node, error) {
	if record.GetListing() == nil {
		return nil, nil
	}
	return a.Archive.Fix(ctx, record, view)
}

func (s *Shard) newRenewal(w *world, archive Archive) *renewal {
	return &renewal{Shard: s, world: w, archive: archive, stamper: retain.Stamper{World: w, Period: w.Period()}}
}

func (r *renewal) run(ctx context.Context, pin *wire.Pin) (_ *wire.Pin, gone bool, err error) {
	renewed := proto.CloneOf(pin)
	renewed.Period, renewed.Size, renewed.Lists = uint32(r.stamper.Period), &r.size, nil
	if pin.GetBuild() != "" {
		err = r.builds(ctx, pin, renewed)
	} else {
		err = r.stored(ctx, pin.Node())
	}
	renewed.Lost = r.gone || r.partial
	return renewed, r.gone, err
}

func (r *renewal) stored(ctx context.Context, root content.Node) error {
	found, err := r.stamper.Trees(ctx, []content.Node{root})
	if err == nil {
		r.size, r.gone = found.Bytes(), found.Gone[root.Ref]
	}
	return err
}

func (r *renewal) builds(ctx context.Context, held, renewed *wire.Pin) error {
	pinned, err := r.world.Build(held.GetBuild())
	if err != nil || pinned == nil { // the ledger refuses the pin of a build that it has forgotten
		return err
	}
	parts, err := r.archive.Parts(ctx, pinned)
	if err != nil {
		return err
	}
	listing := r.world.RecordsPinLists()
	if listing {
		renewed.Command = pinned.Command()
	}
	for _, record := range parts {
		if record.GetResult() == nil {
			renewed.Period = max(min(renewed.GetPeriod(), record.GetAcceptedPeriod()), held.GetPeriod())
			if record.GetId() == held.GetBuild() {
				renewed.Size = nil
			}
			continue
		}
		list, err := r.build(ctx, record, held.ListOf(record), listing && !r.cramped)
		if err != nil {
			return err
		} else if listing && list != nil {
			renewed.Lists = append(renewed.Lists, list)
		}
	}
	return nil
}

// build takes a finished build's list, or nil, and returns the one that counts from now on.
func (r *renewal) build(
	ctx context.Context, record *wire.Build, list *wire.KeptList, store bool,
) (*wire.KeptList, error) {
	if err := r.addenda(ctx, record); err != nil {
		return nil, err
	}
	var listedBytes int64
	listedWhole := false
	if list != nil {
		var err error
		listedBytes, listedWhole, err = r.stamper.List(ctx, wire.ToRef(list.GetBlobs()))
		for _, absent := range list.GetAbsent() {
			if err == nil {
				err = r.stamper.ListedTrees(ctx, wire.ToRef(absent.GetList()), content.Kind(absent.GetKind()))
			}
		}
		if load.IgnoreMissing(err) != nil {
			return nil, err
		} else if err == nil && !list.GetPartial() {
			r.size, r.gone = r.size+listedBytes, r.gone || !listedWhole
			return list, nil
		}
	}
	found, followed, err := r.survey(ctx, record)
	if listedWhole && errors.Is(err, query.ErrNoRoom) { // the list has what could be found with more
		r.size, r.partial = r.size+listedBytes, true
		return list, nil
	} else if err != nil {
		return nil, err
	}
	gone := slices.ContainsFunc(outputsOf(record), func(output content.Node) bool { return found.Gone[output.Ref] })
	if list != nil && !listedWhole && len(found.Gone) > 0 {
		gone = true // a new list would hide that
	}
	r.size, r.gone, r.partial = r.size+max(found.Bytes(), listedBytes), r.gone || gone, r.partial || !followed
	if !store || list != nil && (gone || !followed) {
		return list, nil
	}
	list = &wire.KeptList{BuildIndex: record.GetAcceptedIndex(), Partial: gone || !followed}
	return list, r.store(ctx, found, list)
}

// addenda stamps what a build's record gains after its end, and so perhaps after its list was stored.
func (r *renewal) addenda(ctx context.Context, record *wire.Build) error {
	roots := []content.Node{file(record.GetTimeline()), file(record.GetListing())}
	add := func(log *wire.Ref, attempts []*wire.FailedAttempt) {
		roots = retain.AppendAttempts(append(roots, file(log)), wire.ToFailedAttempts(attempts))
	}
	for _, unfinished := range record.GetUnfinishedSteps() {
		add(unfinished.GetLog(), unfinished.GetFailedAttempts())
	}
	timings, err := r.archive.Timings(ctx, record) // which alone name such logs, if they are from before protocol 11
	if err != nil {
		return err
	}
	for _, span := range timings.GetSpans() {
		add(span.GetStoppedLog(), span.GetFailedAttempts())
	}
	_, err = r.stamper.Trees(ctx, named(roots...))
	return err
}

func (r *renewal) store(ctx context.Context, found *retain.Found, list *wire.KeptList) error {
	for _, kind := range slices.Sorted(maps.Keys(found.Absent)) {
		head, err := r.stamper.StoreList(ctx, found.Absent[kind])
		if err != nil {
			return err
		}
		list.Absent = append(list.Absent, &wire.AbsentTrees{Kind: uint32(kind), List: wire.FromRef(head)})
	}
	head, err := r.stamper.StoreList(ctx, found.Blobs)
	list.Blobs = wire.FromRef(head)
	return err
}

// survey retains what there is of a finished build. followed is false if no scheduler could find all of it.
// If another might, there is an error.
func (r *renewal) survey(ctx context.Context, record *wire.Build) (_ *retain.Found, followed bool, _ error) {
	result := record.GetResult()
	sealed := content.Node{Ref: wire.ToRef(record.GetRequest().GetRecipe()), Kind: content.KindRecipe}
	roots, failures := append(outputsOf(record), sealed, file(result.GetMatches())), wire.ToFailures(result)
	for _, failure := range failures {
		roots = retain.AppendFailure(roots, failure)
	}
	if !slices.ContainsFunc(failures, isConviction) {
		ofSteps, err := r.follow(ctx, record)
		if mayPass(err) {
			return nil, false, err
		}
		roots, followed = append(roots, ofSteps...), err == nil
	}
	found, err := r.stamper.Trees(ctx, named(roots...))
	return found, followed, err
}

// mayPass reports whether there is an error that a later try, or another scheduler, might not have.
func mayPass(err error) bool {
	return load.IgnoreMissing(err) != nil && !errors.Is(err, query.ErrIncomplete) || errors.Is(err, query.ErrNoRoom)
}

// follow evaluates a build, and returns what its steps refer to. Beside an error, that is as much as it found.
func (r *renewal) follow(ctx context.Context, record *wire.Build) ([]content.Node, error) {
	mark, deaths := MarkOf(record), 0
	for _, marks := range r.config.Deaths {
		deaths += count(slices.Contains(marks, mark))
	}
	if deaths >= surveyDeaths {
		return nil, fmt.Errorf("this scheduler has crashed %d times while it worked on the build", deaths)
	}
	// A view of its own displaces none that users are asking about.
	w := markedWorld{r.world, func() { NoteAtWork(r.config.AtWork, mark, 0) }}
	view := query.NewView(evaluator.RequestOf(record), query.EndingOf(record), r.Memo(), w)
	var answered []content.Node
	following := view.CatchUp(ctx)
	if following == nil || record.GetListing() != nil {
		var err error
		if answered, err = r.archive.Fix(ctx, record, view); err != nil && !mayPass(following) {
			following = err
		}
	}
	contents, err := view.Contents(ctx)
	if err != nil {
		return nil, err
	}
	return append(contents, answered...), following
}

// surveyDeaths is how often a scheduler may crash under a build, before it leaves the survey to other leaders.
const surveyDeaths = 2

// A markedWorld tells the black box which build is being worked on.
type markedWorld struct {
	*world
	atWork func()
}

func (w markedWorld) Compute(ctx context.Context, work func()) error {
	return w.world.Compute(ctx, func() {
		w.atWork()
		work()
	})
}

// convictionText is in the records of builds, from which isConviction reads it back.
const convictionText = "schedulers crashed or ran out of memory %d times while they worked on this build, " +
	"and no other build explains that"

// Conviction returns the failure of a build that has crashed schedulers. No pin has it evaluated again.
func Conviction(deaths int) *step.Failure {
	return step.Fail(step.LimitExceeded, convictionText, deaths)
}

func isConviction(failure *step.Failure) bool {
	_, err := fmt.Sscanf(failure.Message, convictionText, new(int))
	return err == nil && failure.Name == step.LimitExceeded
}

func outputsOf(record *wire.Build) (outputs []content.Node) {
	for _, output := range wire.ToOutputs(record.GetResult().GetOutputs()) {
		outputs = append(outputs, output.Node)
	}
	return outputs
}

func file(ref *wire.Ref) content.Node { return content.File(wire.ToRef(ref), false) }

// named leaves out the nodes that are zero or empty.
func named(nodes ...content.Node) []content.Node {
	return slices.DeleteFunc(nodes, func(node content.Node) bool { return node.Size == 0 })
}
