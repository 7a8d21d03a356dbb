package offline

// This file is the step that comes before all edges. It lists the links out of the project, for the compiles to watch.
// A generator that did so would run again after each new file.
//
// Where the generator could not tell whether CMake has used such a link, this step configures once more. Nothing that
// it writes is kept but the list, so it is free to edit the project's scripts.

import (
	"cmp"
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

// Among the parts:
const (
	// LinksLayer is what that step adds to the inputs of all edges. As a rule it is empty.
	LinksLayer = "layer"

	linksFile = "links.json" // the strayLinks, if there are any
	walkFile  = "walk.cmake"
)

// callsCMake matches the command of a generator that calls CMake, as those of "quarry init" do. It captures what comes
// before that call, and then the rest.
var callsCMake = lazy.Regexp("^(?:\\./quarry\x00" + answers.WrapVerb + "\x00)?sh\x00-e?c\x00" +
	`(?:\./quarry ` + WatchVerb + `; )?` +
	`((?s:.*?)(?:; | && |\n))??((?:\(cd project && )?cmake .*?)(?:; | && |\n)\./quarry ninja `)

// A LinkCheck is what that step is told.
type LinkCheck struct {
	Rehearsal
	Run Run
}

// A Rehearsal says how to configure once more. It is zero if there is no need, or no way.
type Rehearsal struct {
	Script   string `json:",omitempty"`
	BuildDir string `json:",omitempty"`
	// Prepares says that other commands come before CMake. It must then find their files as it did at first.
	Prepares bool `json:",omitempty"`
}

// Arguments returns its command.
func (c LinkCheck) Arguments() []string { return callWith(linksVerb, c) }

// PlanRehearsal takes the link that CheckLinks has returned.
func (p *Plan) PlanRehearsal(used Path, buildDir string) (Rehearsal, error) {
	if p.Watched && used == "" {
		return Rehearsal{}, nil
	}
	arguments, err := firstArguments()
	if err != nil {
		return Rehearsal{}, err
	}
	if match := callsCMake().FindSubmatch(arguments); match != nil && (p.Watched || len(match[1]) == 0) &&
		lookAt(buildDir+"/CMakeLists.txt") == nil {
		return Rehearsal{string(match[1]) + string(match[2]), buildDir, len(match[1]) > 0}, nil
	} else if used != "" {
		return Rehearsal{}, strayError(used)
	}
	return Rehearsal{}, nil
}

func (c LinkCheck) do() error {
	var links strayLinks
	var scripts []string
	// The builder sees this walk, so a new link runs it again.
	err := filepath.WalkDir(step.DefaultDir, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
		case entry.IsDir() && (entry.Name() == ".git" || name == spareDir): // or a new branch would run it again too
			return fs.SkipDir
		case entry.Type() == fs.ModeSymlink && isStray(Path(name)):
			links = append(links, Path(name))
		case entry.Type().IsRegular() && (entry.Name() == "CMakeLists.txt" || filepath.Ext(name) == ".cmake"):
			scripts = append(scripts, name)
		}
		return err
	})
	layer := filepath.Join(PartsDir, LinksLayer, PartsMount)
	if err = errors.Join(err, os.MkdirAll(layer, 0o755)); err != nil || len(links) == 0 {
		return err
	}
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return err
	}
	links = slices.DeleteFunc(links, func(link Path) bool {
		return slices.ContainsFunc(plan.Generator, func(c Change) bool { return c.Path == link })
	})
	switch {
	case len(links) == 0:
		return nil
	case c.Script != "":
		if err = spareFromWalks(links, scripts); err == nil {
			err = links.around(func() error { return c.rehearse(&plan, links[0]) })
		}
	case !plan.Watched:
		err = fmt.Errorf(`%w. If the generator does not use it, begin that one's command with "./quarry %s;", `+
			"which checks that", strayError(links[0]), WatchVerb)
	}
	return errors.Join(err, writeJSON(filepath.Join(layer, linksFile), links))
}

// rehearse first removes what the generator has written, which might lead a second run past a link.
func (c LinkCheck) rehearse(plan *Plan, link Path) error {
	var amongSources []string
	contents := map[string]string{}
	for _, change := range plan.Generator {
		if name := string(change.Path); !change.Mode.IsDir() && step.Within(name, step.DefaultDir) &&
			!step.Within(name, c.BuildDir) {
			amongSources, contents[name] = append(amongSources, name), contentOf(change.Path)
		}
	}
	if err := removeOwn(slices.Concat(plan.Own, amongSources, []string{c.BuildDir}), step.DefaultDir); err != nil {
		return err
	}
	err := os.WriteFile(watchedFile, nil, 0o644) // so that a call of Watch in the script does nothing
	err = cmp.Or(err, c.Run.execute([]string{"sh", "-ec", c.Script}))
	for _, name := range amongSources {
		// It was an input, or came from one that is gone.
		if lookAt(name) == nil || c.Prepares && contentOf(Path(name)) != contents[name] {
			err = cmp.Or(err, fmt.Errorf("it did not write %s again", name))
		}
	}
	if err != nil {
		return fmt.Errorf("%w. A second run of CMake could not tell whether it uses that link (%s)",
			strayError(link), err.Error())
	}
	return nil
}

//go:embed walk.cmake
var walkFunction string

var recursiveGlob = lazy.Regexp(`(?m)^[ \t]*(?i:file)[ \t]*\(\s*GLOB_RECURSE\b`)

// spareFromWalks edits scripts so that a recursive glob leaves the links untouched that it would only pass.
// CMake asks what each leads to, and has no use for the answer.
func spareFromWalks(links strayLinks, scripts []string) error {
	var list string
	for _, link := range links {
		list += " [====[" + string(link) + "]====]"
	}
	function := filepath.Join(PartsDir, walkFile)
	if err := os.WriteFile(function, []byte("set(quarry_links"+list+")\n"+walkFunction), 0o644); err != nil {
		return err
	}
	for _, script := range scripts {
		text, err := os.ReadFile(script)
		if err == nil && recursiveGlob().Match(text) {
			err = os.WriteFile(script, recursiveGlob().ReplaceAll(text, []byte("include("+function+")\nquarry_walk(")), 0)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// listedLinks returns those of that step's that no edge has removed or mended since.
func listedLinks() (links strayLinks, _ error) {
	if err := readJSON(filepath.Join(PartsDir, linksFile), &links); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	return slices.DeleteFunc(links, func(link Path) bool { return lookAt(string(link)) == nil || !isStray(link) }), nil
}
