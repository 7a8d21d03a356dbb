// Package compare says how two finished builds differ: in their steps, and in where their time went.
package compare

import (
	"cmp"
	"context"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/explain"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

// How a step differs between the first build and the second.
const (
	Added   = "added"   // only the second has it
	Removed = "removed" // only the first has it
	Changed = "changed" // it has another identity
	Verdict = "verdict" // with one identity, it failed in one build and passed in the other
)

// A Change is a step that differs.
type Change struct {
	Name, Route   string
	Kind          string
	First, Second *client.Step // nil in the build that lacks it
}

// Steps returns the steps that differ, by name and route.
func Steps(ctx context.Context, farm *client.Client, first, second string) ([]Change, error) {
	builds := [2]string{first, second}
	var lists [2][]client.Step
	both, listing := errgroup.WithContext(ctx)
	for i, id := range builds {
		both.Go(func() (err error) {
			lists[i], err = farm.StepsByName(listing, id)
			return err
		})
	}
	if err := both.Wait(); err != nil {
		return nil, err
	}
	changes := differ(lists[0], lists[1])
	const questionsAtOnce = 8
	questions, ctx := errgroup.WithContext(ctx)
	questions.SetLimit(questionsAtOnce)
	for i := range changes {
		if c := &changes[i]; c.Kind == Changed && (isObserved(c.First) != isObserved(c.Second)) {
			questions.Go(func() error { return c.settle(ctx, farm, builds) })
		}
	}
	err := questions.Wait()
	return slices.DeleteFunc(changes, func(c Change) bool { return c.Kind == "" }), err
}

// differ pairs the steps of each full name, those with one identity first. Layers of a recipe may share a name.
func differ(first, second []client.Step) (changes []Change) {
	type name struct{ route, name string }
	left := map[name][]*client.Step{}
	for i, s := range first {
		left[name{s.Route, s.Name}] = append(left[name{s.Route, s.Name}], &first[i])
	}
	take := func(s *client.Step, fits func(*client.Step) bool) *client.Step {
		namesakes := left[name{s.Route, s.Name}]
		at := slices.IndexFunc(namesakes, fits)
		if at < 0 {
			return nil
		}
		taken := namesakes[at]
		left[name{s.Route, s.Name}] = slices.Delete(namesakes, at, at+1)
		return taken
	}
	var others []*client.Step
	for i := range second {
		s := &second[i]
		if same := take(s, func(other *client.Step) bool { return other.ID == s.ID }); same == nil {
			others = append(others, s)
		} else if verdictsDiffer(same, s) {
			changes = append(changes, Change{s.Name, s.Route, Verdict, same, s})
		}
	}
	for _, s := range others {
		if earlier := take(s, func(*client.Step) bool { return true }); earlier == nil {
			changes = append(changes, Change{s.Name, s.Route, Added, nil, s})
		} else {
			changes = append(changes, Change{s.Name, s.Route, Changed, earlier, s})
		}
	}
	for _, namesakes := range left {
		for _, s := range namesakes {
			changes = append(changes, Change{s.Name, s.Route, Removed, s, nil})
		}
	}
	slices.SortStableFunc(changes, func(a, b Change) int {
		return cmp.Or(cmp.Compare(a.Name, b.Name), cmp.Compare(a.Route, b.Route))
	})
	return changes
}

// verdictsDiffer is false if either has none.
func verdictsDiffer(a, b *client.Step) bool {
	return a.How != "" && b.How != "" && (a.How == wire.SpanFailed) != (b.How == wire.SpanFailed)
}

func isObserved(s *client.Step) bool { return s.Entry != nil && s.Entry.Observed != content.Ref{} }

// settle is for a workspace step that has a result in only one build. A result's id follows from what its run looked
// at, so the ids differ even if the step is the same. It empties the kind if there is no difference.
func (c *Change) settle(ctx context.Context, farm *client.Client, builds [2]string) error {
	var resolved [2]*wire.ResolvedStep
	for i, s := range []*client.Step{c.First, c.Second} {
		found, err := farm.Resolve(ctx, builds[i], step.FullName(s.Route, s.Name))
		if err != nil {
			return err
		}
		resolved[i] = found
	}
	if isObserved(c.Second) {
		slices.Reverse(resolved[:]) // only what the run with the result looked at counts
	}
	found, err := explain.Compare(ctx, farm.Store(), resolved[0], resolved[1])
	if err == nil && len(found.Differences) == 0 && !found.More {
		if c.Kind = ""; verdictsDiffer(c.First, c.Second) {
			c.Kind = Verdict
		}
	}
	return err
}
