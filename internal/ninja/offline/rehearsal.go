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
	"regexp"
	"slices"

	"github.com/quarrylabs/quarry/internal/step"
)

// Among the parts:
const (
	// LinksLayer is what that step adds to the inputs of all edges. As a rule it is empty.
	LinksLayer = "layer"

	linksFile = "links.json" // the strayLinks, if there are any
	walkFile  = "walk.cmake"
)

// The recipe that "quarry init" writes for CMake, with or without the WatchVerb:
var initsCommand = regexp.MustCompile("^sh\x00-ec\x00" + `(?:\./quarry ` + WatchVerb + `; )?` +
	`(cmake -G Ninja -S project -B build(?: .*)?); \./quarry ninja -C build `)

const initsBuildDir = step.DefaultDir + "/build"

// A LinkCheck is what that step is told.
type LinkCheck struct {
	// Configure is the script to rehearse, if any.
	Configure string `json:",omitempty"`
	Run       Run
}

// Arguments returns its command.
func (c LinkCheck) Arguments() []string { return callWith(linksVerb, c) }

// PlanRehearsal follows NoteGenerator, and returns a LinkCheck's Configure. used is what CheckLinks has found.
func (p *Plan) PlanRehearsal(used Path) (string, error) {
	if p.Watched && used == "" {
		return "", nil
	}
	process, _, err := firstProcess()
	if err != nil {
		return "", err
	}
	arguments, err := os.ReadFile("/proc/" + process + "/cmdline")
	if err != nil {
		return "", err
	}
	var script string
	if match := initsCommand.FindSubmatch(arguments); match != nil {
		script = string(match[1])
	}
	// What the first run has left among the sources might lead the second past a link.
	isFaithful := script != "" && !slices.ContainsFunc(p.Generator, func(c Change) bool {
		return !c.Mode.IsDir() && step.Within(string(c.Path), step.DefaultDir) && !step.Within(string(c.Path), initsBuildDir)
	})
	if p.Watched = isFaithful; !isFaithful && used != "" {
		return "", strayError(used)
	}
	return script, nil
}

func (c LinkCheck) do() error {
	var links strayLinks
	var scripts []string
	// The builder sees this walk, so a new link runs it again.
	err := filepath.WalkDir(step.DefaultDir, func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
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
	if len(links) == 0 {
		return nil
	} else if c.Configure != "" {
		err = errors.Join(spareFromWalks(links, scripts), removeOwn(append(plan.Own, initsBuildDir), step.DefaultDir))
		err = cmp.Or(err, links.around(func() error { return c.rehearse(links[0]) }))
	}
	return errors.Join(err, writeJSON(filepath.Join(layer, linksFile), links))
}

func (c LinkCheck) rehearse(link Path) error {
	if err := c.Run.execute([]string{"sh", "-ec", c.Configure}); err != nil {
		return fmt.Errorf("%w. CMake ran again to tell whether it uses that link, and failed (%s)",
			strayError(link), err.Error())
	}
	return nil
}

//go:embed walk.cmake
var walkFunction string

var recursiveGlob = regexp.MustCompile(`(?m)^[ \t]*(?i:file)[ \t]*\(\s*GLOB_RECURSE\b`)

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
		if err == nil && recursiveGlob.Match(text) {
			err = os.WriteFile(script, recursiveGlob.ReplaceAll(text, []byte("include("+function+")\nquarry_walk(")), 0)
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
