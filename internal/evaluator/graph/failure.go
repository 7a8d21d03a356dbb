package graph

import (
	"fmt"
	"slices"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// maxChain bounds the steps that a failure names. The nearest are kept.
	maxChain = 32
	// MaxFailureText bounds a failure's message, and the name of its own step.
	MaxFailureText = 1 << 20
	// A build that keeps going ends at so many failures, or once their texts take so much.
	MaxFailures     = 1000
	maxFailureBytes = 16 << 20
	// MaxObservedBytes bounds the observations that its failures carry. Later ones are listed without theirs.
	MaxObservedBytes = 16 << 20
)

// failures outlast a restart. On other images, only answered does.
type failures struct {
	config   *Config
	answered map[step.ID]*step.Failure // so that no failed step runs again
	list     []*step.Failure
	listed   map[culprit]bool
	bytes    int // of the texts in list
	observed int // bytes of their observations, also of those that only answered has
	final    bool
	// undeferred has the merges that are made only to find their conflicts: see MakeUntaken.
	undeferred map[culprit]bool
	linkByLink bool // the graph begins eager: see recount
}

// A culprit has one failure at most. It is an identity, or else a node, in a form that outlasts a restart.
type culprit struct {
	digest content.Digest
	at     position
	kind   nodeKind
}

func (n *node) culprit() culprit { return culprit{n.in.blob.Digest, n.at, n.kind} }

// Failures returns the build's failures so far. It has ended if Ended says so, or if no step AwaitsAnswer.
func (g *Graph) Failures() []*step.Failure { return g.failures.list }

// noteAnswered keeps the failure of a run, whether or not a step still waits for it.
func (f *failures) noteAnswered(answer *step.Answer) {
	if f.answered == nil {
		f.answered = map[step.ID]*step.Failure{}
	}
	f.answered[answer.ID] = answer.Failure
	f.config.NoteFetch(answer.ID, answer.Failure)
}

// NoteFetch takes any failure of an identity. If that is a fetch's, steps that give other URLs for the same file go on
// to the identity's successor. So all else can keep one want and one failure for each identity of a build.
func (c *Config) NoteFetch(id step.ID, failure *step.Failure) {
	if failure.Fetch == (content.Digest{}) {
		return
	} else if c.FailedFetches == nil {
		c.FailedFetches = map[step.ID]content.Digest{}
	}
	c.FailedFetches[id] = failure.Fetch
}

// failedWithOtherURLs reports whether a step of a page must go on to the successor of an identity.
func (c *Config) failedWithOtherURLs(id step.ID, page *Page, index int) bool {
	tried, failed := c.FailedFetches[id]
	return failed && tried != page.Command(index).Digest()
}

// failRun is fail for a step whose identity has been answered with a failure.
func (f *failures) failRun(n *node, id step.ID) {
	f.listFailure(n, culprit{digest: id}, f.answered[id])
}

// fail leaves n, which may be nil, pending for ever. A limit ends even a build that keeps going.
func (f *failures) fail(n *node, failure *step.Failure) {
	var blamed culprit
	if n != nil {
		blamed = n.culprit()
	}
	if f.listFailure(n, blamed, failure); failure.Name == step.LimitExceeded {
		f.final = f.config.RunsSteps
	}
}

// listFailure copies the failure, which may be shared with other builds, and gives it this build's names.
func (f *failures) listFailure(n *node, blamed culprit, shared *step.Failure) {
	if f.final || f.isFull() || f.listed[blamed] {
		return
	}
	failure := *shared
	failure.Chain = nil
	for ; n != nil && len(failure.Chain) < maxChain; n = n.parent {
		if !n.isStep() {
			continue
		}
		if len(failure.Chain) == 0 {
			failure.Step = step.ShownName(n.name)
		}
		failure.Chain = append(failure.Chain, step.Shorten(step.ShownName(n.name), step.MaxLabelBytes))
		f.bytes += min(len(n.name), step.MaxLabelBytes)
	}
	slices.Reverse(failure.Chain)
	f.bytes += len(failure.Message) + len(failure.Step)
	if f.observed += len(failure.Observed); f.observed > MaxObservedBytes {
		failure.Observed = nil
	}
	failure.Message, failure.Step = step.Shorten(failure.Message, MaxFailureText), step.Shorten(failure.Step, MaxFailureText)
	if f.listed == nil {
		f.listed = map[culprit]bool{}
	}
	f.list, f.listed[blamed] = append(f.list, &failure), true
	f.final = f.config.RunsSteps && (!f.config.KeepGoing || f.isFull())
	if f.final && f.config.KeepGoing {
		const format = "\nquarry: the build keeps going no further, at its limit of %d failures or %d MiB of their texts"
		note := fmt.Sprintf(format, MaxFailures, maxFailureBytes>>20)
		failure.Message = step.Shorten(failure.Message, MaxFailureText-len(note)) + note
	}
}

func (f *failures) isFull() bool { return len(f.list) >= MaxFailures || f.bytes >= maxFailureBytes }

// failReference returns what follow does for a reference that leads nowhere.
func (f *failures) failReference(w waiter, name step.FailureName, format string, args ...any) *content.Node {
	if f.final || f.isFull() { // the message may be long
		return nil
	}
	reference := w.target()
	failure := step.Fail(name, "in %s: %s", reference, fmt.Sprintf(format, args...))
	failure.Step = reference.Step // stands unless a step needed the reference
	f.fail(w.node, failure)
	return nil
}

// suggest is costly, so it serves only the first failure.
func (f *failures) suggest(name string, candidates func() []string) string {
	if len(f.list) > 0 {
		return ""
	}
	return recipe.Suggest(name, candidates())
}
