// Schedload measures the scheduler alone. Schedulers, cache nodes, the ledger and the clients
// are real processes. The builders are fakes in this process: each has its own credential and
// TLS connections, but starts no process and stores nothing, and reports the same output for every step.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"io"
	"os"
	"os/signal"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
	"github.com/quarrylabs/quarry/internal/localcluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
)

type options struct {
	quarry, attach                 string
	builders, slots, builds, steps int
	duration                       time.Duration
}

func main() {
	var o options
	flag.StringVar(&o.quarry, "quarry", "", "the quarry program")
	// It lets gatewayload measure without processes. Off, since it measures nothing itself. See journal/gateway.md.
	flag.StringVar(&o.attach, "attach", "", "only add the fake builders to the cluster in this `directory`")
	flag.IntVar(&o.builders, "builders", 1000, "fake builders")
	flag.IntVar(&o.slots, "slots", 32, "slots of each")
	flag.IntVar(&o.builds, "builds", 8, "builds at once, which share no step")
	flag.IntVar(&o.steps, "steps", 40_000, "steps in each")
	flag.DurationVar(&o.duration, "duration", 100*time.Millisecond, "mean time for which a step holds its slot")
	flag.Parse()
	if o.quarry+o.attach == "" || min(o.builders, o.slots, o.builds, o.steps) < 1 || o.duration < 0 || flag.NArg() > 0 {
		flag.Usage()
		os.Exit(2)
	}
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := run(ctx, os.Stdout, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "schedload:", err)
		os.Exit(1)
	}
}

func run(ctx context.Context, out io.Writer, o options) (err error) {
	if o.attach != "" {
		fleet, err := startFleet(ctx, o.attach, o)
		if err == nil {
			<-ctx.Done()
			fleet.stop()
		}
		return err
	}
	dir, err := os.MkdirTemp("", "quarry-schedload-")
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(dir)) }()
	farm, err := localcluster.Start(ctx, localcluster.Options{Dir: dir, Builders: localcluster.None, Program: o.quarry})
	if err != nil {
		return err
	}
	defer farm.Stop()
	recipes := make([]string, o.builds)
	for i := range recipes {
		if recipes[i], err = writeRecipe(filepath.Join(dir, fmt.Sprint("checkout-", i)), o.steps); err != nil {
			return err
		}
	}
	fleet, err := startFleet(ctx, dir, o)
	if err != nil {
		return err
	}
	defer fleet.stop()

	client := runner.Client{Program: o.quarry, Config: farm.ClientConfig(), Home: filepath.Join(dir, "home")}
	start, before := time.Now(), schedulerCPU(farm)
	builds, buildCtx := errgroup.WithContext(ctx)
	for i, recipe := range recipes {
		builds.Go(func() error {
			_, err := client.Build(buildCtx, recipe, "--user", fmt.Sprint("user-", i))
			return err
		})
	}
	if err := builds.Wait(); err != nil {
		return err
	}
	elapsed, total := time.Since(start).Seconds(), float64(o.builds*o.steps)
	if leased := fleet.leased.Load(); leased != int64(total) {
		return fmt.Errorf("%d leases for %.0f distinct steps", leased, total)
	}
	var used []string
	for i, seconds := range schedulerCPU(farm) {
		used = append(used, fmt.Sprintf("%.0f", (seconds-before[i])/total*1e6))
	}
	_, err = fmt.Fprintf(out, "%.0f steps in %.2f s, from the clients' start to their exit; each scheduler's CPU a step: %s µs\n"+
		"the scheduler alone, with %d builders that start no process: %.0f steps/s\n", total, elapsed, strings.Join(used, ", "), o.builders, total/elapsed)
	return err
}

// writeRecipe lists independent steps, and one without a process that gathers their outputs.
func writeRecipe(checkout string, count int) (path string, err error) {
	type step struct {
		Inputs  map[string]string `json:"inputs"`
		Run     []string          `json:"run,omitempty"`
		Outputs map[string]string `json:"outputs,omitempty"`
	}
	steps := map[string]step{"all": {Inputs: map[string]string{}}}
	for i := range count {
		name := fmt.Sprintf("d%d/step%d", i/100, i)
		steps[name] = step{map[string]string{"in": "./source"}, []string{"never-run", strconv.Itoa(i)}, map[string]string{outputName: "out"}}
		steps["all"].Inputs[name] = name + "^" + outputName
	}
	data, err := json.Marshal(struct {
		Steps   map[string]step   `json:"steps"`
		Outputs map[string]string `json:"outputs"`
	}{steps, map[string]string{"all": "all^out"}})
	path = filepath.Join(checkout, "build.json")
	return path, errors.Join(err, os.Mkdir(checkout, 0o700),
		os.WriteFile(filepath.Join(checkout, "source"), []byte(checkout), 0o600), os.WriteFile(path, data, 0o600))
}

// schedulerCPU returns the seconds that each scheduler has used, or 0 for one that has ended.
func schedulerCPU(farm *localcluster.Cluster) (seconds []float64) {
	for _, node := range farm.Nodes() {
		if node.Role == trust.RoleScheduler {
			process, _ := procfs.NewProc(node.PID)
			stat, _ := process.Stat()
			seconds = append(seconds, stat.CPUTime())
		}
	}
	return seconds
}
