package generator

// This file writes the recipe, and what its steps need beside it.

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/quarrylabs/quarry/internal/git/standin"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/step"
)

// partsEnding makes the name of the directory beside a recipe that holds its plan.
const partsEnding = ".parts"

// Write puts the recipe in a file. It first removes the generator's logs, which would not repeat.
func (x *Translation) Write(file string) error {
	working, err := os.Getwd()
	if err != nil {
		return err
	}
	if !filepath.IsAbs(file) {
		file = working + "/" + file
	}
	file = x.locate(file)
	if !step.Within(file, step.DefaultDir) {
		return errors.New("the recipe must lie in " + step.DefaultDir + ", where the generator can hand it on")
	}
	base, err := x.writeParts(file)
	if err != nil {
		return err
	}
	for name, absolute := range base {
		relative, _ := filepath.Rel(filepath.Dir(file), absolute) // both are absolute
		base[name] = "./" + strings.ReplaceAll(relative, "^", "^^")
	}
	build := translate.Build{
		Steps: x.steps, Runs: x.runs, Base: base, Offers: x.offers(),
		Own: x.plan.Own, Parts: file + partsEnding, Env: x.testsEnv(), Test: x.surroundings(), Rehearsal: x.rehearsal,
		Answers: standin.Paths(), HasSpare: x.exists(step.DefaultDir + "/" + offline.SpareInput),
	}
	writeAnswer := x.describeGoal(&build, file+partsEnding)
	recipe, err := x.translator.Standalone(build)
	if err != nil {
		return err
	}
	return errors.Join(writeAnswer(), os.WriteFile(file, append(recipe, '\n'), 0o666))
}

// writeParts returns the absolute path of each input that all steps have.
func (x *Translation) writeParts(file string) (map[string]string, error) {
	parts := file + partsEnding
	x.plan.Own, x.plan.System = []string{file, parts}, offline.DescribeSystem()
	usedLink, err := x.plan.CheckLinks()
	if err != nil {
		return nil, err
	}
	tests := x.describeSuite()
	program, err := os.Executable()
	if err == nil {
		err = offline.Settle(x.callsMeson || tests.CallsMeson())
	}
	if err == nil {
		err = x.plan.NoteGenerator(parts)
	}
	if err == nil {
		x.rehearsal, err = x.plan.PlanRehearsal(usedLink, x.Dir)
	}
	if err == nil {
		err = x.plan.Write(parts)
	}
	if err == nil {
		err = tests.Write(parts)
	}
	if err != nil {
		return nil, err
	}
	if !step.Within(program, step.DefaultDir) { // a recipe can name nothing else
		data, err := os.ReadFile(program)
		if program = filepath.Join(parts, offline.ProgramFile); err == nil {
			err = os.WriteFile(program, data, 0o777)
		}
		if err != nil {
			return nil, err
		}
	}
	base := map[string]string{offline.BuildMount: step.DefaultDir, offline.PartsMount + "/" + offline.ProgramFile: program}
	for _, name := range []string{
		offline.PlanFile, offline.TempDir, offline.DatesDir, offline.SuiteFile, offline.RanksFile, offline.RecordFile,
	} {
		if part := filepath.Join(parts, name); x.exists(part) {
			base[offline.PartsMount+"/"+name] = part
		}
	}
	return base, nil
}

// offers returns the targets' files, and whatever else in the manifest has the name that one of those gets.
func (x *Translation) offers() (offers []translate.Offer) {
	offered := map[*manifest.Node]bool{}
	for _, node := range manifest.Files(x.targets) {
		if node.Producer != nil && !x.Regenerators[node.Producer] && utf8.ValidString(node.Path) {
			_, absent := os.Lstat(x.locate(node.Path))
			offered[node], offers = true, append(offers, translate.Offer{
				Name: node.Path, Path: x.locate(node.Path),
				Maker: x.steps[x.unitOf[node.Producer].index], Exists: absent == nil,
			})
		}
	}
	for _, offer := range slices.Clone(offers) {
		other := x.Graph.Nodes[translate.OutputName(offer.Name)]
		if other == nil || offered[other] {
			continue
		}
		if files := manifest.Files([]*manifest.Node{other}); len(files) != 1 || files[0].Path != offer.Name {
			offers = append(offers, translate.Offer{Name: other.Path})
		}
	}
	return append(offers, x.aliases(offers)...)
}

// aliases offers a file again as each phony target that stands for it alone, as CMake's "app" does for "src/app".
// One that runs commands stands for the build directory. An alias never takes a name that has another meaning.
func (x *Translation) aliases(offers []translate.Offer) (aliases []translate.Offer) {
	taken := map[string]bool{translate.BuildOutput: true, translate.AllTests: true, offline.TestsOutput: true}
	byName := map[string]translate.Offer{}
	for _, offer := range offers {
		taken[translate.OutputName(offer.Name)], byName[offer.Name] = true, offer
	}
	for i, target := range x.targets {
		if taken[translate.OutputName(target.Path)] || slices.Contains(x.targets[:i], target) {
			continue
		}
		files := manifest.Files([]*manifest.Node{target})
		if slices.ContainsFunc(files, isCommandsName) && x.targetFile(target) == nil {
			aliases = append(aliases, translate.Offer{Name: target.Path, Path: x.Dir})
		} else if len(files) == 1 && byName[files[0].Path].Maker != nil {
			alias := byName[files[0].Path]
			alias.Name, alias.Path = target.Path, x.locate(x.versioned(files[0]).Path)
			aliases = append(aliases, alias)
		}
	}
	return aliases
}

// versioned returns the file to which one of CMake's commands links a node, or else the node.
// For a target with a VERSION, that link alone would be of no use.
func (x *Translation) versioned(node *manifest.Node) *manifest.Node {
	if edge := node.Producer; len(edge.Inputs) == 1 && strings.Contains(x.command(edge), " -E cmake_symlink_") {
		return edge.Inputs[0]
	}
	return node
}
