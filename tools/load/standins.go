package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/tools/load/standin"
)

const standInPrefix = "stand-in-"

// A scheduler looks for every output of a build with up to 256 steps, and for those of all hits in a new period of
// retention. It would find that most of a stand-in's do not exist.
const leastStandInSteps = 400

// standIns take the place of a farm's builders and clients. Each driver has its share of both.
type standIns struct {
	*standin.Fleet
	toolchain *standin.Toolchain
	client    *cluster.ClientConfig
}

// addStandIns starts this driver's share of the builders, and returns once those of all drivers are up.
func (b *benchmark) addStandIns(ctx context.Context, f *farm) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	if _, err := f.countStandIns(ctx); err != nil {
		return err
	}
	client, err := cluster.LoadClientConfig(f.config)
	if err != nil {
		return err
	}
	fleet, err := standin.NewFleet(cmp.Or(b.authorityFile, filepath.Join(filepath.Dir(f.config), cluster.AuthorityFile)))
	if err != nil {
		return fmt.Errorf("stand-ins need the cluster's authority, see --authority: %w", err)
	}
	stopFarm := f.stop
	f.stop = func() error { fleet.Close(); return stopFarm() }
	f.standIns = &standIns{fleet, standin.NewToolchain(fleet.Store), client}
	tool := f.standIns.toolchain.Run
	if b.actionTime > 0 {
		if tool, err = standin.ActionTool(ctx, fleet.Store, b.actionTime); err != nil {
			return err
		}
	}
	debug.SetGCPercent(300) // memory is plenty, and this process should not be what is full
	for i := b.drivers.place; i < b.builders; i += b.drivers.size {
		if err := fleet.Add(fmt.Sprint(standInPrefix, i+1), b.slots, tool); err != nil {
			return err
		}
	}
	for {
		up, err := f.countStandIns(ctx)
		if err == nil && up == b.builders {
			return nil
		}
		if err = cmp.Or(err, sleep(ctx, 200*time.Millisecond)); err != nil {
			return fmt.Errorf("waiting for %d stand-ins, of which %d are up: %w", b.builders, up, err)
		}
	}
}

// countStandIns refuses a cluster that has real builders, whose users' steps would go to stand-ins and fail.
func (f *farm) countStandIns(ctx context.Context) (up int, err error) {
	status, err := f.observer.Status(ctx)
	for _, node := range status.Nodes {
		if node.Role == "builder" && node.Up {
			if up++; !strings.HasPrefix(node.Name, standInPrefix) {
				return 0, errors.New("stand-ins need a cluster without builders, and this one has " + node.Name)
			}
		}
	}
	return up, err
}

// prepareStandIns stores the commits of a round, each driver its share, and returns what submits this driver's.
func (m *monorepo) prepareStandIns(ctx context.Context, jobs []*job) (submit func() error, err error) {
	own := m.drivers.share(jobs)
	stored, err := m.sources.Store(ctx, commitsOf(own))
	if err != nil {
		return nil, err
	}
	all, err := exchange(ctx, m.drivers, map[int][]standin.Commit{m.drivers.place: stored})
	for _, commits := range all {
		for _, commit := range commits {
			m.farm.standIns.toolchain.Learn(commit)
		}
	}
	return func() error {
		var running sync.WaitGroup
		for i, j := range own {
			if sleep(ctx, time.Until(j.start)) != nil {
				break
			}
			running.Go(func() {
				ctx, cancel := context.WithCancelCause(ctx) // a deadline would go with each call, as the command's does not
				defer cancel(nil)
				defer time.AfterFunc(m.timeout, func() { cancel(context.DeadlineExceeded) }).Stop()
				j.build, j.err = standin.Build(ctx, m.farm.standIns.client, standin.Request{
					Recipe: m.repo.TopRecipe(), Sources: stored[i].Sources, User: j.user, Batch: j.batch,
					Events: j.watch == byEvents, Progress: j.watch == atTerminal, NoRetry: j.givesUp,
				})
			})
		}
		running.Wait()
		return ctx.Err()
	}, err
}

func commitsOf(jobs []*job) []fakerepo.Commit {
	commits := make([]fakerepo.Commit, len(jobs))
	for i, j := range jobs {
		commits[i] = j.commit
	}
	return commits
}

// stepOutputs returns the digests that the files of the last build's steps must have.
func (m *monorepo) stepOutputs() map[string]map[string]string {
	if m.farm.standIns == nil {
		return m.oracle.StepOutputs()
	}
	return m.oracle.StepOutputsBy(func(path string, key uint64, size int) string {
		return m.farm.standIns.toolchain.Output(path, key, size).Digest.String()
	})
}

// label marks a headline figure that stand-ins gave.
func (f *farm) label() string {
	if f.standIns != nil {
		return ", with stand-ins"
	}
	return ""
}
