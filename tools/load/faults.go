package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"syscall"
	"time"
)

// A fault is a signal to one node with a role, or to all of them. "leader" and "follower" count as roles.
type fault struct {
	role    string
	signal  syscall.Signal
	restart bool // all of them, at once
}

var faults = map[string]fault{
	"kill-leader":        {role: "leader", signal: syscall.SIGKILL},
	"pause-leader":       {role: "leader", signal: syscall.SIGSTOP},
	"kill-follower":      {role: "follower", signal: syscall.SIGKILL},
	"pause-follower":     {role: "follower", signal: syscall.SIGSTOP},
	"restart-schedulers": {role: "scheduler", signal: syscall.SIGKILL, restart: true},
	"kill-builder":       {role: "builder", signal: syscall.SIGKILL},
	"pause-builder":      {role: "builder", signal: syscall.SIGSTOP},
	"kill-cache":         {role: "cache", signal: syscall.SIGKILL},
	"pause-cache":        {role: "cache", signal: syscall.SIGSTOP},
}

func faultNames() string { return strings.Join(slices.Sorted(maps.Keys(faults)), ", ") }

// causeFaults causes the named faults, and wakes what it paused when ctx ends. It fails if ctx ends
// before the last of them, since the builds then did not meet it.
func (b *benchmark) causeFaults(ctx context.Context, names []string, after time.Duration) error {
	start := time.Now()
	for i, name := range names {
		if sleep(ctx, after+time.Duration(i)*time.Second-time.Since(start)) != nil {
			return fmt.Errorf("the builds ended before %s: lower --fault-after", name)
		}
		wake, err := b.cause(ctx, name)
		if err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		defer wake()
		b.printf("  %s at %.1f s\n", name, time.Since(start).Seconds())
	}
	<-ctx.Done()
	return nil
}

// cause causes one fault, and returns a function that wakes what it paused.
func (b *benchmark) cause(ctx context.Context, name string) (wake func(), err error) {
	f := faults[name]
	if f.restart {
		return func() {}, b.farm.restart(ctx, f.role)
	}
	node, err := b.farm.victim(ctx, f.role)
	if err != nil {
		return nil, err
	}
	return func() { node.signal(syscall.SIGCONT) }, syscall.Kill(node.PID, f.signal)
}

// restart kills the nodes of a role and starts them again, also those that were dead.
func (f *farm) restart(ctx context.Context, role string) error {
	for _, node := range f.nodes {
		if node.Role == role {
			node.signal(syscall.SIGKILL)
		}
	}
	for i, node := range f.nodes {
		if node.Role != role {
			continue
		}
		if err := node.awaitEnd(ctx); err != nil {
			return err
		}
		if err := f.start(&f.nodes[i]); err != nil {
			return err
		}
	}
	return nil
}

// victim finds a live node with a role.
func (f *farm) victim(ctx context.Context, role string) (*localNode, error) {
	var leader string
	if role == "leader" || role == "follower" {
		status, err := f.observer.Status(ctx)
		if err != nil {
			return nil, err
		}
		leader = status.Leader
	}
	for i, node := range f.nodes {
		if node.Name == leader {
			node.Role = "leader"
		} else if node.Role == "scheduler" {
			node.Role = "follower"
		}
		if node.Role == role && node.runs() {
			return &f.nodes[i], nil
		}
	}
	return nil, errors.New("no such " + role + " is running on this machine")
}
