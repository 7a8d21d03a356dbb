package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// farm is the cluster under load.
type farm struct {
	config          string
	description     string
	schedulers      int
	slots, builders int           // that were up at first
	startedIn       time.Duration // 0 unless this run started it
	nodes           []localNode   // empty unless it is on this machine
	meters          []string      // the addresses of the schedulers' and cache nodes' metrics, if they are known
	profiled        []profiled
	standIns        *standIns // nil if builders and clients are real
	observer        runner.Client
	stop            func() error
}

// openFarm finds the cluster that QUARRY_CONFIG names, or starts one.
func (b *benchmark) openFarm(ctx context.Context) (f *farm, err error) {
	f = &farm{config: os.Getenv("QUARRY_CONFIG"), stop: func() error { return nil }}
	nodesFile := b.nodesFile
	if f.config == "" {
		dir := filepath.Join(b.dir, "farm")
		f.config, nodesFile = filepath.Join(dir, "client.json"), filepath.Join(dir, "nodes.json")
		b.targetsFile = filepath.Join(dir, "targets.json")
		start := time.Now()
		if f.stop, err = b.up(ctx, dir); err != nil {
			return nil, err
		}
		f.startedIn = time.Since(start)
	}
	if nodesFile == "" && len(b.faults) > 0 {
		return nil, errors.New("--fault needs --nodes for the cluster that QUARRY_CONFIG names")
	}
	if f.startedIn == 0 && b.profilesDir != "" {
		return nil, errors.New("--profiles is only for a cluster that this command starts")
	}
	if b.standIns && b.builds > 0 && b.member == 0 && b.targetsFile == "" {
		return nil, errors.New("stand-ins need --targets for the cluster that QUARRY_CONFIG names")
	}
	f.observer = runner.Client{Program: b.quarry, Config: f.config, Home: b.newPath("home")}
	if err := b.prepareFarm(ctx, f, nodesFile); err != nil {
		return nil, errors.Join(err, f.stop())
	}
	return f, nil
}

func (b *benchmark) prepareFarm(ctx context.Context, f *farm, nodesFile string) (err error) {
	if b.standIns {
		if err := b.addStandIns(ctx, f); err != nil {
			return err
		}
	}
	if err := f.inspect(ctx, nodesFile); err != nil {
		return err
	}
	if b.targetsFile != "" && b.member == 0 {
		if f.meters, err = findMeters(ctx, b.targetsFile); err != nil {
			return err
		}
	}
	if f.startedIn > 0 && (len(b.pins) > 0 || b.profilesDir != "") {
		return b.equipSchedulers(ctx, f)
	}
	return nil
}

// up runs `quarry up` until it is ready.
func (b *benchmark) up(ctx context.Context, dir string) (stop func() error, err error) {
	builders := strconv.Itoa(b.builders)
	if b.standIns {
		builders = "0"
	}
	command := exec.Command(b.quarry, "up", "--dir", dir, "--builders", builders, "--slots", strconv.Itoa(b.slots))
	if len(b.pins) > 0 {
		command.Args = append(command.Args, "--schedulers", strconv.Itoa(len(b.pins)))
	}
	if b.retention > 0 {
		command.Args = append(command.Args, "--retention", b.retention.String())
	}
	if b.stepMemory > 0 { // a hard day's farm, with twice the usual memory for each slot, and room for the largest step
		memory := fmt.Sprint(2*b.stepMemory*max(b.slots, 32), "MiB")
		command.Args = append(command.Args, "--zones", "3", "--caches", "6", "--builder-memory", memory)
	}
	command.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGTERM}
	var stderr strings.Builder
	command.Stderr = &stderr
	command.WaitDelay = 10 * time.Second
	stdout, err := command.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := command.Start(); err != nil {
		return nil, err
	}
	terminate := func() { _ = command.Process.Signal(syscall.SIGTERM) }
	stop = func() error {
		terminate()
		defer time.AfterFunc(time.Minute, func() { _ = command.Process.Kill() }).Stop()
		if err := command.Wait(); err != nil {
			return fmt.Errorf("quarry up: %w\n%s", err, stderr.String())
		}
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	defer context.AfterFunc(ctx, terminate)()
	for lines := bufio.NewScanner(stdout); lines.Scan(); {
		if strings.HasPrefix(lines.Text(), "ready") {
			go func() { _, _ = io.Copy(io.Discard, stdout) }()
			return stop, nil
		}
	}
	return nil, errors.Join(errors.New("quarry up ended before it was ready"), stop())
}

func (f *farm) inspect(ctx context.Context, nodesFile string) error {
	status, err := f.observer.Status(ctx)
	if err != nil {
		return err
	}
	up := map[string]int{}
	for _, node := range status.Nodes {
		if node.Up {
			up[node.Role]++
			f.slots += node.Slots
		}
	}
	f.builders, f.schedulers = up["builder"], up["scheduler"]
	f.description = fmt.Sprintf("%d schedulers, %d caches and %d builders with %d slots in all",
		up["scheduler"], up["cache"], up["builder"], f.slots)
	if f.standIns != nil {
		f.description += ", where builders and clients are stand-ins"
	}
	if f.slots == 0 {
		return errors.New("no builder is up")
	}
	if nodesFile == "" {
		return nil
	}
	return readJSON(nodesFile, &f.nodes)
}

// countExecutions returns how many step processes the builders start during do.
func (f *farm) countExecutions(ctx context.Context, do func() error) (int, error) {
	before, _, err := f.executions(ctx)
	if err != nil {
		return 0, err
	}
	if err := do(); err != nil {
		return 0, err
	}
	// The status's own total leaves out a builder that has been quiet for a second. So take each
	// one's last count, and give those that are quiet some time to report.
	const statusAge, tries = 1100 * time.Millisecond, 5
	var after map[string]int
	for try, allUp := 0, false; try < tries && !allUp; try++ {
		if err := sleep(ctx, statusAge); err != nil {
			return 0, err
		}
		var up int
		if after, up, err = f.executions(ctx); err != nil {
			return 0, err
		}
		allUp = up >= f.builders
	}
	total := 0
	for name, count := range after {
		if total += count; count >= before[name] { // or it has restarted
			total -= before[name]
		}
	}
	return total, nil
}

// executions returns each builder's count as it last reported it, and how many builders are up.
func (f *farm) executions(ctx context.Context) (counts map[string]int, up int, err error) {
	status, err := f.observer.Status(ctx)
	counts = map[string]int{}
	for _, node := range status.Nodes {
		if counts[node.Name] = node.Executions; node.Role == "builder" && node.Up {
			up++
		}
	}
	return counts, up, err
}
