package project

// This file starts a program of a Copy.

import (
	"debug/buildinfo"
	"os"
	"strconv"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

var sharedLibrary = lazy.Regexp(`\.so(\.\d+)*$`)

// IsProgram reports whether the target is a file that can be started.
func (c *Copy) IsProgram() bool {
	info, err := os.Stat(c.Locate(c.File))
	return err == nil && info.Mode().IsRegular() && info.Mode()&0o100 != 0 && !sharedLibrary().MatchString(c.File)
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
