package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"
)

// project is a CMake or Meson project, as the flags describe it.
type project struct {
	source, edited    string
	settings, targets []string
	ignored           []string
	repeats           int
}

func newProjectCommand(o *options) *cobra.Command {
	var p project
	command := &cobra.Command{
		Use:   "project SOURCE-DIR --edit FILE",
		Short: "Build a CMake or Meson project with ninja and with quarry ninja in turn, and compare every file",
		Example: `  go run ./tools/load project ~/libgit2 --edit src/libgit2/blame.c -D CMAKE_BUILD_TYPE=Release --builders 1
  go run ./tools/load project ~/glib --edit gio/gfile.c -D buildtype=release --builders 1`,
		Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			p.source = args[0]
			if _, err := os.Stat(filepath.Join(p.source, p.edited)); err != nil || p.edited == "" {
				return errors.Join(errors.New("--edit must name a C, C++ or Fortran file, relative to the source directory"), err)
			}
			b := &benchmark{options: *o, out: command.OutOrStdout()}
			return b.run(command.Context(), workload{name: "project " + p.source, run: p.run})
		},
	}
	flags := command.Flags()
	flags.StringVar(&p.edited, "edit", "", "the C, C++ or Fortran file to edit, relative to the source directory")
	flags.StringArrayVarP(&p.settings, "define", "D", nil, "a NAME=VALUE for CMake or Meson")
	flags.StringSliceVar(&p.targets, "target", nil, "the targets to build (default: the manifest's)")
	flags.StringSliceVar(&p.ignored, "ignore", nil, "patterns for names of files that differ between any two builds")
	flags.IntVar(&p.repeats, "repeats", 3, "times to make each kind of change")
	return command
}

// change is something that a developer does between two builds. Its nth use appends a line to a file.
type change struct{ name, file, line string }

func (p *project) changes() []change {
	definition, comment := "__attribute__((used)) static const char load_edit_%[1]d[] = \"%[1]d\";\n", "/* %d */\n"
	if strings.HasPrefix(strings.ToLower(filepath.Ext(p.edited)), ".f") {
		definition, comment = "      SUBROUTINE LOADEDIT%d\n      END\n", "! %d\n"
	}
	return []change{
		{name: "nothing changed"},
		{"one source edited", p.edited, definition},
		{"a comment edited", p.edited, comment},
		{"an unrelated file added", filepath.Join(filepath.Dir(p.edited), "notes-%d.txt"), "%d\n"},
	}
}

func (p *project) run(ctx context.Context, b *benchmark) error {
	first, cold, err := p.buildAnew(ctx, b, "cold")
	if err != nil {
		return err
	}
	second, _, err := p.buildAnew(ctx, b, "a second checkout")
	if err != nil {
		return err
	}
	for _, c := range p.changes() {
		for n := range p.repeats {
			if err := first.apply(c, n); err != nil {
				return err
			}
			if _, err := first.race(ctx, c.name); err != nil {
				return err
			}
		}
		if err := first.compare(); err != nil {
			return err
		}
	}
	if first.differed || second.differed {
		return errors.New("a build directory differed from ninja's")
	}
	b.printf("cold: %.2f times ninja's time\n", cold)
	return nil
}

// buildAnew builds a new checkout with both tools, and returns Quarry's time over ninja's.
func (p *project) buildAnew(ctx context.Context, b *benchmark, label string) (*twins, float64, error) {
	t, err := p.checkOut(ctx, b)
	if err != nil {
		return nil, 0, err
	}
	ratio, err := t.race(ctx, label)
	if err != nil {
		return nil, 0, err
	}
	return t, ratio, t.compare()
}

// race builds with ninja and then with Quarry, prints what each did, and returns Quarry's time over ninja's.
func (t *twins) race(ctx context.Context, label string) (float64, error) {
	edges, ninja, err := t.runNinja(ctx)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", label, err)
	}
	var id string
	var quarry time.Duration
	executions, err := t.farm.countExecutions(ctx, func() (err error) {
		id, quarry, err = t.runQuarry(ctx)
		return err
	})
	if err != nil {
		return 0, fmt.Errorf("%s: %w", label, err)
	}
	steps, err := t.farm.observer.Steps(ctx, id)
	if err != nil {
		return 0, err
	}
	var ran []string
	for _, step := range steps {
		if step.How == "ran" {
			ran = append(ran, filepath.Base(step.Name))
		}
	}
	slices.Sort(ran)
	t.printf("%s: ninja %.3f s, %d edges; quarry %.3f s, %d executions of %d steps %s\n",
		label, ninja.Seconds(), edges, quarry.Seconds(), executions, len(steps), firstFew(ran))
	return quarry.Seconds() / ninja.Seconds(), nil
}

func firstFew(names []string) string {
	const few = 4
	if len(names) > few {
		return fmt.Sprintf("%q and %d more", names[:few], len(names)-few)
	}
	return fmt.Sprintf("%q", names)
}
