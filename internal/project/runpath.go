package project

// This file makes the programs of a Copy load the libraries that they would in a step. Their run paths begin with
// /build, so each gets its own anew. A variable would also reach every program that they start.

import (
	"debug/elf"
	"errors"
	"fmt"
	"os"
	"path"
	"path/filepath"
	"strings"

	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/step"
)

// relocate takes a regular file that has just been written. It changes only one whose run path would miss here.
func (c *Copy) relocate(name string) error {
	file, err := elf.Open(c.inRoot(name))
	if err != nil {
		return nil //nolint:nilerr // It is no binary.
	}
	defer file.Close()
	moved := map[elf.DynTag]move{}
	for _, tag := range []elf.DynTag{elf.DT_RUNPATH, elf.DT_RPATH} {
		lists, _ := file.DynString(tag) // the loader will report any damage
		for _, list := range lists {
			if m, err := c.runPath(name, list); err != nil {
				return err
			} else if m.full != list {
				moved[tag] = m
			}
		}
	}
	if len(moved) == 0 {
		return nil
	}
	out, err := os.OpenFile(c.inRoot(name), os.O_RDWR, 0)
	if err == nil {
		err = errors.Join(setRunPaths(file, out, moved), out.Close())
	}
	if err != nil {
		return fmt.Errorf("set the run path of %s: %w", name, err)
	}
	return nil
}

// A move has what stands on this machine for a binary's list of directories.
type move struct {
	old, full string
	short     string // serves only while the file stays in the copy
}

func (c *Copy) runPath(name, list string) (move, error) {
	var full, short []string
	add := func(entry string) { full, short = append(full, entry), append(short, entry) }
	for entry := range strings.SplitSeq(list, ":") {
		dir := path.Clean(strings.NewReplacer("${ORIGIN}", path.Dir(name), "$ORIGIN", path.Dir(name)).Replace(entry))
		if c.isGo && step.Within(dir, gobuild.Modules) { // the loader would take the system's in their place
			return move{}, fmt.Errorf("%s loads libraries from the module's directory %s, which only the cluster has; "+
				"copy that module into the project, and name it in a replace line", path.Base(name), dir)
		} else if step.Within(entry, step.DefaultDir) {
			relative, _ := filepath.Rel(path.Dir(name), dir) // both are absolute
			add(strings.TrimSuffix("$ORIGIN/"+relative, "/."))
			if !strings.ContainsAny(c.inRoot(dir), ":$") {
				full = append(full, c.inRoot(dir)) // for a program that copies itself elsewhere
			}
		} else {
			add(entry)
		}
		if own := c.Locate(dir); step.Within(dir, Sources) && own != c.inRoot(dir) { // it may hold the user's libraries
			if !strings.ContainsAny(own, ":$") { // the loader's list has no escapes
				add(own)
			} else if _, err := os.Stat(own); err == nil {
				return move{}, fmt.Errorf("libraries cannot be loaded from %s, whose path has a : or a $", own)
			}
		}
	}
	return move{list, strings.Join(full, ":"), strings.Join(short, ":")}, nil
}
