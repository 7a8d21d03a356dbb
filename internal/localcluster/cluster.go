// Package localcluster runs a whole cluster on loopback, one process a node.
//
// One directory holds it all:
//
//	client.json        an admin's configuration
//	nodes.json         each node's process, directory, address and command line
//	targets.json       the nodes' metrics, for Prometheus's file discovery
//	authority.json     the cluster's definition
//	local.json         its size
//	config/NAME.json   written anew at each start
//	logs/NAME.log
//	data/NAME/         a node's data, and nothing that it needs in order to start
//
// No node outlives the process that started it, and none is restarted.
package localcluster

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/membership/trust"
	"github.com/quarrylabs/quarry/internal/mirror"
	"github.com/quarrylabs/quarry/internal/restore"
)

// stopPatience is the time between SIGTERM and SIGKILL.
const stopPatience = 5 * time.Second

// A Cluster is a running local cluster.
type Cluster struct {
	layout       layout
	log          *slog.Logger
	lock         *os.File
	reservations []*cluster.Reservation
	client       *cluster.ClientConfig
	processes    []*process

	serving atomic.Bool // between ready and Stop
	stop    sync.Once
}

// Start starts the cluster in options.Dir, or resumes it with its data, and returns
// once builds can run. The cluster runs until Stop: ctx bounds only the start.
// If a cluster is running there already, the error is a cluster.ErrDirInUse.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	if _, err := mirror.ParsePrefixes(options.FetchFrom); err != nil {
		return nil, usageErrorf("--fetch-from: %w", err)
	}
	dir, err := filepath.Abs(options.Dir)
	if err != nil {
		return nil, err
	}
	backup, err := layout(dir).openBackup(ctx, options.Restore)
	if err != nil {
		return nil, err
	}
	lock, err := cluster.LockDir(dir)
	if errors.Is(err, cluster.ErrDirInUse) {
		return nil, usageErrorf("a cluster is already running there: %w", err)
	} else if err != nil {
		return nil, UsageError{err}
	}
	c := &Cluster{layout: layout(dir), log: cmp.Or(options.Log, slog.New(slog.DiscardHandler)), lock: lock}
	if err := c.start(ctx, options, backup); err != nil {
		c.Stop()
		return nil, err
	}
	return c, nil
}

func (c *Cluster) start(ctx context.Context, options Options, backup *restore.Backup) error {
	if err := c.layout.checkOwn(); err != nil {
		return err
	}
	if err := c.layout.checkNoNodeRuns(); err != nil {
		return err
	}
	program, err := findProgram(options.Program)
	if err != nil {
		return err
	}
	if err := c.layout.restore(ctx, backup, options); err != nil {
		return err
	}
	shape, configs, err := c.configure(ctx, options)
	if err != nil {
		return err
	}
	c.layout.endRestore()

	ctx, fail := context.WithCancelCause(ctx)
	defer fail(nil)
	onExit := func(p *process) {
		if c.serving.Load() {
			c.log.Warn("a node has ended", "node", p.Name, "how", p.command.ProcessState.String(), "log", p.Log)
		} else if c.layout.isRetired(p.Name) {
			p.removed.Store(true) // the cluster was last stopped in the middle of that
		} else if ctx.Err() == nil {
			fail(p.exitError())
		}
	}
	start := func(config *cluster.NodeConfig) error {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		p, err := startProcess(c.describe(program, config), environment(config.Role, shape), onExit)
		if err == nil {
			c.processes = append(c.processes, p)
		}
		return err
	}
	for _, config := range configs {
		if err := start(config); err != nil {
			return err
		}
	}
	listed := c.Nodes()
	if err := c.layout.writeNodes(listed, options.Monitored); err != nil {
		return err
	}
	if err := c.awaitReady(ctx, options.Unattended, shape.Bucket != cluster.Bucket{}); err != nil {
		return err
	}
	if shape.Zones > 0 {
		if err := c.settleZones(ctx, options.Zones); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	if options.NonVoters > 0 {
		if err := c.addNonVoters(ctx, options, shape, start); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	if options.Cells != nil {
		if err := c.setCells(ctx, *options.Cells); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	if options.FetchFrom != nil {
		if err := c.setFetchFrom(ctx, options.FetchFrom); err != nil {
			return cmp.Or(context.Cause(ctx), err)
		}
	}
	c.serving.Store(true)
	if nodes := c.Nodes(); len(nodes) < len(listed) || shape.Zones > 0 || options.NonVoters > 0 {
		if err := c.layout.writeNodes(nodes, options.Monitored); err != nil {
			return err
		}
	}
	return context.Cause(ctx)
}

func findProgram(program string) (string, error) {
	if program == "" {
		return os.Executable()
	}
	return filepath.Abs(program)
}

func (c *Cluster) describe(program string, config *cluster.NodeConfig) Node {
	node := Node{
		Name:    config.Name,
		Role:    config.Role,
		Zone:    config.Zone,
		Dir:     config.Dir,
		Listen:  []string{},
		Argv:    []string{program, "node", c.layout.config(config.Name)},
		Log:     c.layout.log(config.Name),
		Monitor: config.Monitor,
	}
	if config.Listen != "" {
		node.Listen = append(node.Listen, config.Listen)
	}
	return node
}

func environment(role trust.Role, shape *shape) []string {
	variables := os.Environ()
	if role != trust.RoleCache { // only they need a bucket's keys
		variables = slices.DeleteFunc(variables, func(variable string) bool { return strings.HasPrefix(variable, "AWS_") })
	}
	if role == trust.RoleBuilder {
		return append(variables, "GOMAXPROCS="+strconv.Itoa(shape.builderThreads()))
	}
	return variables
}

// ClientConfig returns the path of an admin's configuration, for QUARRY_CONFIG.
func (c *Cluster) ClientConfig() string { return c.layout.client() }

// Nodes returns the nodes as they were started, without any that found at once that it had been removed.
func (c *Cluster) Nodes() []Node {
	var nodes []Node
	for _, p := range c.processes {
		if !p.removed.Load() {
			nodes = append(nodes, p.Node)
		}
	}
	return nodes
}

// Stop ends the nodes, paused ones too, and returns when they are gone. The data stays.
func (c *Cluster) Stop() {
	c.stop.Do(func() {
		c.serving.Store(false)
		c.signal(syscall.SIGTERM)
		c.signal(syscall.SIGINT) // or builders would wait for their steps
		c.signal(syscall.SIGCONT)
		defer time.AfterFunc(stopPatience, func() { c.signal(syscall.SIGKILL) }).Stop()
		for _, p := range c.processes {
			<-p.exited
		}
		for _, reservation := range c.reservations {
			reservation.Release()
		}
		_ = c.lock.Close()
	})
}

func (c *Cluster) signal(signal syscall.Signal) {
	for _, p := range c.processes {
		p.signal(signal)
	}
}
