package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"time"
)

// equipSchedulers starts the schedulers of a new cluster again, as --pin and --profiles ask.
func (b *benchmark) equipSchedulers(ctx context.Context, f *farm) error {
	var schedulers []*localNode
	for i, node := range f.nodes {
		if node.Role == "scheduler" {
			schedulers = append(schedulers, &f.nodes[i])
		}
	}
	for i, node := range schedulers {
		if len(b.pins) > 0 {
			node.processors = b.pins[i]
		}
		if b.profilesDir != "" {
			listener, err := new(net.ListenConfig).Listen(ctx, "tcp", "127.0.0.1:0")
			if err != nil {
				return err
			}
			node.pprof = listener.Addr().String()
			f.profiled = append(f.profiled, profiled{node.Name, node.pprof})
			if err := errors.Join(listener.Close(), os.MkdirAll(b.profilesDir, 0o755)); err != nil {
				return err
			}
		}
	}
	if err := f.restart(ctx, "scheduler"); err != nil { // they count their processors when they start
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	for {
		status, _ := f.observer.Status(ctx) // it fails while there is no leader
		leader := slices.IndexFunc(schedulers, func(node *localNode) bool { return node.Name == status.Leader })
		if leader == 0 || leader > 0 && len(b.pins) == 0 {
			return nil
		} else if leader > 0 {
			return errors.Join(schedulers[leader].pin(ctx, b.pins[0]), schedulers[0].pin(ctx, b.pins[leader]))
		}
		if err := sleep(ctx, 100*time.Millisecond); err != nil {
			return fmt.Errorf("waiting for a leader: %w", err)
		}
	}
}

// pin moves a running node. It stops it meanwhile, or a new thread could keep the old processors.
func (n *localNode) pin(ctx context.Context, processors string) error {
	n.processors = processors
	n.signal(syscall.SIGSTOP)
	defer n.signal(syscall.SIGCONT)
	move := exec.CommandContext(ctx, "taskset", "--all-tasks", "--pid", "--cpu-list", processors, strconv.Itoa(n.PID))
	if out, err := move.CombinedOutput(); err != nil {
		return fmt.Errorf("taskset: %w: %s", err, out)
	}
	return nil
}
