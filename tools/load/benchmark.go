package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// options are the flags of every workload.
type options struct {
	ninja                string
	quarry, tool, parent string
	keep                 bool
	settings             plan.Settings
	sourceScale          float64
	builders, slots      int
	pins                 []string
	profilesDir          string
	timeout, retention   time.Duration
	explainFor           time.Duration
	// spread is off, since it lists 100 more builds. Turn it on for a table of where time goes:
	// see journal/hops.md.
	spread bool
}

// shape holds the flags that differ between workloads. One whose default is zero has no such flag.
type shape struct {
	steps, builds, lag int
	rate, packageScale float64
	rates              []float64
	times              int  // the capacity, that an overload offers
	stepMemory         int  // in MiB
	fitTime            bool // no --time-scale was given, so a workload may shrink durations to fit the slots
	speculate, hold    bool
	targetsFile        string
	users, checkouts   int
	checkoutsDir       string
	faults             []string
	faultAfter         time.Duration
	nodesFile          string
	disturbed          bool
	onlookers          bool
	unwatched          bool
	linked, pagedIn    bool
	timeline           string
	firstDriver        string
	members, member    int

	standIns      bool // in place of builders and clients
	authorityFile string
	part          float64 // of a Day's steps, edits and builders
	actionTime    time.Duration
	shareWindow   time.Duration
	tolerance     float64
}

func (s shape) check(defaults shape) error {
	if defaults.steps > 0 && s.steps < 1 || defaults.builds > 0 && s.builds < 1 || defaults.lag > 0 && s.lag < 1 ||
		defaults.rate > 0 && (s.rate <= 0 || s.checkouts < 1 && !s.standIns) {
		return errors.New("--steps, --builds, --lag, --rate and --checkouts must be above 0")
	}
	if defaults.rates != nil && (len(s.rates) == 0 || slices.Min(s.rates) <= 0 || s.checkouts < 1 && !s.standIns) ||
		defaults.stepMemory > 0 && s.stepMemory < 1 {
		return errors.New("--rates, --checkouts and --step-memory must be above 0")
	}
	if defaults.part > 0 && !(s.part > 0 && s.part <= 1) {
		return errors.New("--part must be above 0, and at most 1")
	}
	if defaults.shareWindow > 0 && (s.shareWindow <= 0 || s.tolerance <= 0) ||
		defaults.actionTime > 0 && s.actionTime <= 0 {
		return errors.New("--window, --tolerance and --duration must be above 0")
	}
	if defaults.builds > 0 && (s.member < 0 || s.member >= s.members || (s.members > 1) != (s.firstDriver != "")) {
		return errors.New("--drivers goes with --members above 1, and --member must be from 0 to one less than that")
	}
	for _, name := range s.faults {
		if _, known := faults[name]; !known {
			return fmt.Errorf("unknown fault %q: choose from %s", name, faultNames())
		} else if s.standIns && faults[name].role == "builder" {
			return fmt.Errorf("%s needs real builders", name)
		}
	}
	return nil
}

// benchmark is one run of a workload: its flags, its scratch directory and its cluster.
type benchmark struct {
	options
	shape
	out      io.Writer
	printing sync.Mutex
	dir      string
	farm     *farm
	drivers  *drivers
	counter  atomic.Int64
}

func (b *benchmark) run(ctx context.Context, w workload) (err error) {
	if b.settings.Seed == 0 {
		b.settings.Seed = uint64(rand.Uint32())
	}
	if b.builders < 1 || b.slots < 1 {
		return errors.New("--builders and --slots must be above 0")
	}
	if b.part > 0 {
		b.steps, b.builders = int(math.Ceil(b.part*float64(b.steps))), int(math.Ceil(b.part*float64(b.builders)))
	}
	if b.standIns && (b.steps > 0 && b.steps < leastStandInSteps || b.retention > 0) {
		return fmt.Errorf("stand-ins need builds of at least %d steps, and no --retention", leastStandInSteps)
	}
	if b.members > 1 && os.Getenv("QUARRY_CONFIG") == "" {
		return errors.New("several drivers need QUARRY_CONFIG, to name the cluster that they all use")
	}
	joining, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	workload := fmt.Sprint(w.name, " ", b.settings, b.sourceScale, b.steps, b.builds, b.lag, b.rate, b.packageScale,
		b.users, b.members, b.rates, b.stepMemory, b.fitTime, b.speculate, b.hold, b.unwatched, b.part)
	if b.standIns {
		workload += fmt.Sprint(" ", b.builders, b.slots)
	}
	if b.drivers, err = joinDrivers(joining, b.firstDriver, max(b.members, 1), b.member, workload); err != nil {
		return err
	}
	defer func() { b.drivers.leave(err) }()
	if b.parent != "" {
		if b.parent, err = filepath.Abs(b.parent); err != nil {
			return err
		}
	}
	if b.dir, err = os.MkdirTemp(b.parent, "quarry-load-"); err != nil {
		return err
	}
	if b.keep {
		b.printf("scratch directory: %s\n", b.dir)
	} else {
		defer func() {
			if err != nil { // the removal can take minutes
				reason, _, _ := strings.Cut(err.Error(), "\n")
				b.printf("cleaning up after: %s\n", reason)
			}
			err = errors.Join(err, removeTree(b.dir))
		}()
	}
	if b.quarry, err = b.program(ctx, b.quarry, "cmd/quarry"); err != nil {
		return err
	}
	if b.farm, err = b.openFarm(ctx); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, b.farm.stop()) }()
	slots, err := exchange(ctx, b.drivers, map[int]int{b.member: b.farm.slots})
	if err != nil {
		return err
	}
	b.farm.slots = slots[0] // some workloads follow from it, so all drivers must have one count
	b.printf("%s, seed %d, on %s; this machine has %d cores\n", w.name, b.settings.Seed, b.farm.description, runtime.NumCPU())
	return w.run(ctx, b)
}

func (b *benchmark) printf(format string, args ...any) {
	b.printing.Lock()
	defer b.printing.Unlock()
	_, _ = fmt.Fprintf(b.out, format, args...)
}

// newPath returns a path in the scratch directory that nothing has had before.
func (b *benchmark) newPath(kind string) string {
	return filepath.Join(b.dir, fmt.Sprint(kind, "-", b.counter.Add(1)))
}

// newClient returns a client that remembers nothing.
func (b *benchmark) newClient() runner.Client {
	return runner.Client{Program: b.quarry, Config: b.farm.config, Home: b.newPath("home")}
}

// build builds a recipe within the time limit.
func (b *benchmark) build(ctx context.Context, client runner.Client, recipe string, flags ...string) (runner.Build, error) {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	return client.Build(ctx, recipe, flags...)
}

// program returns the absolute path of a program that was given, or else builds it from this module.
func (b *benchmark) program(ctx context.Context, given, pkg string) (string, error) {
	if given != "" {
		return filepath.Abs(given)
	}
	path := filepath.Join(b.dir, filepath.Base(pkg))
	command := exec.CommandContext(ctx, "go", "build", "-o", path, "github.com/quarrylabs/quarry/"+pkg)
	command.Env = append(os.Environ(), "CGO_ENABLED=0")
	if out, err := command.CombinedOutput(); err != nil {
		return "", fmt.Errorf("go build ./%s: %w\n%s", pkg, err, out)
	}
	return path, nil
}

// inParallel calls do for 0 to count-1, on all cores, until the first error.
func inParallel(ctx context.Context, count int, do func(int) error) error {
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.NumCPU())
	for i := 0; i < count && groupCtx.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return errors.Join(group.Wait(), ctx.Err())
}

// removeTree removes dir's entries in parallel: the checkouts of a storm are nine million links.
func removeTree(dir string) error {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return err
	}
	return errors.Join(
		inParallel(context.Background(), len(entries), func(i int) error {
			return os.RemoveAll(filepath.Join(dir, entries[i].Name()))
		}),
		os.Remove(dir))
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
