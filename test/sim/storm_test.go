package sim

import (
	"bytes"
	"flag"
	"io"
	"log/slog"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/quarrylabs/quarry/test/model"
)

var (
	firstSeed = flag.Uint64("from", 0, "the first seed of the random runs")
	seedCount = flag.Uint64("seeds", 60, "how many random runs to make")
	// Shows how a seed fails. Off, since the output is long. Turn it on for one seed. The gain is unmeasured; see
	// journal/simulation.md.
	narrate = flag.Bool("transcript", false, "print all that happens")
)

func TestMain(m *testing.M) {
	slog.SetDefault(slog.New(slog.DiscardHandler))
	debug.SetGCPercent(400) // a run keeps little, and the default spends a fifth of its time collecting
	m.Run()
}

func transcript() io.Writer {
	if *narrate {
		return os.Stdout
	}
	return nil
}

// seedsOver returns a costlier storm's part of the runs. It rounds up, so that one seed replays in every storm.
func seedsOver(divisor uint64) uint64 { return (*seedCount + divisor - 1) / divisor }

// eachSeed shares seeds among the processors. With -failfast it stops at the first failure.
func eachSeed(t *testing.T, first, count uint64, run func(seed uint64) error) {
	t.Helper()
	if count == 0 {
		t.Fatal("a run of no seeds checks nothing")
	}
	failFast := flag.Lookup("test.failfast").Value.String() == "true"
	var next atomic.Uint64
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for i := next.Add(1) - 1; i < count && (!failFast || !t.Failed()); i = next.Add(1) - 1 {
				if err := run(first + i); err != nil {
					t.Errorf("seed %d: %v", first+i, err)
				}
			}
		})
	}
	workers.Wait()
}

func TestStorms(t *testing.T) { runStorms(t, *seedCount, storm) }

// With this seed, a build's first parked step once failed seconds before its last, which must still be shown as a wait.
// TestParkedStepIsShownOnceAnEarlierOneHasFailed in package dispatcher stages that.
func TestStormInWhichParkedStepsFailInTurn(t *testing.T) {
	if err := simulate(2131923, transcript(), storm); err != nil {
		t.Error(err)
	}
}

func TestStormsOfAFleet(t *testing.T) { runStorms(t, seedsOver(2), fleetStorm) }

func TestStormsOfWorkspaceSteps(t *testing.T) {
	runStorms(t, seedsOver(3), func(c *cluster) {
		c.workload.project = model.NewProject(c.Random, false)
		storm(c)
	})
}

func TestStormsOfSharedRebuilds(t *testing.T) {
	runStorms(t, seedsOver(3), func(c *cluster) {
		c.workload.useCodebase()
		storm(c)
	})
}

func runStorms(t *testing.T, seeds uint64, script func(*cluster)) map[string]int {
	t.Helper()
	var mu sync.Mutex
	tally := map[string]int{}
	eachSeed(t, *firstSeed, seeds, func(seed uint64) error {
		return simulate(seed, transcript(), func(c *cluster) {
			script(c)
			mu.Lock()
			defer mu.Unlock()
			tally["runs"]++
			for what, count := range c.checker.tally {
				tally[what] += count
			}
		})
	})
	for _, what := range slices.Sorted(maps.Keys(tally)) {
		t.Logf("%9d %s", tally[what], what)
	}
	return tally
}

func TestSeedReplaysItsRun(t *testing.T) {
	eachSeed(t, *firstSeed, seedsOver(6), func(seed uint64) error {
		var first, second bytes.Buffer
		_, _ = simulate(seed, &first, storm), simulate(seed, &second, storm)
		if first.Len() == 0 || !bytes.Equal(first.Bytes(), second.Bytes()) {
			t.Errorf("seed %d gave two different transcripts", seed)
		}
		return nil
	})
}
