// Load runs Quarry's benchmark workloads through the real quarry command, checks their results against
// an oracle, and prints the wait that Quarry added. A run that misses a gate exits with 1 and no figure.
//
// The workloads whose names begin with stand-in measure only the schedulers: see package standin.
package main

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"os"
	"os/signal"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := newRootCommand().ExecuteContext(ctx)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "load:", err)
		os.Exit(1)
	}
}

// workload is one subcommand. Its function ends by printing the headline figure.
type workload struct {
	name, about string
	defaults    shape
	run         func(context.Context, *benchmark) error
}

const smallDay = "small-day"

// presets are the defaults that some workloads have for the flags of all.
var presets = map[string]map[string]string{
	smallDay:         {"time-scale": "0.5", "source-scale": "1", "builders": "4", "slots": "512"},
	"capacity":       {"time-scale": "1", "source-scale": "1", "output-scale": "0.2"},
	"hard-day":       {"time-scale": "1", "source-scale": "1", "output-scale": "0.2"},
	"small-hard-day": {"time-scale": "1", "source-scale": "1", "output-scale": "0.2", "builders": "12", "slots": "64"},
	"straggler":      {"time-scale": "0.25", "slots": "64"},
	"batch":          {"time-scale": "0.25", "builders": "4", "slots": "16"},
	"short-cache":    {"retention": "56s", "builders": "2", "slots": "8"},

	"stand-in-day":         standInFarm("1", "1000"),
	"stand-in-part":        standInFarm("1", "1000"),
	"stand-in-capacity":    standInFarm("1", "1000"),
	"stand-in-overload":    standInFarm("1", "1000"),
	"stand-in-rebuilds":    standInFarm("0.12", "1000"),
	"stand-in-shares":      standInFarm("0.25", "100"),
	"stand-in-busy-day":    standInFarm("1", "1000"),
	"stand-in-merge-queue": standInFarm("1", "1000"),
	"stand-in-actions":     {"builders": "100", "slots": "32"},
}

// standInFarm has outputs of real sizes, since they are only reported, and small sources, since no step reads them.
func standInFarm(timeScale, builders string) map[string]string {
	return map[string]string{
		"time-scale": timeScale, "builders": builders, "slots": "32", "output-scale": "1", "source-scale": "0.05",
	}
}

var workloads = []workload{
	{"main", "Build the monorepo cold, again, after a comment edit and after a real edit", shape{steps: 40000}, runMainJob},
	{"day", "Submit a history of commits at a steady rate, open loop", shape{steps: 40000, builds: 1000, rate: 4, lag: 100, packageScale: 1}, runDay},
	{smallDay, "A day that fits one machine of 32 cores, with steps long enough to show what they cost",
		shape{steps: 3000, builds: 120, rate: 1.2, lag: 10, packageScale: 3}, runDay},
	{"capacity", "Play days at rising rates, with durations shrunk until the highest needs half of the slots",
		shape{steps: 40000, builds: 1000, rates: []float64{10, 17, 25, 40}, lag: 100, packageScale: 1}, runCapacity},
	{"busy-day", "A day in which half of the builds are CI's, at batch, and all need 80% of the slots",
		shape{steps: 40000, builds: 1000, rate: 4, lag: 100, packageScale: 1}, runBusyDay},
	{"merge-queue", "A day in which a merge queue builds each state of the trunk before it lands",
		shape{steps: 40000, builds: 1000, rate: 4, lag: 250, packageScale: 1}, runMergeQueue},
	{"hard-day", "A day with tests, CI's bursts, a slow and a failing builder, others that go, and the loss of a zone",
		shape{steps: 30000, builds: 2400, rate: 10, lag: 100, packageScale: 1.3, stepMemory: 4}, runHardDay},
	{"small-hard-day", "A hard day that fits one machine of 32 cores",
		shape{steps: 1000, builds: 300, rate: 2, lag: 10, packageScale: 1, stepMemory: 4}, runHardDay},
	{"straggler", "Play a small day, and then another while one builder of eight is ten times slower",
		shape{steps: 200, builds: 100, rate: 1.5, lag: 10, packageScale: 1}, runStraggler},
	{"batch", "Submit small builds while batch builds of long steps fill the farm",
		shape{steps: 500, builds: 40, rate: 1}, runBatch},
	{"short-cache", "Play two weeks with half of the room that one needs, and a user who floods the second",
		shape{rate: 8}, runShortCache},
	{"stand-in-day", "A day with stand-ins for builders and clients, and durations shrunk to need half of the slots",
		shape{standIns: true, steps: 40000, builds: 1000, rate: 12, lag: 100, packageScale: 1, part: 1}, runDay},
	{"stand-in-part", "A part of the steps, edits and builders of such a day, at a rate for which the whole would not fit",
		shape{standIns: true, steps: 40000, builds: 2400, rate: 40, lag: 100, packageScale: 1, part: 0.125}, runDay},
	{"stand-in-capacity", "Play such days at rising rates, to find the capacity of the schedulers",
		shape{standIns: true, steps: 40000, builds: 2400, rates: []float64{10, 17, 25, 40, 50}, lag: 100,
			packageScale: 1, part: 1}, runCapacity},
	{"stand-in-busy-day", "A busy day with stand-ins",
		shape{standIns: true, steps: 40000, builds: 1000, rate: 8, lag: 100, packageScale: 1, part: 1}, runBusyDay},
	{"stand-in-merge-queue", "A day behind a merge queue with stand-ins",
		shape{standIns: true, steps: 40000, builds: 1000, rate: 4, lag: 250, packageScale: 1, part: 1}, runMergeQueue},
	{"stand-in-overload", "Offer twice the rate that the schedulers can carry, and then half of it",
		shape{standIns: true, steps: 40000, builds: 6000, rate: 10, times: 2, lag: 100, packageScale: 1, part: 1},
		runOverload},
	{"stand-in-rebuilds", "Submit only full rebuilds to stand-ins, to count the steps that pass dispatch and the ledger",
		shape{standIns: true, steps: 40000, builds: 75, rate: 1.25}, runRebuilds},
	{"stand-in-shares", "Have users with unequal numbers of builds fill a farm of stand-ins, and check their shares",
		shape{standIns: true, steps: 40000, builds: 8, shareWindow: 10 * time.Second, tolerance: 0.1}, runShares},
	{"stand-in-actions", "Only add stand-ins to the cluster of QUARRY_CONFIG, which take the actions of tools/gatewayload",
		shape{standIns: true, actionTime: time.Millisecond}, runActionStandIns},
	{"warm-storm", "Submit many commits at once, each a few files from a built base", shape{steps: 40000, builds: 200}, runWarmStorm},
	{"cold-storm", "Submit many commits at once, with nothing built", shape{steps: 40000, builds: 200}, runColdStorm},
	{"hog", "Submit small builds while one cold build fills the farm", shape{steps: 40000, builds: 40, rate: 2}, runHog},
	{"in-flight", "Keep many builds unfinished, each with scattered new steps, and time a cached one", shape{steps: 40000, builds: 2000}, runInFlight},
	{"evaluation", "Submit commits that are built already, as fast as the schedulers evaluate them", shape{steps: 40000, builds: 2000}, runEvaluation},
	{"headers", "Rebuild a recipe whose steps list 210 headers each", shape{steps: 40000}, runHeaders},
	{"flat", "Rebuild a recipe whose steps each add a file to one large directory", shape{steps: 4000}, runFlat},
	{"trivial", "Run many independent trivial steps", shape{steps: 40000}, runTrivial},
	{"chain", "Run a chain of trivial steps", shape{steps: 1000}, runChain},
	{"listed", "Rebuild a recipe that lists its steps, with no change and with one", shape{steps: 40000}, runListed},
	{"interfaces", "Time the other commands: up, status, steps, trace, -o, --local and a recipe of ten times the steps", shape{steps: 40000}, runInterfaces},
}

func newRootCommand() *cobra.Command {
	root := &cobra.Command{
		Use:   "load",
		Short: "Run benchmark workloads on a Quarry cluster",
		Long: `Run benchmark workloads on a Quarry cluster.

It uses the cluster that QUARRY_CONFIG names, which should be otherwise idle. Without
that, it starts one for the length of the run. The last line is the headline figure.`,
		Example: `  go run ./tools/load main
  go run ./tools/load day --builds 200 --fault kill-leader
  QUARRY_CONFIG=client.json load day --quarry ./quarry --tool ./faketool --time-scale 1`,
		SilenceErrors: true,
		SilenceUsage:  true,
	}
	var o options
	flags := root.PersistentFlags()
	flags.StringVar(&o.quarry, "quarry", "", "the quarry program (default: go build ./cmd/quarry)")
	flags.StringVar(&o.tool, "tool", "", "the fake toolchain (default: go build ./tools/faketool)")
	flags.StringVar(&o.parent, "dir", "", "where to make the scratch directory (default: TMPDIR)")
	flags.StringVar(&o.ninja, "ninja", "", "a ninja program, to time beside each build of trivial, chain and listed")
	// Keeps the evidence. Off, since a run leaves all of a cluster's data. Turn it on to look into a failure.
	// Unmeasured; no journal entry.
	flags.BoolVar(&o.keep, "keep", false, "keep the scratch directory, with the cluster's logs")
	flags.Uint64Var(&o.settings.Seed, "seed", 0, "seed of the repository and the arrivals (default: a new one)")
	flags.Float64Var(&o.settings.TimeScale, "time-scale", 0.02, "multiplies the durations of steps; at 1 the median compile takes 1.7 s")
	// Shows what compression saves and costs. Off, so that figures compare with earlier ones, and since noise is the
	// worst case for disks and links. Turn it on to count the CPU of real outputs; see journal/compression.md.
	flags.BoolVar(&o.settings.Compressible, "compressible", false, "make outputs that compress as real ones do")
	flags.Float64Var(&o.settings.OutputScale, "output-scale", 0.05, "multiplies the sizes of outputs; at 1 they average 125 KB")
	flags.Float64Var(&o.sourceScale, "source-scale", 0.1, "multiplies the sizes of sources; at 1 the tree is 300 MB")
	flags.IntVar(&o.builders, "builders", 8, "builders of a cluster that it starts")
	flags.IntVar(&o.slots, "slots", runtime.NumCPU(), "slots of each of those builders")
	flags.StringSliceVar(&o.pins, "pin", nil, "start a scheduler on each of these sets of processors, "+
		"such as 0-1,2-3,4-5, with the leader on the first; use taskset to keep all else off them")
	// Shows where the schedulers' CPU goes. Off, since profiling takes some itself. Turn it on to choose what to mend.
	// Unmeasured; see journal/stand-ins.md.
	flags.StringVar(&o.profilesDir, "profiles", "", "write a CPU profile of each scheduler to this directory")
	flags.DurationVar(&o.timeout, "timeout", 10*time.Minute, "when a build counts as unfinished")
	flags.DurationVar(&o.explainFor, "explain-for", 30*time.Second, "how long to list builds, to see where time went")
	flags.BoolVar(&o.spread, "spread", false, "also list 100 builds, for the half, 90% and last of each phase")
	flags.DurationVar(&o.retention, "retention", 0, "the cluster's retention time, if it is to be short")
	for _, w := range workloads {
		root.AddCommand(newWorkloadCommand(w, &o))
	}
	root.AddCommand(newProjectCommand(&o))
	return root
}

func newWorkloadCommand(w workload, o *options) *cobra.Command {
	s := w.defaults
	command := &cobra.Command{
		Use: w.name, Short: w.about, Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			for name, value := range presets[w.name] {
				if flag := command.Flag(name); !flag.Changed {
					if err := flag.Value.Set(value); err != nil {
						return err
					}
				}
			}
			s.fitTime = !command.Flag("time-scale").Changed
			if err := s.check(w.defaults); err != nil {
				return err
			}
			b := &benchmark{options: *o, shape: s, out: command.OutOrStdout()}
			return b.run(command.Context(), w)
		},
	}
	for _, name := range slices.Sorted(maps.Keys(presets[w.name])) {
		command.Long = cmp.Or(command.Long, w.about+".\n\nIts own defaults:") + " --" + name + " " + presets[w.name][name]
	}
	s.addFlags(command.Flags(), w.name)
	return command
}

// addFlags adds those for which s has a default.
func (s *shape) addFlags(flags *pflag.FlagSet, workload string) {
	if s.steps > 0 {
		flags.IntVar(&s.steps, "steps", s.steps, "steps in a build")
	}
	if s.builds > 0 {
		flags.IntVar(&s.builds, "builds", s.builds, "builds to submit")
		flags.IntVar(&s.users, "users", 50, "users to share them unevenly; 0 for a credential that may not act for others")
		flags.StringSliceVar(&s.faults, "fault", nil, "faults to cause, a second apart: "+faultNames())
		flags.DurationVar(&s.faultAfter, "fault-after", 0, "when to cause the first (default: half way through the arrivals, at least 2s)")
		flags.StringVar(&s.nodesFile, "nodes", "", "nodes.json of the QUARRY_CONFIG cluster, if it is on this machine: allows faults and usage figures")
		// Lets a run pass whose steps rightly ran twice. Off, since it would hide steps that wrongly did. Turn it on
		// beside faults or other work. Unmeasured; no journal entry.
		flags.BoolVar(&s.disturbed, "disturbed", false, "other work or faults reach the cluster meanwhile: print the executions, but do not gate on them")
		flags.StringVar(&s.firstDriver, "drivers", "", "to share the builds among several machines, run the same command on each, with this HOST:PORT of member 0")
		flags.IntVar(&s.members, "members", 1, "machines that share the builds")
		flags.IntVar(&s.member, "member", 0, "which of them this is, from 0")
		// Lets faults from outside be timed. Off, since the run then waits. Turn it on for a hard day on separate
		// machines. Unmeasured; see journal/hard-day.md.
		flags.BoolVar(&s.hold, "hold", false,
			"wait for SIGUSR1 to member 0 before the builds, and before a hard day looks for its failing builder")
		flags.StringVar(&s.targetsFile, "targets", "", "targets.json of the QUARRY_CONFIG cluster, for its nodes' metrics")
		flags.StringVar(&s.timeline, "timeline", "", "write each build's times to this CSV file")
	}
	if strings.HasSuffix(workload, "-storm") {
		// Spares each further run the making and removing of nine million links. Off, since they stay on the disk.
		// Turn it on to compare two programs. See journal/warm-storm.md.
		flags.StringVar(&s.checkoutsDir, "checkouts-in", "",
			"leave the checkouts here, on the disk of --dir, for later storms with the same --seed and --tool")
	}
	if s.rate > 0 {
		flags.Float64Var(&s.rate, "rate", s.rate, "builds a second")
	}
	if s.times > 0 {
		flags.IntVar(&s.times, "times", s.times, "how many times --rate the overload offers")
	}
	if s.rates != nil {
		flags.Float64SliceVar(&s.rates, "rates", s.rates, "builds a second; each rate gets all of --builds")
	}
	if s.stepMemory > 0 {
		flags.IntVar(&s.stepMemory, "step-memory", s.stepMemory, "MiB that the usual step holds")
	}
	if (s.rate > 0 || s.rates != nil) && !s.standIns {
		flags.IntVar(&s.checkouts, "checkouts", 100, "checkouts on disk, and so the most builds in flight")
	}
	if s.lag > 0 {
		flags.IntVar(&s.lag, "lag", s.lag, "a commit lands on the trunk this many commits after it is built; 1 is a straight line")
		// Shows what watching costs. Off, since real builds are watched. Turn it on beside a run without it.
		// Unmeasured; see journal/stand-ins.md.
		flags.BoolVar(&s.unwatched, "unwatched", false, "have no build ask for events or progress")
		// Shows what speculation saves of the total wait, and what it wastes. Off, since executions then have no
		// upper gate. Turn it on beside a run without it. Unmeasured; see journal/hard-day.md.
		flags.BoolVar(&s.speculate, "speculate", false, "set speculate on the configure step")
		flags.Float64Var(&s.packageScale, "package-scale", s.packageScale,
			"multiplies the inputs of the last step; at 1 they are 1 MiB for each 120 steps")
	}
	if s.lag > 0 && !s.standIns {
		// Shows what watching costs a cluster. Off, so that runs stay comparable. Turn it on after a change to the
		// dashboard or the queries. The gain is unmeasured; see journal/dashboard-tabs.md.
		flags.BoolVar(&s.onlookers, "onlookers", false,
			"meanwhile keep dashboards open, read metrics, and call why and logs 100 times a second")
		// Saves the disk a tree for each checkout. Off, since checkouts then share inodes and have no .git, as no
		// engineer's does. Turn it on if they do not fit. See journal/small-day.md.
		flags.BoolVar(&s.linked, "linked", false, "make checkouts of hard links, in place of Git clones")
		// Keeps the clients' disks out of the figures. Off, since it costs 0.3 s of CPU a build. Turn it on if the
		// report shows that they read from disk, as in a VM that drops idle pages. See journal/one-edit.md.
		flags.BoolVar(&s.pagedIn, "page-in", false, "bring each checkout into memory just before its build is due")
	}
	if s.standIns {
		flags.StringVar(&s.authorityFile, "authority", "",
			"authority.json of the QUARRY_CONFIG cluster, for the stand-ins' credentials (default: beside that file)")
	}
	if s.part > 0 {
		flags.Float64Var(&s.part, "part", s.part, "play only this part of the steps, the edits and the builders")
	}
	if s.shareWindow > 0 {
		flags.DurationVar(&s.shareWindow, "window", s.shareWindow, "the time over which shares are compared")
		flags.Float64Var(&s.tolerance, "tolerance", s.tolerance, "the part of a fair share by which one may differ")
	}
	if s.actionTime > 0 {
		flags.DurationVar(&s.actionTime, "duration", s.actionTime, "the time for which an action holds its slot")
	}
}
