package e2e_test

import (
	"encoding/json"
	"math"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

type timeline struct {
	Took   float64 `json:"took_s"`
	Coarse bool
	Total  map[string]float64 `json:"total_s"`
	Path   []struct {
		Name, State string
		Phases      map[string]float64 `json:"phases_s"`
	} `json:"critical_path"`
}

func timelineOf(t *testing.T, w *harness.Workspace, args ...string) (answer timeline, path string) {
	t.Helper()
	answer = harness.Decode[timeline](t, w.JSON(0, "timeline", args...))
	var words []string
	for _, leg := range answer.Path {
		words = append(words, leg.Name+":"+leg.State)
	}
	left := answer.Took
	for _, seconds := range answer.Total {
		left -= seconds
	}
	equal(t, "the phases add up", math.Abs(left) < 1e-5, true)
	return answer, strings.Join(words, " ")
}

// awaitStep returns once a step of a build has ended.
func awaitStep(t *testing.T, w *harness.Workspace, id, name string) {
	t.Helper()
	w.Quarry("logs", id, name, "-f").Expect(t, 0)
}

func TestCriticalPathLeadsThroughGeneratorsAndMerges(t *testing.T) {
	w := onShared(t)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"configure": w.Generator("", nil, recipe{Steps: steps{"slow": shell(gate.Then("touch out"), nil)}, Outputs: names{"lib": "slow^out"}}),
			"quick":     shell("touch out", nil),
			"group":     {Inputs: inputs{"a": "configure^out^lib", "b": "quick^out"}},
			"link":      shell("touch out", inputs{".": "group^out"}),
		},
		Outputs: names{"out": "link^out"},
	}))
	awaitStep(t, w, id, "quick")
	w.Quarry("timeline", id).Expect(t, 2, "has not ended")
	w.Quarry("timeline", id, "-o", "so-far.json").Expect(t, 0)
	contains(t, "the timeline so far", w.Read("so-far.json"), `"name":"quick"`)
	gate.Open()
	w.Wait(id)

	answer, path := timelineOf(t, w, id, "-o", "trace.json")
	equal(t, "the path", path, "configure:ran slow:ran link:ran")
	equal(t, "coarse", answer.Coarse, false)
	for _, phase := range []string{"stage", "run", "store"} {
		equal(t, phase+" took time", answer.Total[phase] > 0, true)
	}
	var trace struct{ TraceEvents []struct{ Cat string } }
	harness.Check(t, json.Unmarshal([]byte(w.Read("trace.json")), &trace))
	slices := map[string]int{}
	for _, event := range trace.TraceEvents {
		slices[event.Cat]++
	}
	equal(t, "steps", slices["step"], 4)
	equal(t, "critical steps", slices["critical"], 3)

	_, path = timelineOf(t, w, w.Build("build.json").ID)
	equal(t, "the path of a build of hits", path, "")
	_, path = timelineOf(t, w, w.BuildFails("step_failed", w.WriteRecipe("bad.json", only(shell("false", nil)))).ID)
	equal(t, "the path of a failure", path, "only:failed")
}

func TestABuildThatOnlySharedStepsHasLostNoTimings(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1", "--slots=4")
	early, late := harness.NewGate(t), harness.NewGate(t)
	shared := shell(early.Then("touch out"), nil)
	first := w.Detach(w.WriteRecipe("first.json", only(shared)))
	// The second build comes to the shared step only after that has ended, so it never waits for it.
	second := w.Detach(w.WriteRecipe("second.json", recipe{
		Steps:   steps{"configure": w.Generator(late.Command(), nil, only(shared))},
		Outputs: names{"out": "configure^out^out"},
	}))
	early.Open()
	w.Wait(first)
	late.Open()
	w.Wait(second)

	check := func() {
		answer, path := timelineOf(t, w, second)
		equal(t, "the path", path, "configure:ran")
		equal(t, "coarse", answer.Coarse, false)
	}
	check()
	awaitStoredTimings(t, c, second)
	c.Leader(t).Kill(t)
	check()
}

func TestAWaitInLineUnderAnEarlierOwnerIsNoEvaluation(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1", "--slots=1")
	gate := harness.NewGate(t)
	w.Detach(w.WriteRecipe("first.json", only(shell(gate.Then("touch out"), nil))))
	gate.AwaitArrival()
	id := w.Detach(w.WriteRecipe("second.json", only(shell("echo 2 >out", nil))))
	awaitReason(t, w, id, "slot")
	c.Leader(t).Kill(t)
	awaitReason(t, w, id, "slot")
	gate.Open()
	w.Wait(id)

	answer, path := timelineOf(t, w, id)
	equal(t, "the path", path, "only:ran")
	equal(t, "coarse", answer.Coarse, true)
	equal(t, "the step's evaluation", answer.Path[0].Phases["evaluate"], 0)
}

func TestTimelineAndLiveLogOutlastAFailover(t *testing.T) {
	c, w := onOwn(t, "--caches=1", "--builders=1")
	before := w.Build(w.WriteRecipe("before.json", only(shell("touch out", nil)))).ID
	awaitStoredTimings(t, c, before)
	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", recipe{
		Steps: steps{
			"first":  shell("echo 1 >out", nil),
			"second": shell("echo before; "+gate.Then("echo after; touch out"), inputs{"in": "first^out"}),
		},
		Outputs: names{"out": "second^out"},
	}))
	follower := w.Start("logs", id, "second", "-f")
	harness.Await(t, "the first line", func() bool { return follower.Stdout() == "before\n" })
	c.Leader(t).Kill(t)
	awaitReason(t, w, id, "step")
	equal(t, "the log so far", w.Quarry("logs", id, "second").Expect(t, 0).Stdout, "before\n")
	gate.Open()
	equal(t, "the followed log", follower.Wait().Expect(t, 0).Stdout, "before\nafter\n")
	w.Wait(id)

	answer, path := timelineOf(t, w, id)
	equal(t, "the path", path, "first:ran second:ran")
	equal(t, "coarse", answer.Coarse, true)
	contains(t, "the text", w.Quarry("timeline", id).Expect(t, 0).Stdout, "timings were lost")
	answer, path = timelineOf(t, w, before)
	equal(t, "the path of an earlier build", path, "only:ran")
	equal(t, "its timings are coarse", answer.Coarse, false)
}

func awaitStoredTimings(t *testing.T, c *harness.Cluster, id string) {
	t.Helper()
	config, err := cluster.LoadClientConfig(c.Config())
	harness.Check(t, err)
	farm, err := client.Connect(config)
	harness.Check(t, err)
	defer farm.Close()
	harness.Await(t, "the timings to be stored", func() bool {
		answer, err := farm.Timeline(t.Context(), id)
		harness.Check(t, err)
		return answer.GetStored()
	})
}

func TestTimelineNamesTheStepsThatHeldUpTheLastBuilds(t *testing.T) {
	_, w := onOwn(t, small()...)
	contains(t, "with no build", w.Quarry("timeline", "--last", "3").Expect(t, 0).Stdout, "0 builds")
	chain := func(first, text string) string {
		return w.Build(w.WriteRecipe("build.json", recipe{
			Steps: steps{
				first: shell("echo "+text+" >out", nil), "link": shell("cat in >out", inputs{"in": first + "^out"}),
			},
			Outputs: names{"out": "link^out"},
		})).ID
	}
	chain("too-early", "0")
	ids := []string{chain("often", "1"), chain("often", "2"), chain("once", "3")}
	w.BuildFails("step_failed", w.WriteRecipe("build.json", only(shell("false", nil))))

	want := map[string]float64{}
	for _, id := range ids {
		answer, _ := timelineOf(t, w, id)
		for _, leg := range answer.Path {
			want[leg.Name] += leg.Phases["run"]
		}
	}
	lines := strings.Split(strings.TrimSpace(w.Quarry("timeline", "--last", "3", "--json").Expect(t, 0).Stdout), "\n")
	equal(t, "steps", len(lines), 3)
	all, last := 0.0, 1.0
	for _, line := range lines {
		var cost struct {
			Name   string
			Builds int
			Share  float64
			Phases map[string]float64 `json:"phases_s"`
			Worst  string             `json:"worst_build"`
		}
		harness.Check(t, json.Unmarshal([]byte(line), &cost))
		equal(t, "the builds of "+cost.Name, cost.Builds, map[string]int{"link": 3, "often": 2, "once": 1}[cost.Name])
		if math.Abs(cost.Phases["run"]-want[cost.Name]) > 1e-5 || cost.Share > last ||
			cost.Name == "once" && cost.Worst != ids[2] {
			t.Errorf("after a share of %v comes %s, and it ran for %v s", last, line, want[cost.Name])
		}
		all, last = all+cost.Share, cost.Share
	}
	equal(t, "the shares are parts of the whole", all > 0 && all <= 1, true)
	contains(t, "the text", w.Quarry("timeline", "--last", "3").Expect(t, 0).Stdout, "often")
	w.Quarry("timeline", "--last", "0").Expect(t, 2, "--last")
	w.Quarry("timeline", "--last", "3", ids[0]).Expect(t, 2, "unexpected argument")
}
