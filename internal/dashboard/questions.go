package dashboard

import (
	"context"
	"errors"
	"time"

	"github.com/maypok86/otter/v2"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
)

const (
	// lookPatience is for what the leader only looks up. It rides out an election.
	lookPatience = 4 * time.Second
	// workPatience is for what the leader must evaluate a build for.
	workPatience = client.Patience

	// requestPatience bounds how long a request holds one of the browser's few connections. Its question goes on, for the next poll.
	requestPatience = 2*lookPatience + time.Second

	// An answer serves for briefLife, or for lifePerCost times as long as it took, up to longLife.
	// So an open page keeps at most a tenth of one of the leader's processors busy.
	briefLife   = time.Second
	lifePerCost = 10
	longLife    = 30 * time.Second
)

var (
	errNoAnswer = errors.New("the leader does not answer")
	errWorking  = errors.New("the leader is still working on the answer")
)

// questions are all that pages ask of the cluster, but for logs. What they return must not be changed.
type questions struct {
	health     question[struct{}, *health]
	builds     question[buildsFilter, *wire.BuildsPage]
	build      question[string, buildState]
	timeline   question[buildStage, *wire.BuildTimeline]
	search     question[search, *wire.SearchResult]
	step       question[stepStage, *wire.ResolvedStep]
	why        question[rerunQuestion, *rerunView]
	usage      question[int64, farmUsage]
	compare    question[pair, *comparison]
	earlier    question[string, string]
	directory  question[content.Ref, []content.Entry]
	reports    question[content.Ref, *reportsView]
	firstError question[content.Ref, logExcerpt]
	conflicts  question[string, []step.Conflict] // by build, or ""
}

// A buildStage is part of a key, so that what was said of a running build does not outlive its end.
type buildStage struct {
	id    string
	ended bool
}

type search struct {
	buildStage
	text string
	skip int64
}

func newQuestions(farm *client.Client) questions {
	return questions{
		health: share(2*lookPatience, briefly, func(ctx context.Context, _ struct{}) (*health, error) { return checkHealth(ctx, farm), nil }),
		builds: share(lookPatience, briefly, func(ctx context.Context, filter buildsFilter) (*wire.BuildsPage, error) {
			return farm.Builds(ctx, filter.request())
		}),
		build: share(lookPatience, briefly, func(ctx context.Context, id string) (buildState, error) { return loadBuild(ctx, farm, id) }),
		timeline: share(workPatience, byCost, func(ctx context.Context, build buildStage) (*wire.BuildTimeline, error) {
			return farm.Timeline(ctx, build.id)
		}),
		search: share(workPatience, byCost, func(ctx context.Context, s search) (*wire.SearchResult, error) {
			return farm.Search(ctx, s.id, s.text, s.skip)
		}),
		why: share(workPatience, long, func(ctx context.Context, s rerunQuestion) (*rerunView, error) {
			return loadRerun(ctx, farm, s)
		}),
		usage: share(2*lookPatience, byCost, func(ctx context.Context, minutes int64) (farmUsage, error) {
			return loadUsage(ctx, farm, minutes)
		}),
		compare: share(workPatience, byCost, func(ctx context.Context, builds pair) (*comparison, error) {
			return loadComparison(ctx, farm, builds)
		}),
		earlier: share(2*lookPatience, briefly, func(ctx context.Context, id string) (string, error) {
			return loadEarlier(ctx, farm, id)
		}),
		step: share(workPatience, long, func(ctx context.Context, s stepStage) (*wire.ResolvedStep, error) {
			return farm.Resolve(ctx, s.build, s.step)
		}),
		directory: share(workPatience, briefly, func(ctx context.Context, ref content.Ref) ([]content.Entry, error) {
			return loadDirectory(ctx, farm, ref)
		}),
		reports: share(workPatience, long, func(ctx context.Context, ref content.Ref) (*reportsView, error) {
			return loadReports(ctx, farm, ref)
		}),
		firstError: share(lookPatience, long, func(ctx context.Context, log content.Ref) (logExcerpt, error) { return loadFirstError(ctx, farm, log) }),
		conflicts:  share(2*lookPatience, byCost, farm.ConflictsOf),
	}
}

// These give an answer's life from the time that it took.
func briefly(time.Duration) time.Duration     { return briefLife }
func long(time.Duration) time.Duration        { return longLife }
func byCost(took time.Duration) time.Duration { return min(max(lifePerCost*took, briefLife), longLife) }

// A question is asked of the cluster once for all callers who want its answer at about the same time.
type question[Key comparable, Value any] func(Key) (Value, error)

func share[Key comparable, Value any](
	patience time.Duration, life func(took time.Duration) time.Duration, ask func(context.Context, Key) (Value, error),
) question[Key, Value] {
	type answer struct {
		value Value
		err   error
		life  time.Duration
	}
	answers := otter.Must(&otter.Options[Key, answer]{
		ExpiryCalculator: otter.ExpiryWritingFunc(func(entry otter.Entry[Key, answer]) time.Duration { return entry.Value.life }),
	})
	load := otter.LoaderFunc[Key, answer](func(ctx context.Context, key Key) (answer, error) {
		ctx, cancel := context.WithTimeout(ctx, patience)
		defer cancel()
		began := time.Now()
		switch value, err := ask(ctx, key); {
		case err == nil || isBadInput(err):
			return answer{value, err, life(time.Since(began))}, nil
		case ctx.Err() != nil:
			return answer{value, errNoAnswer, briefLife}, nil
		default:
			return answer{value, err, briefLife}, nil
		}
	})
	return func(key Key) (Value, error) {
		// Not the request's context: a tab that closes must not fail the others.
		done := make(chan answer, 1)
		go func() {
			got, _ := answers.Get(context.Background(), key, load) // load puts its error in the answer
			done <- got
		}()
		select {
		case got := <-done:
			return got.value, got.err
		case <-time.After(requestPatience):
			var none Value
			return none, errWorking
		}
	}
}
