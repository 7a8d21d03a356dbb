//go:build linux && !portable

package cli

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"os"
	"path/filepath"
	"regexp"

	"github.com/spf13/cobra"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/goal"
	"github.com/quarrylabs/quarry/internal/gobuild"
	"github.com/quarrylabs/quarry/internal/ninja/offline"
	"github.com/quarrylabs/quarry/internal/ninja/translate"
	"github.com/quarrylabs/quarry/internal/project/junit"
	"github.com/quarrylabs/quarry/internal/project/testplan"
	"github.com/quarrylabs/quarry/internal/step"
)

// The limits of the flags. That of --attempts is a step's.
const (
	mostAttempts = 10
	mostRuns     = 10000
	mostShards   = 1000
)

type testCommand struct {
	buildCommand
	choice    testplan.Choice
	pattern   string
	junitFile string
	inOrder   bool

	builds []testBuild // so far
}

// A testBuild is one of the command's builds.
type testBuild struct {
	id       string
	result   *client.Result
	failures []*step.Failure // those that stand
}

func newTestCommand() *cobra.Command {
	var t testCommand
	command := &cobra.Command{
		Use:   "test [FILE[^PROGRAM]]",
		Short: "Run the tests of a CMake, Meson or Go project",
		Long: `Run the tests of a recipe of 'quarry init', by default build.json.

Each test runs alone, but for its declared fixtures and order, once what it needs is
built. One that has passed runs again only if a file that it looked at has changed.
With PROGRAM, only that program's tests run. The exit code is 1 if a test has failed,
could not be built, or none matched.`,
		Example: `  quarry test --junit ../junit.xml
  quarry test -R '^Parser\.' --runs 100
  quarry test build.json^db_test --shards 8`,
		Args: cobra.MaximumNArgs(1),
		RunE: t.console.run(t.run),
	}
	t.addBuildFlags(command)
	flags := command.Flags()
	flags.StringVarP(&t.pattern, "tests-regex", "R", "", "run only the tests in whose names `REGEX` matches")
	flags.IntVar(&t.choice.Attempts, "attempts", 0, "let each test run up to `N` times before it counts as failed")
	flags.IntVar(&t.choice.Runs, "runs", 0, "run each test `N` times, even if it has passed before")
	flags.IntVar(&t.choice.Shards, "shards", 0, "split each test that is a whole GoogleTest program into `N` steps")
	flags.StringVar(&t.junitFile, "junit", "", "write all results to `FILE`, also after a failure")
	// Finds tests that pass only apart. Off, since that run is serial: 95 s beside 15 for RocksDB. Turn it on in a
	// nightly job. See journal/daily-tests.md.
	flags.BoolVar(&t.inOrder, "in-order", false, "if tests share files, also run the whole suite one test at a time")
	for _, other := range []string{"tests-regex", "attempts", "runs", "shards"} {
		command.MarkFlagsMutuallyExclusive("in-order", other)
	}
	return command
}

func (t *testCommand) readFlags(command *cobra.Command) (err error) {
	for name, most := range map[string]int{"attempts": mostAttempts, "runs": mostRuns, "shards": mostShards} {
		if n, _ := command.Flags().GetInt(name); command.Flags().Changed(name) && (n < 1 || n > most) {
			return usageErrorf("--%s must be from 1 to %d", name, most)
		}
	}
	if t.pattern != "" {
		if t.choice.Pattern, err = regexp.Compile(t.pattern); err != nil {
			return usageErrorf("-R: %w", err)
		}
	}
	if t.target != offline.TestsOutput && t.target != translate.AllTests {
		t.choice.Target = t.target
	}
	switch {
	case t.detach && t.junitFile != "":
		return usageErrorf("--detach cannot go with --junit; get the reports with 'quarry wait ID --reports DIR'")
	case t.project.IsGo && (t.inOrder || t.choice.Shards > 0 || t.choice.Target != ""):
		return usageErrorf("--in-order, --shards and ^PROGRAM are for CMake and Meson; choose Go's tests with -R")
	case t.inOrder && t.choice.Target != "":
		return usageErrorf("--in-order runs the whole suite, so it cannot go with ^PROGRAM")
	case t.choice.Runs > 0: // a repeated key must give the same recipe
		t.choice.Nonce = content.Sum([]byte(t.options.User + " " + cmp.Or(t.options.Key, rand.Text()))).Hex()[:32]
	}
	t.options.KeepGoing, t.choice.OneRound = true, t.detach
	return t.beginJUnit(command.Context())
}

// beginJUnit keeps a command that is ended early from leaving the results of an earlier one.
func (t *testCommand) beginJUnit(ctx context.Context) error {
	if info, err := os.Lstat(t.junitFile); t.junitFile == "" || err == nil && !info.Mode().IsRegular() {
		return nil // it may be a stream, which takes one text
	}
	unfinished := junit.Run{Name: "quarry test", Verdict: junit.NotBuilt, Why: "the command has not finished"}
	err := os.MkdirAll(filepath.Dir(t.junitFile), 0o777)
	if err == nil {
		err = t.writeJUnit(ctx, new(client.Disk), junit.Join([]junit.Run{unfinished}, nil))
	}
	if err != nil {
		return usageErrorf("%w", err)
	}
	return nil
}

func (t *testCommand) run(command *cobra.Command, args []string) error {
	ctx := command.Context()
	source, err := t.openProject(args)
	if err == nil {
		err = t.readFlags(command)
	}
	if source.Output = nil; err != nil {
		return err
	} else if !t.project.IsGo && !t.inOrder {
		return t.runPlan(ctx, source)
	}
	if t.inOrder {
		source.Text = t.project.Derive(goal.Goal{}, nil,
			map[string]string{offline.TestsOutput: t.project.Offer(translate.AllTests)})
	} else if source.Text, err = gobuild.ForTests(t.project.Text, gobuild.Choice{
		Pattern: t.pattern, Attempts: t.choice.Attempts, Runs: t.choice.Runs, Nonce: t.choice.Nonce,
	}); err != nil {
		return usageErrorf("%w", err)
	}
	return t.connect(ctx, source, func(farm *client.Client, sealed *client.Sealed) error {
		outcome, err := t.buildRound(ctx, farm, sealed, true)
		if outcome == nil {
			return err
		}
		results, names := resultsOf(outcome)
		return t.report(ctx, farm, results, names, true)
	})
}

func (t *testCommand) runPlan(ctx context.Context, source client.Source) error {
	plan := testplan.New(t.project, t.choice)
	round, _ := plan.Next() // the first has no error
	source.Text = round.Recipe
	return t.connect(ctx, source, func(farm *client.Client, sealed *client.Sealed) error {
		asked, detach, hasTested := t.options, t.detach, false
		for {
			t.options, t.detach = asked, detach && round.RunsTests
			t.options.Check = asked.Check && round.RunsTests
			// Every round has a key, so that a repeated command finds its builds, and supersedes none of them.
			if asked.Key != "" && (hasTested || !round.RunsTests) {
				t.options.Key += "/" + content.Sum(round.Recipe).Hex()[:12]
			}
			hasTested = hasTested || round.RunsTests
			outcome, err := t.buildRound(ctx, farm, sealed, round.RunsTests)
			if outcome == nil {
				return err
			}
			// A newer commit's command may have begun since the first round.
			asked.PlaceInGroup = cmp.Or(asked.PlaceInGroup, farm.PlaceOf(t.builds[0].id))
			void, err := plan.Take(*outcome)
			if t.builds[len(t.builds)-1].drop(void); err != nil {
				return err
			} else if round, err = plan.Next(); err != nil {
				return usageErrorf("%w", err)
			} else if round == nil || t.wasCancelled() || detach && t.builds[len(t.builds)-1].result.Failure != nil {
				break
			} else if round.Again > 0 {
				t.notef("%s looked for files that were not built, and will run again with those.", count(int64(round.Again),
					"test"))
			}
			if sealed, err = t.derive(ctx, sealed, round.Recipe); err != nil {
				return err
			}
		}
		results, names := plan.Results()
		if plan.MayLackTests() {
			t.notef("A program or command that could not be built may add tests that match. "+
				"To run only one program's, give %s^PROGRAM.", source.File)
		}
		return t.report(ctx, farm, results, names, names == nil || plan.MayLackTests())
	})
}

// derive seals a later build of a command over the sources of its first, so that the user may go on editing.
func (b *buildCommand) derive(ctx context.Context, earlier *client.Sealed, text []byte) (*client.Sealed, error) {
	return b.seal(ctx, client.Source{}, func(ctx context.Context, _ client.Source) (*client.Sealed, error) {
		return earlier.Derive(ctx, text)
	})
}

func (t *testCommand) wasCancelled() bool {
	result := t.builds[len(t.builds)-1].result
	for _, failure := range append(result.LaterFailures, result.Failure) {
		if failure != nil && failure.Name == step.Cancelled {
			return true
		}
	}
	return t.cancelled != nil
}

// writeJUnit does nothing without that flag.
func (t *testCommand) writeJUnit(ctx context.Context, disk *client.Disk, file *junit.File) error {
	if t.junitFile == "" {
		return nil
	}
	text, err := file.Encode()
	if err == nil {
		err = disk.WriteFile(ctx, client.FileKind{Flag: "--junit", Mode: 0o666, Recognise: junit.Recognise},
			t.junitFile, text)
	}
	if err != nil {
		return fmt.Errorf("writing %s failed: %w", t.junitFile, err)
	}
	return nil
}
