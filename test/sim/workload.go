package sim

import (
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/test/model"
)

var fiveOutputs = []string{"a", "b", "c", "d", "e"}

// A workload is the recipes that are built, and the programs that their steps run.
type workload struct {
	cluster    *cluster
	universe   *model.Universe
	project    *model.Project  // if not nil, all builds are of it
	codebase   *model.Codebase // likewise
	programs   map[step.EncodedCommand]*model.Program
	appetites  map[*model.Program]appetite
	moreBuilds int  // than a storm usually has
	pins       bool // users pin some builds
	// A step runs for shortest, and up to spread more.
	shortest, spread time.Duration

	// Each of these has five outputs, if it ends well.
	steady  *model.Program
	dice    *model.Program // other outputs at every run
	failing *model.Program
	poison  *model.Program // kills its builder
	// These are nil unless addTests has been called.
	tested   *model.Program // steady, with other reports at every run
	stamping *model.Program // dice that say so, with reports too
	// These are nil unless addSizes has been called.
	flaky, hungry *model.Program
	long          *model.Program // if not nil, it takes longRun where steps are timed
}

func newWorkload(c *cluster) *workload {
	w := &workload{
		cluster: c, universe: model.NewUniverse(c.Random, c.Chance(3)), programs: map[step.EncodedCommand]*model.Program{},
		spread: 100 * time.Millisecond, appetites: map[*model.Program]appetite{},
	}
	steady := func(tree content.Digest) map[string]*model.Value { return five(tree.Hex()) }
	w.steady, w.poison = w.define(steady), w.define(steady)
	w.failing = w.define(func(content.Digest) map[string]*model.Value { return nil })
	// To the interpreter, the right roll is the one that the trace has.
	w.dice = w.define(func(tree content.Digest) map[string]*model.Value {
		return c.checker.recordedAttempt(step.Identify(w.dice.Command(), tree, c.checker.judgedImage()))
	})
	return w
}

// useCodebase has all builds be of libraries, whose compiles they want in groups.
func (w *workload) useCodebase() {
	w.codebase = model.NewCodebase(w.cluster.Random, w.cluster.Chance(3))
	compiler := w.codebase.Program("")
	w.programs[compiler.Command()], w.moreBuilds = compiler, 8
}

func (w *workload) define(run func(content.Digest) map[string]*model.Value) *model.Program {
	return w.defineWith(step.Handling{}, run)
}

func (w *workload) defineWith(handling step.Handling, run func(content.Digest) map[string]*model.Value) *model.Program {
	const pastTheUniverse = 1000
	program := &model.Program{Number: pastTheUniverse + len(w.programs), Run: run, Handling: handling}
	w.programs[program.Command()] = program
	return program
}

func five(text string) map[string]*model.Value {
	outputs := map[string]*model.Value{}
	for _, name := range fiveOutputs {
		outputs[name] = model.File(name + text)
	}
	outputs["e"] = model.Directory(map[string]*model.Value{"file": outputs["e"]})
	return outputs
}

func (w *workload) duration() time.Duration { return w.shortest + w.cluster.Within(w.spread) }

// run is what a builder's process does. It returns nil if that fails.
func (w *workload) run(command step.EncodedCommand, tree content.Digest) map[string]*model.Value {
	switch program := w.programs[command]; program {
	case nil:
		if command.Seals() {
			return w.project.Program(command).Run(tree)
		}
		return w.universe.Program(command).Run(tree)
	case w.dice, w.stamping:
		return five(fmt.Sprint(w.cluster.Random.Uint64()))
	default:
		return program.Run(tree)
	}
}

// around returns a recipe that runs a program on an input, and then a step that reads all five outputs.
func (w *workload) around(program *model.Program, input model.Reference) *model.Value {
	reader := &model.Step{Program: w.steady}
	r := &model.Recipe{
		Steps:   map[string]*model.Step{"first": {Program: program, Inputs: []model.Input{{Path: "in", Reference: input}}}, "reader": reader},
		Outputs: map[string]model.Reference{"read": {Step: "reader", Output: "e"}},
	}
	for _, name := range fiveOutputs {
		r.Outputs[name] = model.Reference{Step: "first", Output: name}
		reader.Inputs = append(reader.Inputs, model.Input{Path: name, Reference: r.Outputs[name]})
	}
	return r.Seal(1)
}

// randomRecipe returns a commit of the universe, or an odd step on top of one, or a commit of the project.
func (w *workload) randomRecipe() *model.Value {
	if w.project != nil {
		return w.project.Commit()
	}
	if w.codebase != nil {
		return w.codebase.Commit()
	}
	commit := w.universe.Commit()
	input := model.Reference{Local: commit, Selections: []string{"^file"}}
	if w.cluster.Chance(2) {
		input = model.Reference{Local: model.File("source")}
	}
	switch roll := w.cluster.Random.IntN(40); {
	case w.stamping != nil && roll < 24:
		return w.around(w.stamping, input)
	case w.tested != nil && roll < 36:
		return w.around(w.tested, input)
	case roll < 12:
		return w.around(w.dice, input)
	case roll < 15:
		return w.around(w.failing, input)
	case roll < 16:
		return w.around(w.poison, input)
	}
	return commit
}
