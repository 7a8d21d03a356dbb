// Package demo shows Quarry at work: it starts a cluster, builds a fake monorepo four times with the
// real command, and says what ran each time and why. It checks each build against the oracle.
package demo

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"path/filepath"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
	"github.com/quarrylabs/quarry/internal/localcluster"
)

// The size of the demo's build.
const (
	DefaultSteps = 500
	MaxSteps     = 40000
)

const farewell = `
Every build's outputs match digests that were worked out without Quarry.

Next, build something of your own:
  quarry build --local build.json -o out    on this machine; see 'quarry build --help'
  quarry up --dir farm                      on a cluster that stays up
`

type demo struct {
	out      io.Writer
	repo     *fakerepo.Repo
	checkout *fakerepo.Checkout
	oracle   *oracle.Oracle
	client   runner.Client
	previous map[string]runner.Outputs // of the last build, by step
}

// Run runs the demo in a temporary directory, which it removes. program is the quarry executable, which
// serves as the nodes, the client and the fake toolchain.
func Run(ctx context.Context, out io.Writer, program string, steps int) (err error) {
	dir, err := os.MkdirTemp("", "quarry-demo-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()

	d := &demo{out: out, repo: fakerepo.New(fakerepo.Options{
		Settings: plan.Settings{Seed: 1, TimeScale: 0.02, OutputScale: 0.1}, Steps: steps, SourceScale: 0.2})}
	d.printf("Starting a cluster on this machine: 3 schedulers, 3 caches and 2 builders, a process each.\n")
	d.printf("The first start reads the system directories, which can take half a minute.\n")
	farm, err := localcluster.Start(ctx, localcluster.Options{
		Dir: filepath.Join(dir, "farm"), Program: program, Schedulers: 3, Caches: 3, Builders: 2, Slots: 8})
	if err != nil {
		return err
	}
	defer farm.Stop()
	d.client = runner.Client{Program: program, Config: farm.ClientConfig(), Home: dir}
	d.oracle = oracle.New(d.repo, 0)
	if d.checkout, err = d.repo.Checkout(filepath.Join(dir, "monorepo"), program); err != nil {
		return err
	}
	d.printf("Made a fake monorepo of %d files. Its recipe has one step, configure, which generates the others.\n", len(d.repo.Files))
	if err := d.tour(ctx); err != nil {
		return err
	}
	d.printf(farewell)
	return nil
}

func (d *demo) tour(ctx context.Context) error {
	source := d.repo.First(fakerepo.Source)
	path := d.repo.Files[source].Path
	commented := fakerepo.Commit(nil).With(fakerepo.Edit{File: source, Revision: 1, CommentOnly: true})
	for i, stage := range []struct {
		title  string
		commit fakerepo.Commit
		edited string
		lesson string
	}{
		{"Build it cold", nil, "",
			"Nobody had run these steps before. Each ran in a sandbox, and its result is now in the trace."},
		{"Build it again", nil, "",
			"A step is known by its command and the content of its inputs. The trace has them all, for every user."},
		{"Edit a comment in " + path, commented, path,
			"The object file came out the same, so nothing that depends on it had to run."},
		{"Edit the code in " + path, commented.With(fakerepo.Edit{File: source, Revision: 2}), path,
			"Only what depends on the edit ran."},
	} {
		d.printf("\n%d. %s\n", i+1, stage.title)
		if err := d.build(ctx, stage.commit, stage.edited); err != nil {
			return err
		}
		d.printf("   %s\n", stage.lesson)
	}
	return nil
}

func (d *demo) build(ctx context.Context, commit fakerepo.Commit, edited string) error {
	if err := d.checkout.Switch(commit); err != nil {
		return err
	}
	d.printf("   $ quarry build monorepo/build.json\n")
	build, err := d.client.Build(ctx, d.checkout.Recipe())
	if err != nil {
		return err
	}
	steps, err := d.client.Steps(ctx, build.ID)
	if err != nil {
		return err
	}
	outputs := map[string]runner.Outputs{}
	var ran []string
	for _, step := range steps {
		outputs[step.Name] = step.Outputs
		if step.How == "ran" {
			ran = append(ran, step.Name)
		}
	}
	forecast := d.oracle.Build(commit, 0, 0)
	if got := build.Outputs.FileDigests(); !maps.Equal(got, forecast.Outputs) || len(ran) != len(forecast.New) {
		return fmt.Errorf("the build ran %d steps and gave %v, but should have run %d and given %v",
			len(ran), got, len(forecast.New), forecast.Outputs)
	}
	d.printf("   %d ran, %d cached, in %v\n", len(ran), len(steps)-len(ran), build.End.Sub(build.Start).Round(time.Millisecond))
	if d.previous == nil {
		d.countKinds(ran)
	} else {
		d.explain(ran, outputs, edited)
	}
	d.previous = outputs
	return nil
}

func (d *demo) printf(format string, args ...any) { _, _ = fmt.Fprintf(d.out, format, args...) }
