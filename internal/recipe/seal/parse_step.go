package seal

import (
	"math"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	stepFields = []string{
		"attempts", "cpus", "env", "fetch", "image", "inputs", "layers", "memory", "outputs", "platform", "recipes",
		"reports", "reproducible", "run", "speculate", "timeout", "workspace",
	}
	mergedOutputs = []string{recipe.MergedOutput}
)

// A stepScratch holds the step that is being read. Its memory serves every step in turn.
type stepScratch struct {
	step.Command
	inputs, layers []use
	outputPlaces   []place // beside Outputs, until they are sorted
	outputNames    []string
	encoded        []byte
	hasImage       bool
}

func (s *stepScratch) reset() {
	s.Platform, s.CPUs, s.Timeout = step.DefaultPlatform, step.DefaultCPUs, step.DefaultTimeout
	s.Run, s.Env, s.Outputs = s.Run[:0], s.Env[:0], s.Outputs[:0]
	s.Workspace, s.layers, s.hasImage, s.Handling = nil, s.layers[:0], false, step.Handling{}
	s.Traits = step.Traits{Reports: s.Reports[:0]}
	s.inputs, s.outputPlaces, s.outputNames = s.inputs[:0], s.outputPlaces[:0], s.outputNames[:0]
}

// needsRun reports whether s says something that only a process can obey. A default says nothing.
func (s *stepScratch) needsRun() bool {
	return len(s.Outputs) > 0 || len(s.Env) > 0 || s.Workspace != nil || s.hasImage || s.Handling != (step.Handling{}) ||
		s.Unreproducible || len(s.Reports) > 0 ||
		s.Platform != step.DefaultPlatform || s.CPUs != step.DefaultCPUs || s.Timeout != step.DefaultTimeout
}

func (p *parser) parseStep() draftStep {
	name := p.key()
	p.beginMember()
	p.check("step name", name, recipe.CheckStepName(name.text))
	s := &p.step
	s.reset()
	var needsRun key // the first field that does
	for field := range p.members("a step: an object") {
		if p.parseField(field); needsRun.text == "" && s.needsRun() {
			needsRun = field
		}
	}
	slices.SortFunc(s.inputs, func(a, b use) int { return strings.Compare(a.name, b.name) })
	s.inputs = slices.Insert(s.inputs, 0, s.layers...)
	parsed := draftStep{
		name: p.keep(name.text), hash: hashOf(name.text), offset: name.at - p.origin, startsRun: startsRun(name.text),
		inputs: p.inputs.copy(s.inputs), outputs: mergedOutputs,
	}
	if s.Fetch != nil {
		parsed.command, parsed.outputs = p.fetchCommand(name), fetchOutputs
		return parsed
	} else if len(s.Run) == 0 {
		if needsRun.text != "" {
			p.fail(needsRun.at, `step %q has no "run", so it takes only "inputs" and "layers", and not %q`, name.text, needsRun.text)
		}
		return parsed
	}
	hasRoot := s.Workspace != nil && s.Workspace.Root != ""
	if parsed.takesImage = !s.hasImage && !hasRoot; s.hasImage && hasRoot {
		p.fail(name.at, `step %q has both an "image" and a workspace's "root", and can take only one`, name.text)
	}
	if s.Speculate && !slices.ContainsFunc(s.Outputs, func(o step.Output) bool { return o.Recipe }) {
		p.fail(name.at, `step %q has no "recipes", and only a generator takes "speculate"`, name.text)
	}
	p.settleOutputs()
	s.encoded = s.Append(s.encoded[:0])
	parsed.command = step.EncodedCommand(p.texts.copy(s.encoded))
	if !slices.Equal(s.outputNames, parsed.outputs) {
		for i, name := range s.outputNames {
			s.outputNames[i] = p.keep(name)
		}
		parsed.outputs = p.names.copy(s.outputNames)
	}
	return parsed
}

func (p *parser) parseField(field key) {
	// Many programs write null for a field that they have not set.
	if p.peek() == 'n' && slices.Contains(stepFields, field.text) && p.acceptNull() {
		return
	}
	switch field.text {
	case "run":
		p.parseRun()
	case "fetch":
		p.parseFetch()
	case "inputs":
		p.parseInputs()
	case "image":
		p.step.inputs, p.step.hasImage = append(p.step.inputs, p.parseImage()), true
	case "layers":
		p.parseLayers()
	case "workspace":
		p.parseWorkspace()
	case "outputs", "recipes":
		p.parseStepOutputs(field.text == "recipes")
	case "env":
		p.parseEnv()
	case "platform":
		platform := p.value("the name of a platform")
		p.check("platform", platform, recipe.CheckWord(platform.text))
		p.step.Platform = platform.text
	case "timeout":
		p.parseTimeout()
	case "cpus":
		p.step.CPUs = p.parseCount(field, recipe.MaxCPUs)
	case "attempts":
		p.step.Retries = p.parseCount(field, step.MaxAttempts) - 1
	case "memory":
		p.parseMemory()
	case "reports":
		p.parseReports()
	case "speculate":
		p.step.Speculate = p.boolean()
	case "reproducible":
		p.step.Unreproducible = !p.boolean()
	default:
		p.unknownField(field, stepFields)
	}
}

func (p *parser) parseRun() {
	at := p.here()
	for range p.elements(`a list of arguments, such as ["sh", "-c", "make"]`) {
		word := p.value("an argument: a string")
		p.check("argument", word, recipe.CheckArgument(word.text))
		p.step.Run = append(p.step.Run, word.text)
	}
	if len(p.step.Run) == 0 || p.step.Run[0] == "" {
		p.fail(at, `"run" must begin with a program`)
	}
}

func (p *parser) parseInputs() {
	for name := range p.members("an object of references by path") {
		clean := p.keep(p.cleanPath("input path", name))
		if p.peek() != '[' {
			p.parseInput(clean, "a reference, or a list of references")
			continue
		}
		for range p.elements("a list of references") {
			p.parseInput(clean, "a reference")
		}
	}
}

// wideInputs is where a step gets room for all its inputs at once. One step may
// gather all others, and growing by quarters would touch five times the memory.
const wideInputs = 1024

func (p *parser) parseInput(path, what string) {
	if len(p.step.inputs) == wideInputs {
		rest, _, _ := strings.Cut(p.text[p.at:], "}")
		guess := 1 + min(strings.Count(rest, ","), len(rest)/len(`"a^b",`), recipe.MaxSteps)
		p.step.inputs, p.keys = slices.Grow(p.step.inputs, guess), slices.Grow(p.keys, guess)
		p.references, p.spellings = slices.Grow(p.references, guess), slices.Grow(p.spellings, guess)
	}
	p.step.inputs = append(p.step.inputs, p.parseUse(path, what))
}

func (p *parser) cleanPath(what string, written key) string {
	if recipe.CheckPath(written.text) == nil {
		return written.text
	}
	p.check(what, written, recipe.CheckWord(written.text))
	clean := path.Clean(written.text)
	p.check(what, written, recipe.CheckPath(clean))
	return clean
}

func (p *parser) parseStepOutputs(areRecipes bool) {
	for name := range p.members("an object of paths by name") {
		p.check("output name", name, recipe.CheckOutputName(name.text))
		clean := p.cleanPath("output path", p.value("a path"))
		p.step.Outputs = append(p.step.Outputs, step.Output{Name: name.text, Path: clean, Recipe: areRecipes})
		p.step.outputPlaces = append(p.step.outputPlaces, name.at)
	}
}

// settleOutputs checks a step's outputs and recipes against one another, and sorts them.
func (p *parser) settleOutputs() {
	s := &p.step
	if barred := slices.IndexFunc(s.Outputs, recipe.BarredFromWorkspace); s.Workspace != nil && barred >= 0 {
		p.fail(s.outputPlaces[barred],
			`a step with a "workspace" takes no "outputs", and no recipe named %q: all that it writes is its output %[1]q`,
			step.WorkspaceOutput)
	}
	if inner, outer, found := recipe.FindNested(s.Outputs); found {
		p.fail(s.outputPlaces[inner], "output %q at %q is inside output %q at %q",
			s.Outputs[inner].Name, s.Outputs[inner].Path, s.Outputs[outer].Name, s.Outputs[outer].Path)
	}
	base := len(p.keys)
	for i := range s.Outputs {
		p.keys = append(p.keys, key{s.Outputs[i].Name, s.outputPlaces[i]})
	}
	if repeat, _, found := p.findRepeat(p.keys[base:]); found {
		p.fail(repeat.at, `%q is in both "outputs" and "recipes", which share one namespace`, repeat.text)
	}
	p.keys = p.keys[:base]
	slices.SortFunc(s.Outputs, func(a, b step.Output) int { return strings.Compare(a.Name, b.Name) })
	for i := range s.Outputs {
		s.outputNames = append(s.outputNames, s.Outputs[i].Name)
	}
	if s.Workspace != nil || len(s.Outputs) == 0 { // to a test, the builder gives an empty directory
		s.outputNames = append(s.outputNames, step.WorkspaceOutput)
		slices.Sort(s.outputNames)
	}
}

func (p *parser) parseReports() {
	s := &p.step
	for name := range p.members("an object of paths by name") {
		if p.check("report name", name, recipe.CheckOutputName(name.text)); len(s.Reports) == step.MaxReports {
			p.fail(name.at, "a step may have at most %d reports: name a directory that holds them", step.MaxReports)
		}
		s.Reports = append(s.Reports, step.Report{Name: name.text, Path: p.cleanPath("report path", p.value("a path"))})
	}
	slices.SortFunc(s.Reports, func(a, b step.Report) int { return strings.Compare(a.Name, b.Name) })
}

func (p *parser) parseMemory() {
	written := p.value(`a size, such as "20GiB"`)
	bytes, err := recipe.ParseMemory(written.text)
	p.check("memory", written, err)
	p.step.Memory = bytes
}

func (p *parser) parseEnv() {
	for name := range p.members("an object of strings by name") {
		p.check("variable name", name, recipe.CheckVariableName(name.text))
		value := p.value("a variable's value: a string")
		p.check("value", value, recipe.CheckArgument(value.text))
		if variable := (step.Variable{Name: name.text, Value: value.text}); !slices.Contains(p.omitted, variable) {
			p.step.Env = append(p.step.Env, variable)
		}
	}
	slices.SortFunc(p.step.Env, func(a, b step.Variable) int { return strings.Compare(a.Name, b.Name) })
}

func (p *parser) parseTimeout() {
	const want = `a duration above zero, such as "90s" or "1h30m"`
	written := p.value(want)
	timeout, err := time.ParseDuration(written.text)
	if err != nil || timeout <= 0 {
		p.fail(written.at, "bad timeout %q: want %s", written.text, want)
	}
	p.step.Timeout = timeout
}

func (p *parser) parseCount(field key, most int) int {
	at := p.here()
	count := p.number("a whole number")
	if count < 1 || count > float64(most) || count != math.Trunc(count) {
		p.fail(at, `%q must be a whole number from 1 to %d`, field.text, most)
	}
	return int(count)
}
