package project

// This file starts a program of a Copy.

import (
	"debug/buildinfo"
	"debug/elf"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/step"
)

var sharedLibrary = lazy.Regexp(`\.so(\.\d+)*$`)

// IsProgram reports whether the target is a file that can be started.
func (c *Copy) IsProgram() bool {
	info, err := os.Stat(c.Locate(c.File))
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o100 != 0 && !sharedLibrary().MatchString(c.File)
}

// LibraryPath returns the directories of this machine that stand for those in which the program, and the project's
// libraries that it loads, would look for libraries in a step.
func (c *Copy) LibraryPath() (dirs []string) {
	var searched []string
	for pending, seen := []string{c.File}, map[string]bool{}; len(pending) > 0; pending = pending[1:] {
		file, err := elf.Open(c.Locate(pending[0]))
		if err != nil { // a script, or a library that lies elsewhere
			continue
		}
		runPath, _ := file.DynString(elf.DT_RUNPATH) // the loader will report any damage
		oldPath, _ := file.DynString(elf.DT_RPATH)
		needed, _ := file.ImportedLibraries()
		_ = file.Close()
		origin := strings.NewReplacer("${ORIGIN}", path.Dir(pending[0]), "$ORIGIN", path.Dir(pending[0]))
		for dir := range strings.SplitSeq(origin.Replace(strings.Join(append(runPath, oldPath...), ":")), ":") {
			if dir = path.Clean(dir); step.Within(dir, step.DefaultDir) && !slices.Contains(searched, dir) {
				searched = append(searched, dir)
			}
		}
		for _, dir := range searched {
			for _, library := range needed {
				if name := path.Join(dir, library); !seen[name] {
					seen[name], pending = true, append(pending, name)
				}
			}
		}
	}
	for _, dir := range searched {
		for _, here := range []string{c.inRoot(dir), c.Locate(dir)} {
			if _, err := os.Stat(here); err == nil && !slices.Contains(dirs, here) {
				dirs = append(dirs, here)
			}
		}
	}
	return dirs
}

// DebuggerCommands returns what makes gdb find the sources, also the generated ones.
func (p *Project) DebuggerCommands(c *Copy) (commands []string) {
	if p == nil {
		return nil
	}
	var rules [][2]string
	if !p.IsGo {
		rules = [][2]string{
			{c.BuildDir + "/../" + answers.Project, p.Dir}, {"../" + answers.Project, p.Dir},
			{c.BuildDir, c.inRoot(c.BuildDir)}, {Sources, p.Dir},
		}
	} else if info, err := buildinfo.ReadFile(c.Locate(c.File)); err == nil { // its paths begin with its module's
		rules = [][2]string{{info.Main.Path, p.Dir}}
	}
	for _, rule := range rules {
		commands = append(commands, "set substitute-path "+strconv.Quote(rule[0])+" "+strconv.Quote(rule[1]))
	}
	return commands
}
