package toolchain

import (
	"fmt"
	"os"
	"path"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// configure reads the workspace file (the settings, then one module a line) and each module's build
// file, and lists each module's sources. Like GN or CMake, it does not open the sources.
func configure(dir string) error {
	start := time.Now()
	workspace, err := os.ReadFile(path.Join(dir, plan.WorkspacePath))
	if err != nil {
		return err
	}
	words := strings.Fields(string(workspace))
	if len(words) < 2 {
		return fmt.Errorf("%s names no modules", plan.WorkspacePath)
	}
	settings, err := plan.ParseSettings(words[0])
	if err != nil {
		return err
	}
	modules := make([]plan.Module, len(words)-1)
	for i, name := range words[1:] {
		if modules[i], err = readModule(dir, name); err != nil {
			return err
		}
	}
	revision, err := os.ReadFile(path.Join(dir, plan.RevisionPath))
	if err != nil {
		return err
	}
	if err := writeRecipe(dir, settings, settings.Root(modules)); err != nil {
		return err
	}
	sleepOut(start, settings.ConfigureTime(SourceMeaning(revision)))
	return nil
}

func readModule(root, dir string) (plan.Module, error) {
	module := plan.Module{Dir: dir}
	rules, err := os.ReadFile(path.Join(root, dir, plan.ModuleFile))
	if err != nil {
		return module, err
	}
	for line := range strings.Lines(string(rules)) {
		switch rule, rest, _ := strings.Cut(line, ":"); rule {
		case "uses":
			module.Uses = strings.Fields(rest)
		case "program":
			module.Program = strings.Fields(rest)
		default:
			return module, fmt.Errorf("%s/%s: unknown rule %q", dir, plan.ModuleFile, rule)
		}
	}
	entries, err := os.ReadDir(path.Join(root, dir))
	for _, entry := range entries {
		if path.Ext(entry.Name()) == ".c" {
			module.Sources = append(module.Sources, entry.Name())
		}
	}
	return module, err
}
