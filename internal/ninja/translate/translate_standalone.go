package translate

import (
	"encoding/json"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/recipe"
)

// BuildOutput names the build directory among the outputs of a standalone recipe.
const BuildOutput = "build-directory"

// An Offer is a file that the build leaves.
type Offer struct {
	Name string // as the manifest spells it
	Path string // absolute; "" if it only stands in the way of another that would get its name
}

// OutputName returns the name under which a path of the manifest is offered.
func OutputName(path string) string { return strings.NewReplacer("/", "-", "^", "-").Replace(path) }

// Standalone returns a recipe for people and generators. It gives each offer by its OutputName, and as BuildOutput
// the build directory, all as they are once every step has run. The workspace must have offline's mounts.
func (t *Translator) Standalone(steps []*Step, runs map[*Step]offline.Run, base map[string]string, offers []Offer) ([]byte, error) {
	r := t.translate(steps, base, func(s *Step) []string { return runs[s].Arguments(t.arguments(s)) })
	tree := &stepJSON{
		Inputs: map[string]string{}, Layers: []string{output(baseStep)}, Run: offline.ResultArguments(),
		Outputs: map[string]string{offline.BuildMount: offline.BuildMount}, Platform: t.platform, Timeout: stepTimeout,
	}
	for _, s := range steps {
		if s.Text != "" {
			tree.Layers, tree.Inputs[offline.LayersDir+"/"+offline.Key(s.Output)] = append(tree.Layers, output(s.Name())), output(s.Name())
		}
	}
	r.Steps[treeStep] = tree
	byName := map[string][]Offer{BuildOutput: {{"the build directory", t.Workspace.Dir}}}
	for _, offer := range offers {
		if name := OutputName(offer.Name); recipe.CheckOutputName(name) == nil {
			byName[name] = append(byName[name], offer)
		}
	}
	for name, rivals := range byName {
		if len(rivals) > 1 && slices.ContainsFunc(rivals, func(offer Offer) bool { return offer.Path != "" }) {
			r.Steps[clashPrefix+name], r.Outputs[name] = t.clash(name, rivals), output(clashPrefix+name)
		} else if inTree, found := t.Workspace.InTree(rivals[0].Path); found {
			r.Outputs[name] = treeStep + "^" + strings.ReplaceAll(inTree, "^", "^^")
		}
	}
	return json.MarshalIndent(r, "", "  ")
}

// Script returns a script for the shell that runs a step's command as ninja would.
func (t *Translator) Script(s *Step) string { return "exec " + command.Join(t.arguments(s)...) + "\n" }

// clash returns a step that fails. So a name that two targets share stops only the builds that ask for it.
func (t *Translator) clash(name string, rivals []Offer) *stepJSON {
	message := fmt.Sprintf("quarry: %s could mean %s or %s; select the file from %s, or rename a target", name, rivals[0].Name, rivals[1].Name, BuildOutput)
	return &stepJSON{Run: []string{shell, "-c", `printf '%s\n' "$0"; exit 1`, message}, Outputs: map[string]string{"out": "out"}, Platform: t.platform}
}
