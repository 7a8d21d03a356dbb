package main

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/bits"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// coreEdits returns commits that each rebuild everything, and share next to no step.
func (m *monorepo) coreEdits() []fakerepo.Commit {
	commits := make([]fakerepo.Commit, m.builds)
	for i := range commits {
		commits[i] = commits[i].With(
			fakerepo.Edit{File: m.repo.First(fakerepo.CoreHeader), Revision: uint32(i + 1)},
			fakerepo.Edit{File: m.repo.First(fakerepo.RevisionFile), Revision: uint32(i + 1)})
	}
	return commits
}

// runRebuilds is the best case of dispatch and the ledger: large batches of steps that one build wants.
func runRebuilds(ctx context.Context, b *benchmark) error {
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	jobs := b.arrivals(m.coreEdits())
	for i, j := range jobs { // so few arrivals by chance would offer another rate in each window
		j.due = time.Duration(float64(i) / b.rate * float64(time.Second))
	}
	r, err := m.measure(ctx, jobs, 0)
	if err == nil && r.window.whole() {
		b.printf("only rebuilds%s: %.0f steps a second\n", b.farm.label(), r.window.stepsPerSecond())
	}
	return err
}

// runShares has users ask at once for far more than the farm has. They send 1, 1, 2, 4 and so on of the builds.
func runShares(ctx context.Context, b *benchmark) error {
	if b.builds < 2 || b.users == 0 {
		return errors.New("shares need at least 2 builds, and a credential that may act for others")
	}
	m, err := b.newDay(ctx)
	if err != nil {
		return err
	}
	jobs := b.arrivals(m.coreEdits())
	for i, j := range jobs {
		j.user = fmt.Sprint("user", bits.Len(uint(i)))
	}
	if _, err := m.measure(ctx, jobs, 0); err != nil || b.member > 0 {
		return err
	}
	planned, users := m.oracle.Steps(), make([][]holding, bits.Len(uint(len(jobs)-1))+1)
	for i, j := range jobs {
		steps, err := b.farm.observer.Steps(ctx, j.build.ID)
		if err != nil {
			return err
		}
		for _, step := range steps {
			if own := planned[step.Name]; own != nil && step.How == "ran" {
				from, user := step.Started.Sub(j.start), bits.Len(uint(i))
				users[user] = append(users[user], holding{from, from + own.Duration, own.Verb == plan.Compile})
			}
		}
	}
	from, to := contested(users, b.farm.slots)
	if to-from < b.shareWindow {
		return fmt.Errorf("all users had steps waiting for only %v, and --window is %v: raise --steps or --time-scale",
			max(to-from, 0).Round(time.Millisecond), b.shareWindow)
	}
	least, most := shareRange(users, from, to, b.shareWindow)
	b.printf("  %d users had steps waiting from %.1f s to %.1f s\n", len(users), from.Seconds(), to.Seconds())
	verdict := fmt.Sprintf("over any %v, each user held %.3f to %.3f of a fair share", b.shareWindow, least, most)
	if !(least >= 1-b.tolerance && most <= 1+b.tolerance) {
		return errors.New("gate missed: " + verdict)
	}
	b.printf("shares%s: %s\n", b.farm.label(), verdict)
	return nil
}

// A holding is a step's time in a slot.
type holding struct {
	from, to time.Duration
	compile  bool // so it was ready as soon as its build had been configured
}

// contested returns the time in which every user had a share's worth of compiles waiting. Steps are not stopped for
// fairness at once, so it begins when those have ended that started before the last user came.
func contested(users [][]holding, slots int) (from, to time.Duration) {
	var lastCame time.Duration
	to = math.MaxInt64
	for _, holdings := range users {
		var starts []time.Duration
		for _, h := range holdings {
			if h.compile {
				starts = append(starts, h.from)
			}
		}
		share := (slots + len(users) - 1) / len(users)
		if slices.Sort(starts); len(starts) < share {
			return 0, 0
		}
		lastCame, to = max(lastCame, starts[0]), min(to, starts[len(starts)-share])
	}
	for _, h := range slices.Concat(users...) {
		if h.from <= lastCame {
			from = max(from, h.to)
		}
	}
	return from, to
}

// shareRange returns the least and the most slot time that a user had in any window, as parts of the users' mean.
func shareRange(users [][]holding, from, to, window time.Duration) (least, most float64) {
	least, most = 1, 1
	for begin := from; begin+window <= to; begin += max(window/10, 1) {
		held, all := make([]float64, len(users)), 0.0
		for user, holdings := range users {
			for _, h := range holdings {
				held[user] += max(0, min(h.to, begin+window)-max(h.from, begin)).Seconds()
			}
			all += held[user]
		}
		if mean := all / float64(len(users)); mean > 0 {
			least, most = min(least, slices.Min(held)/mean), max(most, slices.Max(held)/mean)
		}
	}
	return least, most
}

// runActionStandIns measures nothing itself. It lets tools/gatewayload measure without processes.
func runActionStandIns(ctx context.Context, b *benchmark) error {
	if b.farm.startedIn > 0 {
		return errors.New("set QUARRY_CONFIG to the cluster that the stand-ins are to join")
	}
	b.printf("ready: the stand-ins take actions until this command is stopped\n")
	<-ctx.Done()
	return nil
}
