package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	mathrand "math/rand/v2"
	"os"
	"path/filepath"
	"slices"

	"github.com/quarrylabs/quarry/internal/fakerepo"
	"github.com/quarrylabs/quarry/internal/fakerepo/runner"
)

// A watch is how a client follows its build.
type watch int

const (
	unwatched  watch = iota
	byEvents         // with --key and --events, as CI does
	atTerminal       // which shows progress
)

// watchAs sets how jobs are watched: an equal part in each of those ways. It draws which, since a driver takes every
// nth job and every 50th commit has a core edit.
func (b *benchmark) watchAs(jobs []*job, ways ...watch) []*job {
	if b.unwatched {
		return jobs
	}
	for i, place := range mathrand.New(mathrand.NewPCG(b.settings.Seed, 6)).Perm(len(jobs)) {
		jobs[place].watch = ways[i%len(ways)]
	}
	return jobs
}

// runClient builds a job with the real command. In a Day, the clients of one driver share a home, and so whatever
// tables of digests a machine keeps. In other workloads each remembers nothing.
func (m *monorepo) runClient(ctx context.Context, j *job, checkout *fakerepo.Checkout) (runner.Build, error) {
	client, flags := m.newClient(), slices.Clone(j.flags)
	if m.ownsFiles() {
		client.Home = filepath.Join(m.dir, "home")
	}
	if j.user != "" {
		flags = append(flags, "--user", j.user)
	}
	if j.batch {
		flags = append(flags, "--priority", "batch")
	}
	if client.Terminal = j.watch == atTerminal; j.watch != byEvents {
		return m.build(ctx, client, checkout.Recipe(), flags...)
	}
	file := m.newPath("events")
	build, err := m.build(ctx, client, checkout.Recipe(), append(flags, "--key", rand.Text(), "--events", file)...)
	events, unread := os.ReadFile(file)
	if err == nil && !bytes.Contains(events, []byte(`"build_ended"`)) {
		err = errors.Join(errors.New("its events do not tell of its end"), unread)
	}
	_ = os.Remove(file) // or it goes with the scratch directory
	return build, err
}
