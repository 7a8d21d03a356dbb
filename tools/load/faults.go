package main

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
)

// faults are the signals that --fault can send, each to one node with a role. The scheduler is the leader.
var faults = map[string]struct {
	role   string
	signal syscall.Signal
}{
	"kill-leader":  {"scheduler", syscall.SIGKILL},
	"pause-leader": {"scheduler", syscall.SIGSTOP},
	"kill-builder": {"builder", syscall.SIGKILL},
	"kill-cache":   {"cache", syscall.SIGKILL},
}

func faultNames() string { return strings.Join(slices.Sorted(maps.Keys(faults)), ", ") }

// causeFaults causes the named faults, and wakes what it paused when ctx ends. It fails if ctx ends
// before the last of them, since the builds then did not meet it.
func (b *bench) causeFaults(ctx context.Context, names []string, after time.Duration) error {
	start := time.Now()
	for i, name := range names {
		if sleep(ctx, after+time.Duration(i)*time.Second-time.Since(start)) != nil {
			return fmt.Errorf("the builds ended before %s: lower --fault-after", name)
		}
		fault := faults[name]
		node, err := b.farm.victim(ctx, fault.role)
		if err == nil {
			err = syscall.Kill(node.PID, fault.signal)
		}
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		if fault.signal == syscall.SIGSTOP {
			defer func() { _ = syscall.Kill(node.PID, syscall.SIGCONT) }()
		}
		b.printf("  %s: %s, at %.1f s\n", name, node.Name, time.Since(start).Seconds())
	}
	<-ctx.Done()
	return nil
}

// victim finds a live node with a role. It checks the command line, since a pid in nodes.json may
// have passed to another process.
func (f *farm) victim(ctx context.Context, role string) (localNode, error) {
	var leader string
	if role == "scheduler" {
		status, err := f.observer.Status(ctx)
		if err != nil {
			return localNode{}, err
		}
		leader = status.Leader
	}
	for _, node := range f.nodes {
		if node.Role != role || role == "scheduler" && node.Name != leader {
			continue
		}
		if process, err := procfs.NewProc(node.PID); err == nil {
			if argv, err := process.CmdLine(); err == nil && len(argv) > 0 && slices.Equal(argv, node.Argv) {
				return node, nil
			}
		}
	}
	return localNode{}, fmt.Errorf("no such %s is running on this machine", role)
}
