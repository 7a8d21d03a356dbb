package seal

import (
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/recipe"
	"github.com/quarrylabs/quarry/internal/step"
)

var (
	workspaceFields = []string{"dir", "directories", "discard", "mounts", "portable", "root", "wrapper"}
	wrapperFields   = []string{"if_present", "if_twins", "run"}
)

func (p *parser) parseLayers() {
	for range p.elements("a list of references") {
		p.step.layers = append(p.step.layers, p.parseUse(content.LayerPath, "a reference"))
	}
}

func (p *parser) parseWorkspace() {
	at, w := p.here(), &step.Workspace{Dir: step.DefaultDir}
	for field := range p.members("a workspace: an object") {
		switch {
		case !slices.Contains(workspaceFields, field.text):
			p.unknownField(field, workspaceFields)
		case p.acceptNull():
		case field.text == "dir":
			w.Dir = p.value("an absolute path").text
		case field.text == "portable":
			w.Portable = p.boolean()
		case field.text == "root":
			w.Root = p.value("the name of a directory").text
		case field.text == "directories":
			w.Directories = p.parseTexts()
		case field.text == "discard":
			w.Discard = p.parseTexts()
		case field.text == "wrapper":
			w.Wrapper = p.parseWrapper()
		default:
			w.Mounts = p.parseMounts()
		}
	}
	if err := recipe.CheckWorkspace(w); err != nil {
		p.fail(at, "%v", err)
	}
	p.step.Workspace = w
}

func (p *parser) parseMounts() (mounts []step.Place) {
	for name := range p.members("an object of absolute paths by name") {
		p.check("mount name", name, recipe.CheckMountName(name.text))
		path := p.value("an absolute path")
		p.check("mount path", path, recipe.CheckMountPath(path.text))
		mounts = append(mounts, step.Place{Name: name.text, Path: path.text})
	}
	slices.SortFunc(mounts, func(a, b step.Place) int { return strings.Compare(a.Name, b.Name) })
	return mounts
}

func (p *parser) parseWrapper() (w step.Wrapper) {
	for field := range p.members("a wrapper: an object") {
		switch {
		case !slices.Contains(wrapperFields, field.text):
			p.unknownField(field, wrapperFields)
		case p.acceptNull():
		case field.text == "run":
			w.Run = p.parseTexts()
		case field.text == "if_present":
			w.IfPresent = p.parseTexts()
		default:
			w.IfTwins = p.boolean()
		}
	}
	return w
}

func (p *parser) parseTexts() (texts []string) {
	for range p.elements("a list of strings") {
		texts = append(texts, p.value("a string").text)
	}
	return texts
}
