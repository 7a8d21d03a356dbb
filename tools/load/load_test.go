package main

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/oracle"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// TestOnARealCluster runs small workloads, which check their own results.
func TestOnARealCluster(t *testing.T) {
	t.Setenv("QUARRY_CONFIG", "")
	b := &benchmark{dir: t.TempDir()}
	quarry, err := b.program(t.Context(), "", "cmd/quarry")
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct{ args, want string }{
		{"main --steps 70", "comment edit: ran 2 of"},
		{"day --steps 70 --builds 6 --rate 20 --checkouts 2 --lag 2 --page-in",
			"3 builds had a key and followed events, and 3 showed"},
		{"small-day --steps 70 --builds 3 --rate 20 --linked", "sources × 1, packaged inputs × 3"},
		{"capacity --steps 70 --builds 2 --rates 40,20 --checkouts 2", "day at 20 builds/s"},
		{"day --steps 70 --builds 2 --rate 20 --onlookers", "calls of why and logs"},
		{"small-hard-day --steps 40 --builds 6 --rate 20 --builders 5", "2 zones are left"},
		{"stand-in-day --steps 400 --builds 6 --rate 20 --lag 2", "day at 20 builds/s, with stand-ins"},
		{"busy-day --steps 70 --builds 4 --rate 20", "2 builds of CI"},
		{"stand-in-busy-day --steps 400 --builds 4 --rate 20", "busy day at 20 builds/s, with stand-ins"},
		{"merge-queue --steps 70 --builds 3 --rate 20 --lag 2", "6 builds in"},
		{"stand-in-merge-queue --steps 400 --builds 3 --rate 20 --speculate", "merge queue at 20 builds/s, with stand-ins"},
		{"stand-in-part --steps 800 --builds 6 --part 0.5", "1 builders with 4 slots"},
		{"stand-in-capacity --steps 400 --builds 2 --rates 40", "capacity, with stand-ins"},
		{"stand-in-overload --steps 400 --builds 12 --rate 10", "overload at 20 builds/s, with stand-ins"},
		{"stand-in-rebuilds --steps 400 --builds 5 --rate 1 --fault kill-follower --fault-after 1ms",
			"steps started again"},
		{"stand-in-shares --steps 400 --builds 3 --time-scale 0.02 --window 1s --tolerance 1", `its loop "ledger"`},
		{"straggler --steps 40 --builds 1", "the slow builder started"},
		{"batch --steps 40 --builds 1", "batch steps started meanwhile"},
		{"warm-storm --steps 70 --builds 2 --explain-for 10m", "s: configure on builder-"},
		{"in-flight --steps 70 --builds 8 --fault restart-schedulers", "sampled builds were evaluated again"},
		{"evaluation --steps 120 --builds 3", "builds a second"},
		{"headers --steps 5", "ran 0 of 5 steps"},
		{"flat --steps 5", "ran 0 of 5 steps"},
		{"short-cache --retention 5s --rate 6", "engineers' builds were refused or failed"},
		{"chain --steps 5", "ran 5 of 5 steps"},
		{"interfaces --steps 5", "a recipe of 50 steps"},
	} {
		t.Run(c.args, func(t *testing.T) {
			scratch := t.TempDir()
			var out strings.Builder
			command := newRootCommand()
			command.SetOut(&out)
			command.SetArgs(append([]string{"--quarry", quarry, "--dir", scratch, "--seed=1", "--builders=2",
				"--slots=4", "--time-scale=0"}, strings.Fields(c.args)...))
			if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), c.want) {
				t.Fatalf("want %q, got %v after:\n%s", c.want, err, &out)
			}
			if left, _ := os.ReadDir(scratch); len(left) > 0 {
				t.Errorf("it left %v behind", left)
			}
		})
	}
}

func TestAKeptCheckoutServesOnlyItsOwnCommit(t *testing.T) {
	b := &benchmark{dir: t.TempDir(), shape: shape{steps: 40, checkoutsDir: t.TempDir() + "/kept"}}
	b.tool = "load_test.go" // any file
	keep := func(seed uint64, revision uint32) string {
		m := &monorepo{benchmark: b, repo: b.newRepo(seed)}
		var err error
		if m.base, err = m.repo.Checkout(b.newPath("base"), b.tool); err != nil {
			t.Fatal(err)
		}
		commit := fakerepo.Commit(nil).With(fakerepo.Edit{Revision: revision})
		checkout, err := m.keptCheckout(commit)
		if err != nil {
			t.Fatal(err)
		}
		for i, file := range m.repo.Files {
			if text, _ := os.ReadFile(checkout.Path(file.Path)); string(text) != string(m.repo.Content(i, commit[i])) {
				t.Fatalf("%s is not that of seed %d and revision %d", file.Path, seed, revision)
			}
		}
		return checkout.Recipe()
	}
	if first := keep(1, 1); keep(1, 1) != first || keep(1, 2) == first || keep(2, 1) == first {
		t.Error("a checkout must be used again for the same seed and commit, and for no other")
	}
}

// TestSeveralDrivers has two drivers share a workload. Each checks all the builds, and the count of executions.
func TestSeveralDrivers(t *testing.T) {
	b := &benchmark{dir: t.TempDir(), options: options{builders: 2, slots: 4, timeout: time.Minute}}
	t.Setenv("QUARRY_CONFIG", "")
	var err error
	if b.quarry, err = b.program(t.Context(), "", "cmd/quarry"); err != nil {
		t.Fatal(err)
	}
	f, err := b.openFarm(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = f.stop() }()
	t.Setenv("QUARRY_CONFIG", f.config)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()

	command := newRootCommand()
	command.SetArgs([]string{"stand-in-actions", "--quarry", b.quarry, "--dir", b.dir})
	if err := command.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(err), "a cluster without builders") {
		t.Errorf("stand-ins must not join real builders, but got %v", err)
	}
	for want, seeds := range map[string][]string{"5 builds in": {"1", "1"}, "joining the drivers": {"1", "2"}} {
		var members sync.WaitGroup
		for member, seed := range seeds {
			members.Go(func() {
				var out strings.Builder
				command := newRootCommand()
				command.SetOut(&out)
				command.SetArgs([]string{"warm-storm", "--steps=70", "--builds=5", "--time-scale=0", "--quarry", b.quarry, "--dir", b.dir,
					"--seed", seed, "--drivers", listener.Addr().String(), "--members=2", "--member", strconv.Itoa(member)})
				if err := command.ExecuteContext(t.Context()); !strings.Contains(fmt.Sprint(&out, err), want) {
					t.Errorf("member %d: want %q, got %v after:\n%s", member, want, err, &out)
				}
			})
		}
		members.Wait()
	}
}

// TestStandInsOfSeveralDrivers has each driver's builders configure commits that the other has stored.
func TestStandInsOfSeveralDrivers(t *testing.T) {
	b := &benchmark{dir: t.TempDir(), options: options{slots: 1, timeout: time.Minute}}
	var err error
	if b.quarry, err = b.program(t.Context(), "", "cmd/quarry"); err != nil {
		t.Fatal(err)
	}
	dir := b.newPath("farm")
	stop, err := b.up(t.Context(), dir)
	if err != nil {
		t.Fatal(err)
	}
	defer func() { _ = stop() }()
	t.Setenv("QUARRY_CONFIG", dir+"/client.json")
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	_ = listener.Close()
	var members sync.WaitGroup
	for member := range 2 {
		members.Go(func() {
			var out strings.Builder
			command := newRootCommand()
			command.SetOut(&out)
			command.SetArgs([]string{"stand-in-day", "--steps=400", "--builds=8", "--time-scale=0", "--builders=3",
				"--seed=1", "--quarry", b.quarry, "--dir", b.dir, "--targets", dir + "/targets.json",
				"--drivers", listener.Addr().String(), "--members=2", "--member", strconv.Itoa(member)})
			if err := command.ExecuteContext(t.Context()); err != nil || !strings.Contains(out.String(), "8 builds in") {
				t.Errorf("member %d: got %v after:\n%s", member, err, &out)
			}
		})
	}
	members.Wait()
}

func TestGates(t *testing.T) {
	build := func(digest string, err error) []*job {
		return []*job{{err: err, build: runner.Build{Outputs: runner.Outputs{"app": {Digest: digest, Kind: "file"}}},
			forecast: oracle.Forecast{Outputs: map[string]string{"app": "right"}}}}
	}
	cancelled := func(rival *job) []*job {
		j := &job{err: errors.New("cancelled"), rival: rival}
		j.build.Failure.Name, j.build.End = "cancelled", time.Now()
		return []*job{j}
	}
	if err := (&round{jobs: cancelled(&job{})}).gates(); err != nil {
		t.Errorf("a superseded build is allowed, but got %v", err)
	}
	for _, rival := range []*job{nil, cancelled(nil)[0], {start: time.Now().Add(time.Hour)}} {
		if (&round{jobs: cancelled(rival)}).gates() == nil {
			t.Errorf("a build may not be cancelled for the rival %+v", rival)
		}
	}
	for want, r := range map[string]round{
		"1 executions": {jobs: build("right", nil), executions: 1, needed: 2, speculate: true},
		"1 wrong":      {jobs: build("wrong", nil), faults: []string{"kill-cache"}},
		"1 failed":     {jobs: build("right", errors.New("exit status 1"))},
		"1 unfinished": {jobs: build("right", context.DeadlineExceeded)},
		"3 executions": {jobs: build("right", nil), executions: 3, needed: 2},
	} {
		if err := r.gates(); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("want a missed gate with %q, got %v", want, err)
		}
	}
	rerun := round{jobs: build("right", nil), executions: 3, needed: 2, faults: []string{"kill-builder"}}
	if err := rerun.gates(); err != nil {
		t.Errorf("a rerun after a fault is allowed, but got %v", err)
	}
}
