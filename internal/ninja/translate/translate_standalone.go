package translate

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

// BuildOutput names the build directory among the outputs of a standalone recipe.
const BuildOutput = goal.BuildOutput

// AllTests names the output that runs the project's tests. So does offline.TestsOutput, unless a target has that name.
const AllTests = goal.AllTests

// A Build is what a standalone recipe is made of.
type Build struct {
	Steps  []*Step // each after those that it needs
	Runs   map[*Step]offline.Run
	Base   map[string]string // the local path of each part
	Offers []Offer
	Own    []string // see offline.Plan
	Parts  string   // the one of those that is a directory
	// Answers are the paths of git's answers in the generator's working directory.
	Answers  []string
	HasSpare bool // the generator has offline.SpareInput

	Goal *Goal // nil without one

	Rehearsal offline.Rehearsal
	// What that and each test get:
	Env  map[string]string
	Test offline.Run
}

// An Offer is a file that the build leaves.
type Offer struct {
	Name   string // as the manifest spells it
	Path   string // absolute; "" if it only stands in the way of another that would get its name
	Maker  *Step
	Exists bool // before any edge has run
}

// OutputName returns the name under which a path of the manifest is offered.
func OutputName(path string) string { return strings.NewReplacer("/", "-", "^", "-").Replace(path) }

// Standalone returns a recipe for people and generators. It gives each offer by its OutputName, and as BuildOutput
// the build directory, all as they are once every step has run. The workspace must have offline's mounts.
func (t *Translator) Standalone(b Build) ([]byte, error) {
	r := t.translate(b.Steps, b.Base, func(s *Step) []string { return b.Runs[s].Arguments(t.arguments(s)) })
	t.addLinkCheck(r, b)
	t.coverOrders(r, b)
	tree := &stepJSON{
		Inputs: map[string]string{}, Run: offline.ResultArguments(),
		Outputs: map[string]string{offline.BuildMount: offline.BuildMount}, Platform: t.platform, Timeout: stepTimeout,
	}
	for _, s := range b.Steps {
		if s.Text != "" {
			w := r.Steps[s.Name()].Workspace
			w.Directories, w.Wrapper = s.NewDirectories, wrapperJSON(b.Runs[s].Wrapper())
			w.Discard = append(slices.Clip(s.Discard), step.DefaultDir+"/"+step.LapseMark) // ninja lets any edge vary
			if b.Runs[s].Varies {
				r.Steps[s.Name()].Reproducible = new(false)
			}
			tree.Layers, tree.Inputs[layerPath(s)] = append(tree.Layers, output(s.Name())), output(s.Name())
		}
	}
	tree.Layers = append([]string{output(baseStep)}, r.layering.stack(tree.Layers)...)
	r.Steps[treeStep] = tree
	addOriginals(r, b)
	companions := t.addCompanions(r, b)
	offers := t.newOffering(b, r.layering)
	t.addTests(r, b, slices.Concat(tree.Layers, companions, []string{output(checkStep)})) // the last is empty
	hideAnswers(r, b, tree)
	byName := map[string][]Offer{BuildOutput: {{Name: "the build directory", Path: t.Workspace.Dir}}}
	for _, offer := range b.Offers {
		if name := OutputName(offer.Name); recipe.CheckOutputName(name) == nil {
			byName[name] = append(byName[name], offer)
		}
	}
	for name, rivals := range byName {
		if len(rivals) > 1 && slices.ContainsFunc(rivals, func(offer Offer) bool { return offer.Path != "" }) {
			r.Steps[clashPrefix+name], r.Outputs[name] = t.clash(name, rivals), output(clashPrefix+name)
		} else if inTree, found := t.Workspace.InTree(rivals[0].Path); found && rivals[0].Maker != nil {
			r.Outputs[name] = offers.offer(name, rivals[0], inTree)
		} else if found {
			r.Outputs[name] = treeStep + "^" + strings.ReplaceAll(inTree, "^", "^^")
		}
	}
	if b.Goal != nil {
		t.addGoal(r, b)
	}
	return json.Marshal(r)
}

// addOriginals gives each edge that may have to run again its tree a second time.
func addOriginals(r recipeJSON, b Build) {
	for _, s := range b.Steps {
		if run := b.Runs[s]; s.Text != "" && !run.Plain && !run.Understood {
			edge := r.Steps[s.Name()]
			name := layersPrefix + offline.Key(strings.Join(edge.Layers, "\x00"))
			r.Steps[name] = &stepJSON{Layers: edge.Layers}
			edge.Inputs = map[string]string{
				offline.PartsMount + "/" + offline.OriginalsDir: output(name) + "/" + offline.BuildMount,
			}
		}
	}
}

// addCompanions gives edges their second steps, and lays what those hand on under the edges that wait for it.
// It returns the layers of all, for the tests.
func (t *Translator) addCompanions(r recipeJSON, b Build) (all []string) {
	if !slices.ContainsFunc(b.Steps, func(s *Step) bool { return b.Runs[s].HasCompanion }) {
		return nil
	}
	const parts = "/" + offline.PartsMount + "/"
	companions := newLayering(b.Steps, r.Steps, func(s *Step) string {
		if !b.Runs[s].HasCompanion {
			return ""
		}
		return companionLayer(s)
	})
	for i, s := range b.Steps {
		before, run, first := companions.before(i), b.Runs[s], r.Steps[s.Name()]
		if run.AwaitsCompanions {
			first.Layers = slices.Concat(first.Layers, before)
		}
		if run.HasCompanion {
			run.Lends, run.Companion = true, true
			second := *first
			second.Run, second.Reproducible = run.Arguments(t.arguments(s)), new(false)
			second.Inputs = map[string]string{
				offline.PartsMount + "/" + offline.FirstNotesFile: s.layer() + parts + offline.NotesFile(run.Name),
			}
			maps.Copy(second.Inputs, first.Inputs)
			r.Steps[companionPrefix+s.Name()], all = &second, append(all, companions.layer(s))
		}
	}
	return companions.stack(all)
}

func companionLayer(s *Step) string {
	return output(companionPrefix+s.Name()) + "/" + offline.PartsMount + "/" + offline.CompanionLayer
}

// addLinkCheck puts the list of links out of the project into the base.
func (t *Translator) addLinkCheck(r recipeJSON, b Build) {
	r.Steps[linksStep] = &stepJSON{
		Inputs: b.Base, Run: offline.LinkCheck{Rehearsal: b.Rehearsal, Run: b.Test}.Arguments(),
		Env: b.Env, Platform: t.platform, Timeout: stepTimeout, Reproducible: new(b.Rehearsal.Script == ""),
		Workspace: &workspaceJSON{Mounts: t.mounts, Dir: step.DefaultDir},
	}
	r.Steps[baseStep].Layers = []string{output(linksStep) + "/" + offline.PartsMount + "/" + offline.LinksLayer}
}

// coverOrders lays the plan over the orders of files where the generator wrote those. Each edge removes them, and would
// otherwise depend on their bytes. It covers the spare project too, of which no edge has any use.
func (t *Translator) coverOrders(r recipeJSON, b Build) {
	const parts = offline.PartsMount + "/"
	covers := map[string]string{}
	for _, name := range []string{offline.RanksFile, offline.RecordFile} {
		if inTree, _ := t.Workspace.InTree(b.Parts + "/" + name); b.Base[parts+name] != "" {
			covers[inTree] = b.Base[parts+offline.PlanFile]
		}
	}
	if b.HasSpare {
		covers[offline.BuildMount+"/"+offline.SpareInput] = b.Base[parts+offline.PlanFile]
	}
	if len(covers) > 0 {
		r.Steps[givenStep], r.Steps[coverStep] = r.Steps[baseStep], &stepJSON{Inputs: covers}
		r.Steps[baseStep] = &stepJSON{Layers: []string{output(givenStep), output(coverStep)}}
	}
}

// addTests adds the generator that lists the tests of the tree that some layers make.
func (t *Translator) addTests(r recipeJSON, b Build, layers []string) {
	lister := &stepJSON{
		Layers: layers, Env: b.Env, Platform: t.platform, Timeout: stepTimeout,
		Reproducible: new(false), // it runs the project's hooks and programs
		Workspace:    &workspaceJSON{Mounts: t.mounts, Dir: t.Workspace.Dir},
		Recipes:      map[string]string{"recipe": offline.PartsMount + "/" + offline.TestsRecipeFile},
	}
	lister.Run = t.listing(b).Arguments()
	r.Steps[testsStep], r.Outputs[AllTests] = lister, testsStep+"^recipe^"+offline.TestsOutput
	r.Outputs[offline.TestsOutput] = r.Outputs[AllTests]
}

func (t *Translator) listing(b Build) offline.Listing {
	return offline.Listing{Run: b.Test, Step: map[string]any{
		"env": b.Env, "platform": cmp.Or(t.platform, step.DefaultPlatform), "timeout": stepTimeout,
		"workspace": workspaceJSON{Mounts: t.mounts, Dir: t.Workspace.Dir},
	}}
}

// Script returns a script for the shell that runs a step's command as ninja would.
func (t *Translator) Script(s *Step) string { return "exec " + command.Join(t.arguments(s)...) + "\n" }

// clash returns a step that fails. So a name that two targets share stops only the builds that ask for it.
func (t *Translator) clash(name string, rivals []Offer) *stepJSON {
	message := fmt.Sprintf("quarry: %s could mean %s or %s; select the file from %s, or rename a target", name, rivals[0].Name, rivals[1].Name, BuildOutput)
	return &stepJSON{Run: []string{shell, "-c", `printf '%s\n' "$0"; exit 1`, message}, Outputs: map[string]string{"out": "out"}, Platform: t.platform}
}
