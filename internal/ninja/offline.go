package ninja

import (
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
)

// compiledEndings are those of files that are compiled or linked on their own, and so never included.
var compiledEndings = []string{".c", ".cc", ".cpp", ".cxx", ".o", ".a", ".so"}

// DryRun reports the edges that are out of date by the times of their files, and returns how many. It changes nothing.
func (p *Project) DryRun() (int, error) {
	edges, err := p.manifestEdges()
	if err != nil {
		return 0, err
	}
	due := slices.DeleteFunc(edges, func(edge *manifest.Edge) bool {
		return !p.generators[edge] || !p.runner.Outdated(edge, p.logs) || edge.Restat() && !edge.Console()
	})
	if len(due) == 0 {
		b, err := newBuild(p, nil)
		if err != nil {
			return 0, err
		}
		outdated := map[*manifest.Edge]bool{}
		for _, t := range b.tasks {
			outdated[t.Edge] = !b.runsNothing(t) && p.runner.Outdated(t.Edge, p.logs) ||
				slices.ContainsFunc(slices.Concat(t.Inputs, t.Implicit), func(input *manifest.Node) bool { return outdated[input.Producer] })
			if outdated[t.Edge] && !b.runsNothing(t) {
				due = append(due, t.Edge)
			}
		}
	}
	for i, edge := range due {
		p.report.Edge(Event{Edge: edge, Done: i + 1, Total: len(due), Ran: true})
	}
	return len(due), nil
}

// WriteRecipe writes the translation of a freshly configured build directory, for a generator step to leave behind.
// That step's machine is the builders', so every edge is a step, and gets the whole project and the builders' system.
func (p *Project) WriteRecipe(file string) error {
	b, err := newBuild(p, nil)
	if err != nil {
		return err
	}
	b.orderCompiles()
	var steps []*translate.Step
	byTask := map[*task]*translate.Step{}
	var visit func(*task) error
	visit = func(t *task) error {
		if byTask[t] != nil {
			return nil
		}
		s, err := b.standaloneStep(t)
		if byTask[t] = s; err != nil {
			return &InputError{fmt.Errorf("%s: %s cannot be a step of a recipe, since %w", t.Position, t.name, err)}
		}
		for _, need := range t.allNeeds() {
			if err := visit(need); err != nil {
				return err
			}
			s.Needs = append(s.Needs, byTask[need])
		}
		steps = append(steps, s)
		return nil
	}
	for _, t := range b.tasks {
		if err := visit(t); err != nil {
			return err
		}
	}
	var offers []translate.Offer
	for _, node := range targetFiles(b.targets) {
		if node.Producer != nil && !b.byEdge[node.Producer.ID].always && !b.generators[node.Producer] {
			offers = append(offers, translate.Offer{Name: node.Path, Path: b.files.Path(b.locate(node.Path)), Step: byTask[b.byEdge[node.Producer.ID]]})
		}
	}
	dir, err := realDir(filepath.Dir(file))
	if err != nil {
		return &InputError{err}
	}
	workspace, base := p.layout.Workspace(), map[string]string{}
	for _, mount := range workspace.Mounts {
		relative, _ := filepath.Rel(dir, mount.Path) // both are absolute
		base[mount.Name] = "./" + strings.ReplaceAll(relative, "^", "^^")
	}
	recipe, err := translate.New(workspace, p.options.Platform).Standalone(steps, base, offers)
	if err != nil {
		return err
	}
	return os.WriteFile(file, append(recipe, '\n'), 0o666)
}

// orderCompiles has compiles wait for every generated file that they could include, since nobody will verify their steps.
func (b *build) orderCompiles() {
	for _, maker := range b.tasks {
		includable := func(name string) bool { return !slices.Contains(compiledEndings, path.Ext(name)) }
		if b.runsNothing(maker) || b.jobOf(maker) != nil && !maker.job.Copies || !slices.ContainsFunc(maker.outputNames(), includable) {
			continue
		}
		for _, t := range slices.DeleteFunc(slices.Clone(b.tasks), func(t *task) bool {
			return t == maker || b.jobOf(t) == nil || !t.job.Compiles() || b.dependsOn(maker, t)
		}) {
			b.follow(t, maker)
		}
	}
}

func (b *build) standaloneStep(t *task) (*translate.Step, error) {
	s := &translate.Step{Output: t.name}
	switch {
	case b.runsNothing(t):
		return s, nil
	case t.Dyndep != nil:
		return nil, errors.New("it has a dyndep file")
	case t.Console():
		return nil, errors.New("it is in the console pool")
	}
	s.Text, s.Rspfile, s.RspfileContent = t.command(), t.Rspfile(), t.RspfileContent()
	s.Env = map[string]string{"PYTHONDONTWRITEBYTECODE": "1"} // Python would check its cached modules against times that steps do not keep
	for _, id := range t.outputs {
		switch stat, dir := b.files.Stat(id), b.files.Parent(id); {
		case !b.inProject(id):
			return nil, fmt.Errorf("it writes %s, outside the project", b.files.Path(id))
		case b.made(t, id) && !stat.IsDir():
			return nil, fmt.Errorf("%s is left from a build, and steps would take it for a source; configure a fresh directory", b.files.Path(id))
		case !b.files.Stat(dir).IsDir():
			s.Directories = append(s.Directories, b.files.Path(dir))
		}
	}
	return s, nil
}
