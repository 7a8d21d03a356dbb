package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/tools/chaos/audit"
	"github.com/quarrylabs/quarry/tools/chaos/faults"
	"github.com/quarrylabs/quarry/tools/chaos/record"
)

// settings are the flags of all subcommands.
type settings struct {
	program  string
	next     string
	patience time.Duration
	record   string
	dir      string

	seed     uint64
	duration time.Duration
	clients  int
	probers  int
	pause    time.Duration
	retain   time.Duration
	clocks   audit.Clocks

	shape                         faults.Shape
	starvings, crowding           int
	nonVoters, sharedSteps        int
	loopback, mirror              bool
	again, history                bool
	faults                        []string
	builderCache, schedulerMemory int64
}

// proof is the work of a subcommand. It gives no verdict if it only records.
type proof func(context.Context, record.Client) (*audit.Verdict, error)

// recorded runs a proof from a site.
func (s settings) recorded(ctx context.Context, site record.Site, prove proof) (*audit.Verdict, error) {
	if site.Config == "" {
		return nil, errors.New("QUARRY_CONFIG is not set")
	}
	log, err := record.Append(s.record)
	if err != nil {
		return nil, err
	}
	client := record.Client{Program: s.program, Site: site, Patience: s.patience, Log: log}
	if s.shape.Gateways > 0 {
		prove = withGateway(prove)
	}
	verdict, err := prove(ctx, client)
	return verdict, errors.Join(err, log.Close())
}

func withGateway(prove proof) proof {
	return func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
		keys, err := os.MkdirTemp("", "chaos-keys-")
		if err != nil {
			return nil, err
		}
		defer os.RemoveAll(keys)
		if client, err = client.Gateway(ctx, keys); err != nil {
			return nil, err
		}
		return prove(ctx, client)
	}
}

// local runs a proof against a new cluster. The record and the cluster's files stay in s.dir.
func (s settings) local(ctx context.Context, prove func(*faults.Cluster) proof) (*audit.Verdict, error) {
	if entries, _ := os.ReadDir(s.dir); len(entries) > 0 {
		return nil, fmt.Errorf("%s is not empty", s.dir)
	}
	var err error
	for _, program := range []*string{&s.program, &s.next, &s.shape.SeaweedFS} {
		if *program, err = locate(*program); err != nil {
			return nil, err
		}
	}
	if s.dir, err = filepath.Abs(s.dir); err != nil {
		return nil, err
	}
	start := faults.Found
	if s.loopback {
		start = faults.Up
	}
	s.shape.Retention = s.clocks.Retention
	cluster, err := start(s.program, filepath.Join(s.dir, "cluster"), s.shape)
	if err != nil {
		return nil, err
	}
	defer cluster.Stop()
	if s.next != "" {
		cluster.UpgradeTo(s.next)
	}
	s.record = filepath.Join(s.dir, "record.jsonl")
	return s.recorded(ctx, cluster.Operator, func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
		client.Gateways = cluster.Gateways()
		return prove(cluster)(ctx, client)
	})
}

// locate returns the absolute path of a program, if one is named.
func locate(program string) (string, error) {
	if program == "" {
		return "", nil
	}
	path, err := exec.LookPath(program)
	if err != nil {
		return "", err
	}
	return filepath.Abs(path)
}

func (s settings) newLoad(client record.Client, sites ...record.Site) *load {
	return &load{
		client: client, sites: sites, programs: []string{s.program, cmp.Or(s.next, s.program)},
		seed: s.seed, clients: s.clients, probers: s.probers, pause: s.pause, retention: s.clocks.Retention,
		retain: s.retain,
	}
}

func (s settings) load(ctx context.Context, client record.Client) (*audit.Verdict, error) {
	timer, cancel := context.WithTimeout(ctx, s.duration)
	defer cancel()
	l := s.newLoad(client, client.Site)
	err := l.until(ctx, timer.Done())
	slog.Info("load ended", "scenarios", l.scenarios.Load(), "record", s.record)
	return nil, err
}

func (s settings) check(ctx context.Context, client record.Client) (*audit.Verdict, error) {
	if err := audit.Collect(ctx, client, s.clients, s.clocks.Retention); err != nil {
		return nil, err
	}
	if s.history {
		time.Sleep(countingTime)
		client.Program, client.Final = cmp.Or(s.next, s.program), true
		if err := askAboutThePast(ctx, client); err != nil {
			return nil, err
		}
	}
	events, err := client.Log.Events()
	if err != nil {
		return nil, err
	}
	return audit.Judge(events, s.clocks), nil
}

// run is load, faults and check on a new cluster. The check is made without as many nodes as may be lost.
func (s settings) run(ctx context.Context) (*audit.Verdict, error) {
	kinds := faults.Kinds(s.loopback, s.shape.Zones > 0)
	for _, kind := range s.faults {
		if !slices.Contains(kinds, kind) {
			return nil, fmt.Errorf("unknown fault %q: the faults are %v", kind, kinds)
		}
	}
	if s.faults == nil {
		s.faults = slices.DeleteFunc(kinds, func(kind string) bool { return slices.Contains(faults.Mounting, kind) })
	}
	if s.shape.Schedulers < 3 || s.shape.Caches < 3 || s.shape.Builders < 2 {
		return nil, errors.New("to survive a fault, a cluster needs 3 schedulers, 3 caches and 2 builders")
	}
	if zones := s.shape.Zones; zones != 0 && (zones < 3 || s.shape.Caches < 2*zones) {
		return nil, errors.New("to survive the loss of a zone, a cluster needs 3 or more, with 2 caches in each")
	}
	if s.shape.SeaweedFS != "" && (s.loopback || s.clocks.Retention == 0) {
		return nil, errors.New("--seaweedfs needs a private network and a short --retention")
	}
	if s.mirror && (!s.loopback || s.next != "") {
		return nil, errors.New("--mirror needs --loopback, and no upgrade")
	}
	if s.history && s.clocks.Retention > 0 {
		return nil, errors.New("--history needs the whole run to be remembered, and so takes no --retention")
	}
	if s.retain > s.clocks.Retention {
		return nil, errors.New("--retain needs a --retention that is no shorter")
	}
	if s.loopback && (s.shape.Lifetime > 0 || s.nonVoters > 0) {
		return nil, errors.New("a cluster on loopback takes neither --lifetime nor --non-voters")
	}
	return s.local(ctx, func(cluster *faults.Cluster) proof {
		return func(ctx context.Context, client record.Client) (*audit.Verdict, error) {
			schedule := faults.Schedule{Cluster: cluster, Client: client, Seed: s.seed, Kinds: s.faults}
			if err := schedule.Ready(ctx, s.nonVoters); err != nil {
				return nil, err
			}
			group, running := errgroup.WithContext(ctx)
			if s.sharedSteps > 0 {
				if err := share(ctx, client, s.sharedSteps); err != nil {
					return nil, err
				}
				group.Go(func() error { // another of that width, for the faults to strike
					_, err := client.Submit(running, newFan(s.sharedSteps))
					return err
				})
			}
			calm, recovered := make(chan struct{}), false
			l := s.newLoad(client, cluster.Users...)
			l.bucket, l.again, l.history, l.upgraded = cluster.Bucket, s.again, s.history, cluster.Upgraded
			if s.mirror {
				stop, err := l.startMirror(ctx)
				if err != nil {
					return nil, err
				}
				defer stop()
			}
			group.Go(func() error { return l.until(running, calm) })
			group.Go(func() (err error) {
				defer close(calm)
				recovered, err = schedule.Run(running, s.duration)
				return err
			})
			err := group.Wait()
			if err == nil && recovered {
				err = schedule.Maim(ctx)
			}
			if err != nil {
				return nil, err
			}
			return s.check(ctx, client)
		}
	})
}
