package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	verdict, err := execute(ctx, os.Args[1:])
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "chaos:", err)
		os.Exit(2)
	}
	if verdict != nil {
		verdict.Print(os.Stdout)
		if len(verdict.Violations) > 0 {
			os.Exit(1)
		}
	}
}

func execute(ctx context.Context, args []string) (verdict *audit.Verdict, err error) {
	root := &cobra.Command{
		Use: "chaos", Short: "Check Quarry's promises on real processes", SilenceErrors: true, SilenceUsage: true,
	}
	add := func(name, short string, act func(settings) (*audit.Verdict, error), groups ...flagGroup) {
		var s settings
		cmd := &cobra.Command{Use: name, Short: short, Args: cobra.NoArgs, RunE: func(*cobra.Command, []string) (err error) {
			verdict, err = act(s)
			return err
		}}
		for _, group := range groups {
			group(cmd.Flags(), &s)
		}
		if cmd.Flags().Lookup("dir") != nil {
			cobra.CheckErr(cmd.MarkFlagRequired("dir"))
		}
		root.AddCommand(cmd)
	}
	machine, _ := os.Hostname() // only a label
	here := record.Site{Name: machine, Config: os.Getenv("QUARRY_CONFIG")}
	add("load", "Record load on the cluster that QUARRY_CONFIG names",
		func(s settings) (*audit.Verdict, error) { return s.recorded(ctx, here, s.load) },
		clientFlags, recordFlags, loadFlags, retentionFlag(0), gatewayFlag(0))
	add("check", "After the faults, complete a record from that cluster and judge it",
		func(s settings) (*audit.Verdict, error) { return s.recorded(ctx, here, s.check) },
		clientFlags, recordFlags, clockFlags, retentionFlag(0), gatewayFlag(0))
	add("judge", "Judge a completed record again, without the cluster",
		func(s settings) (*audit.Verdict, error) {
			events, err := record.Read(s.record)
			return audit.Judge(events, s.clocks), err
		}, recordFlags, clockFlags, retentionFlag(0))
	add("run", "Start a cluster, strike it with faults under load, and check",
		func(s settings) (*audit.Verdict, error) { return s.run(ctx) },
		clientFlags, loadFlags, clusterFlags(3, 4), faultFlags, retentionFlag(0), gatewayFlag(1))
	add("fleet", "Start a cluster, and account for every run under priorities, memory and starved builders",
		func(s settings) (*audit.Verdict, error) { return s.watched(ctx, s.fleet) },
		clientFlags, clusterFlags(3, 4), starvingFlags)
	add("starved", "Start a cluster, starve all builders, and allow only the reruns of runs that were held up",
		func(s settings) (*audit.Verdict, error) { return s.watched(ctx, s.starved) },
		clientFlags, clusterFlags(3, 8), starvingFlags)
	add("crowd", "Start a cluster, restart its schedulers under many builds of the same steps, and allow no rerun",
		func(s settings) (*audit.Verdict, error) { return s.watched(ctx, s.crowd) },
		clientFlags, clusterFlags(3, 8), func(f *pflag.FlagSet, s *settings) {
			f.Uint64Var(&s.seed, "seed", 1, "for the order of restarts")
			f.IntVar(&s.crowding, "builds", 2000, "how many builds, at most")
			f.DurationVar(&s.duration, "duration", 2*time.Minute, "how long the steps take")
		})
	add("cells", "Start a cluster, divide it anew and kill its schedulers under load, and allow no rerun",
		func(s settings) (*audit.Verdict, error) { return s.watched(ctx, s.cells) },
		clientFlags, clusterFlags(3, 4), func(f *pflag.FlagSet, s *settings) {
			f.Uint64Var(&s.seed, "seed", 1, "for the numbers of cells, and the victims")
			f.DurationVar(&s.duration, "duration", 3*time.Minute, "how long to start new work")
		})
	add("shares", "Start a cluster, and check each user's share of the whole farm",
		func(s settings) (*audit.Verdict, error) { return s.watched(ctx, s.fairness) },
		clientFlags, clusterFlags(3, 4))
	add("soak", "Start a cluster with a short retention, print each node's disk and memory under steady load, and check",
		func(s settings) (*audit.Verdict, error) { return s.soak(ctx) },
		clientFlags, loadFlags, clusterFlags(2, 2), retentionFlag(time.Minute), func(f *pflag.FlagSet, s *settings) {
			f.Int64Var(&s.builderCache, "cache-bytes", 64<<20, "each builder's cache_bytes")
			f.Int64Var(&s.schedulerMemory, "memory-bytes", 256<<20, "each scheduler's memory_bytes")
		})
	add("overload", "Start a cluster, offer ten times what it can do, and check",
		func(s settings) (*audit.Verdict, error) { return s.overload(ctx) },
		clientFlags, clusterFlags(2, 2), func(f *pflag.FlagSet, s *settings) {
			f.DurationVar(&s.duration, "duration", 3*time.Minute, "how long to flood; refusals begin after 15 s")
		})
	root.SetArgs(args)
	err = root.Execute()
	return verdict, err
}

type flagGroup func(*pflag.FlagSet, *settings)

func clientFlags(f *pflag.FlagSet, s *settings) {
	f.StringVar(&s.program, "quarry", "quarry", "the quarry program")
	f.IntVar(&s.clients, "clients", 8, "commands at once")
	f.DurationVar(&s.patience, "patience", 3*time.Minute, "after which a command has hung, or a node has not recovered")
}

func starvingFlags(f *pflag.FlagSet, s *settings) {
	f.Uint64Var(&s.seed, "seed", 1, "for the choice of builders, and how hard they starve")
	f.IntVar(&s.starvings, "starve", 6, "how often to starve builders, for up to 30 s; any needs root")
}

func recordFlags(f *pflag.FlagSet, s *settings) {
	f.StringVar(&s.record, "record", "record.jsonl", "the record, to which commands are added")
}

func clockFlags(f *pflag.FlagSet, s *settings) {
	f.DurationVar(&s.clocks.Skew, "skew", 0, "by how much the clocks of the cluster's machines may differ")
	f.DurationVar(&s.clocks.Jumps, "jumps", 0, "nodes' clocks have jumped, by whole multiples of this, and the client's has not")
}

func retentionFlag(initial time.Duration) flagGroup {
	return func(f *pflag.FlagSet, s *settings) {
		f.DurationVar(&s.clocks.Retention, "retention", initial, "the cluster's retention time, if it is short: old builds are then repeated, and asked about late")
	}
}

func gatewayFlag(initial int) flagGroup {
	return func(f *pflag.FlagSet, s *settings) {
		f.IntVar(&s.shape.Gateways, "gateways", initial, "how many gateways; with any, clients also call as Bazel does")
	}
}

func loadFlags(f *pflag.FlagSet, s *settings) {
	f.Uint64Var(&s.seed, "seed", 1, "for the choice of builds and faults")
	f.DurationVar(&s.duration, "duration", time.Minute, "how long to start new work")
	f.DurationVar(&s.pause, "pause", 100*time.Millisecond, "a client's mean rest between builds")
	f.DurationVar(&s.retain, "retain", 0, "the time, below --retention, for which some builds ask to be kept")
	// Finds runs that were recorded though a builder held them up. Off, since a machine that is overloaded can make a
	// step's limit pass by itself. Turn it on after a change to what steps wait for. See journal/held-up-runs.md.
	f.IntVar(&s.probers, "probers", 0, "further clients, whose steps pass over time limits of their own")
}

func clusterFlags(builders, slots int) flagGroup {
	return func(f *pflag.FlagSet, s *settings) {
		f.StringVar(&s.dir, "dir", "", "a new directory, for the record and the cluster's data and logs")
		f.IntVar(&s.shape.Schedulers, "schedulers", 3, "how many schedulers")
		f.IntVar(&s.shape.Caches, "caches", 3, "how many cache nodes")
		f.IntVar(&s.shape.Builders, "builders", builders, "how many builders")
		f.IntVar(&s.shape.Slots, "slots", slots, "steps at once on each builder")
	}
}

func faultFlags(f *pflag.FlagSet, s *settings) {
	// The mounting faults find what full disks break. Off, since they need root and hold a node's data in memory. Name them
	// after a change to how a node writes. The gain is unmeasured; see journal/recorded-check.md.
	f.StringSliceVar(&s.faults, "faults", nil, fmt.Sprintf("the kinds of fault, of %v (default: all but %v)", faults.Kinds(false, true), faults.Mounting))
	// Needs no root. Off, since it leaves out every fault of links. Turn it on where no private network can be made.
	// The gain is unmeasured; see journal/recorded-check.md.
	f.BoolVar(&s.loopback, "loopback", false, "run without a private network, and so without root or faults of links")
	// Strikes such schedulers too. Off, since most clusters have none. Turn it on after a change to how builds move between
	// schedulers. The gain is unmeasured; journal/past-checks.md has runs with it.
	f.IntVar(&s.nonVoters, "non-voters", 0, "how many schedulers without a vote to add")
	// Adds the faults that strike a whole zone. Off, since they need twice the cache nodes. Turn it on after a change to
	// placement, repair or witnesses. The gain is unmeasured; see journal/zones.md.
	f.IntVar(&s.shape.Zones, "zones", 0, "into how many zones the nodes are dealt: 3 or more, with two cache nodes each")
	// Has the faults strike a cluster of two releases. Off, since it needs a second program. Turn it on before a
	// release, with the last one as --quarry. See journal/upgrades.md.
	f.StringVar(&s.next, "upgrade-to", "", "the path of the `program` of the next release")
	// Keeps the cache in a bucket, and damages its objects. Off, since it needs that program and --retention. Turn it on
	// after a change to how objects are read, renewed or collected. See journal/bugs/renewal-hands-rot-on.md.
	f.StringVar(&s.shape.SeaweedFS, "seaweedfs", "", "the path of SeaweedFS's `program`, weed")
	// Finds builds that fail for another's URLs, or take a mirror's lie. Off, since builders in a private network could
	// not reach the mirror. Turn it on after a change to fetches. See journal/checking-cells.md.
	f.BoolVar(&s.mirror, "mirror", false, "also fetch files from a mirror that lies, stalls and vanishes")
	// Finds keys that name the wrong build. Off, since it takes a third of the load from the other scenarios. Turn it on
	// after a change to keys. See journal/checking-cells.md.
	f.BoolVar(&s.again, "again", false, "also retry failed builds with --again, by two commands at once")
	// Finds builds that a failover loses or counts twice. Off, since it cannot go with --retention, and adds 10 s.
	// Turn it on after a change to usage or to the list of builds. See journal/checking-cells.md.
	f.BoolVar(&s.history, "history", false, "also ask for the builds, the usage and the flaky steps")
	f.IntVar(&s.sharedSteps, "shared-steps", 1500, "how many steps several builds share before the faults, each of which must run once")
	f.DurationVar(&s.shape.Lifetime, "lifetime", 0, "the lifetime of the cluster's credentials")
}
