package e2e_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// speculating writes a generator that waits at a gate, and then offers the recipe src/inner.json.
func speculating(t *testing.T, w *harness.Workspace, gate *harness.Gate) string {
	run, err := json.Marshal([]string{"sh", "-c", gate.Then("cp outer.json out.json")})
	harness.Check(t, err)
	w.Write("src/outer.json", `{"outputs": {"out": "./inner.json^out"}}`)
	w.Write("generator.json", fmt.Sprintf(`{"outputs": {"recipe": "configure^out"}, "steps": {"configure":
		{"run": %s, "inputs": {".": "./src"}, "recipes": {"out": "out.json"}, "speculate": true}}}`, run))
	return w.Write("build.json", `{"outputs": {"out": "./generator.json^recipe^out"}}`)
}

func writeInner(w *harness.Workspace, compile string) {
	steps := harness.Steps{
		"a":    shell(compile, harness.Inputs{"c": "./a.c"}),
		"z":    shell("cat d/* >out", harness.Inputs{"d": "./lib"}),
		"link": shell("cat a z >out", harness.Inputs{"a": "a^out", "z": "z^out"}),
	}
	for i := range 1000 { // so that there are several pages
		steps[fmt.Sprint("unasked", i)] = shell(fmt.Sprint("echo >out ", i), harness.Inputs{"c": "./a.c"})
	}
	outputs := harness.Names{"out": "link^out", "unasked": "unasked0^out"}
	w.WriteRecipe("src/inner.json", harness.Recipe{Outputs: outputs, Steps: steps})
}

func TestStepsRunWhileTheirGeneratorDoes(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=4")
	gate := harness.NewGate(t)
	file := speculating(t, w, gate)
	build := func(a, b string, guessed, recorded, executions int) {
		t.Helper()
		w.Write("src/a.c", a)
		w.Write("src/lib/b.c", b)
		id := w.Detach(file)
		gate.AwaitArrival()
		awaitAnswer(t, c.Leader(t), "/metrics", http.StatusOK, "quarry_steps_running 1\n",
			fmt.Sprintln("quarry_steps_guessed_total", guessed), fmt.Sprintln("quarry_steps_recorded_total", recorded))
		gate.Open()
		equal(t, "the output", w.Cat(w.Wait(id).Outputs["out"]), a+b)
		awaitAnswer(t, c.Role("builder")[0], "/metrics", http.StatusOK,
			fmt.Sprintln("quarry_builder_executions_total", executions))
	}
	writeInner(w, "grep -qv new c && cp c out")
	build("1", "2", 0, 0, 4)
	t.Log("a right guess runs all three steps, and none runs again")
	build("3", "4", 3, 7, 8)
	t.Log("a wrong one runs a step that fails")
	writeInner(w, "cp c out")
	build("new", "4", 4, 8, 12)
}

func TestStepsRunWhileTheirWorkspaceGeneratorDoes(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1", "--slots=4")
	gate := harness.NewGate(t)
	run, err := json.Marshal([]string{"sh", "-c", gate.Then("test -s a.c && mv inner.json out.json")})
	harness.Check(t, err)
	file := w.Write("build.json", fmt.Sprintf(`{"outputs": {"out": "configure^r^out"}, "steps": {"configure":
		{"run": %s, "inputs": {".": "./src"}, "recipes": {"r": "out.json"}, "workspace": {}, "speculate": true}}}`, run))
	build := func(a, want string, guessed, recorded, executions int) {
		t.Helper()
		w.Write("src/a.c", a)
		id := w.Detach(file)
		gate.AwaitArrival()
		awaitAnswer(t, c.Leader(t), "/metrics", http.StatusOK, "quarry_steps_running 1\n",
			fmt.Sprintln("quarry_steps_guessed_total", guessed), fmt.Sprintln("quarry_steps_recorded_total", recorded))
		gate.Open()
		equal(t, "the output", w.Cat(w.Wait(id).Outputs["out"]), want)
		awaitAnswer(t, c.Role("builder")[0], "/metrics", http.StatusOK,
			fmt.Sprintln("quarry_builder_executions_total", executions))
	}
	w.Write("src/lib/b.c", "b")
	writeInner(w, "cp c out")
	build("1", "1b", 0, 0, 4)
	t.Log("a right guess seals the recipe and runs two steps, and none runs again")
	build("22", "22b", 3, 8, 7)
	t.Log("a wrong one has the old command")
	writeInner(w, "cat c c >out")
	build("333", "333333b", 6, 12, 12)
}

func TestOnlyAGeneratorSpeculatesAndThatIsNoPartOfItsIdentity(t *testing.T) {
	w := onShared(t)
	recipe := func(fields string) string {
		return w.Write("build.json", fmt.Sprintf(`{"outputs": {"out": "g^out"}, "steps": {"g":
			{"run": ["sh", "-c", "cp in r", %q], "inputs": {"in": "./r.json"}, %s}}}`, w.Salt, fields))
	}
	w.WriteRecipe("r.json", only(shell("touch out", nil)))
	w.Quarry("build", recipe(`"outputs": {"out": "r"}, "speculate": true`)).Expect(t, 2, "only a generator")
	w.Build(recipe(`"recipes": {"out": "r"}, "speculate": false`))
	equal(t, "the generator", w.Steps(w.Build(recipe(`"recipes": {"out": "r"}, "speculate": true`)).ID)[0].How, "cached")
}

func TestAGuessedStepGivesUpItsMemoryToARealOne(t *testing.T) {
	c, w := onOwn(t, small("--slots=4", "--builder-memory=400MiB")...)
	generator, guessed, wanted := harness.NewGate(t), harness.NewGate(t), harness.NewGate(t)
	// dd holds its buffer while the pipe is full.
	hold := func(size string, gate *harness.Gate) string {
		return "dd if=/dev/zero count=1 bs=" + size + " | (head -c 1 >out; " + gate.Command() + ")"
	}
	file := speculating(t, w, generator)
	w.WriteRecipe("src/inner.json", only(shell("grep old c >out || "+hold("180M", guessed), inputs{"c": "./c"})))
	w.Write("src/c", "old")
	first := w.Detach(file)
	generator.Open()
	w.Wait(first)

	w.Write("src/c", "new")
	w.Detach(file)
	guess := guessed.AwaitArrival()
	id := w.Detach(w.WriteRecipe("wanted.json", only(shell(hold("260M", wanted), nil))))
	harness.AwaitDeath(t, guess)
	wanted.Open()
	w.Wait(id)
	t.Log("the generator has run twice, its step twice, and the real one once")
	awaitAnswer(t, c.Role("builder")[0], "/metrics", http.StatusOK, "quarry_builder_executions_total 5\n")
}
