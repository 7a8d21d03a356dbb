package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"
)

// In the short cache, the retention time stands for a week, and each of its builds stores bytes that no other has.
const (
	// ciPerEngineer is how many bytes CI stores for each that all engineers together do.
	ciPerEngineer = 4
	engineers     = 9
	// engineersBytes is what one build of an engineer's stores.
	engineersBytes = 256 << 10
	// floodSteps is how many steps a build of the flood has, each of which stores as much as a build of CI's.
	floodSteps = 32
	// A blob stays for up to ten sevenths of the retention time.
	heldWeeks = 10.0 / 7
)

// A tenant is one kind of user of the short cache, and what became of its builds.
type tenant struct {
	name  string
	steps int
	bytes int // of each step
	flags []string

	mu                         sync.Mutex
	succeeded, refused, failed int
}

// runShortCache gives the cache half of the room that a week of engineers' and CI's builds needs. CI keeps its builds
// for a day. Once the first week's builds are being collected, one more user submits as fast as the cluster lets it.
func runShortCache(ctx context.Context, b *benchmark) error {
	if b.farm.startedIn == 0 || b.retention == 0 {
		return errors.New("the short cache needs a --retention, and starts a cluster of its own: unset QUARRY_CONFIG")
	}
	const ciBytes = ciPerEngineer * engineersBytes
	held := time.Duration(heldWeeks * float64(b.retention))
	needed := int64(b.rate * held.Seconds() * (engineersBytes + ciBytes))
	if err := b.shrinkCaches(ctx, needed/2); err != nil {
		return err
	}
	b.printf("a week needs %d MiB, and each cache node has %d\n", needed>>20, needed>>21)
	day := max(b.retention/7, time.Second)
	people := &tenant{name: "engineer", steps: 1, bytes: engineersBytes}
	ci := &tenant{name: "ci", steps: 1, bytes: ciBytes, flags: []string{"--priority", "batch", "--retain", day.String()}}
	flood := &tenant{name: "flood", steps: floodSteps, bytes: ciBytes}

	var builds sync.WaitGroup
	var failure error
	var once sync.Once
	submit := func(t *tenant, user string) {
		if err := b.storeFor(ctx, t, user); err != nil {
			once.Do(func() { failure = err })
		}
	}
	start := time.Now()
	builds.Go(func() {
		for err := sleep(ctx, held); err == nil && time.Since(start) < 2*held; err = sleep(ctx, 100*time.Millisecond) {
			submit(flood, flood.name)
		}
	})
	for i := range int(b.rate * 2 * held.Seconds()) {
		if sleep(ctx, time.Duration(float64(i)/b.rate*float64(time.Second))-time.Since(start)) != nil {
			break
		}
		builds.Go(func() { submit(people, fmt.Sprint(people.name, "-", i%engineers)) })
		builds.Go(func() { submit(ci, ci.name) })
	}
	if builds.Wait(); failure != nil || ctx.Err() != nil {
		return errors.Join(failure, ctx.Err())
	}
	for _, t := range []*tenant{people, ci, flood} {
		b.printf("  %s: %d builds succeeded, %d were refused, and %d failed for lack of room\n",
			t.name, t.succeeded, t.refused, t.failed)
	}
	b.printf("short cache: %d of %d engineers' builds were refused or failed\n",
		people.refused+people.failed, people.refused+people.failed+people.succeeded)
	return nil
}

// storeFor builds one of a tenant's recipes, and counts how that ends. Any other end is an error.
func (b *benchmark) storeFor(ctx context.Context, t *tenant, user string) error {
	path := b.newPath("recipe") + ".json"
	steps, outputs := map[string]listedStep{}, map[string]string{}
	for i := range t.steps {
		name := fmt.Sprint("s", i)
		script := fmt.Sprintf("head -c %d /dev/urandom >out # %s %s", t.bytes, filepath.Base(path), name)
		steps[name] = listedStep{map[string]string{}, []string{"sh", "-c", script}, map[string]string{"out": "out"}}
		outputs[name] = name + "^out"
	}
	text, err := json.Marshal(map[string]any{"steps": steps, "outputs": outputs})
	if err = errors.Join(err, os.WriteFile(path, text, 0o644)); err != nil {
		return err
	}
	build, err := b.build(ctx, b.farm.observer, path, slices.Concat(t.flags, []string{"--user", user, "--no-retry"})...)
	t.mu.Lock()
	defer t.mu.Unlock()
	switch {
	case err == nil:
		t.succeeded++
	case build.State == "refused":
		t.refused++
	case build.Failure.Name == "cache_unavailable":
		t.failed++
	default:
		return err
	}
	return nil
}

// shrinkCaches starts each cache node again, with its data on a tmpfs of that size which only it sees.
func (b *benchmark) shrinkCaches(ctx context.Context, size int64) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	script := fmt.Sprintf(`cd "$0"; mount -t tmpfs -o size=%d disk "$0"; cp -a . "$0"; exec "$@"`, size)
	for i := range b.farm.nodes {
		node := &b.farm.nodes[i]
		if node.Role != "cache" {
			continue
		}
		node.signal(syscall.SIGTERM)
		if err := node.awaitEnd(ctx); err != nil {
			return err
		}
		onTmpfs := *node
		onTmpfs.Argv = slices.Concat([]string{"unshare", "-rm", "sh", "-ec", script, node.Dir}, node.Argv)
		err := b.farm.start(&onTmpfs)
		for node.PID = onTmpfs.PID; err == nil && get(ctx, "http://"+node.Monitor+"/ready") != nil; {
			if err = sleep(ctx, 50*time.Millisecond); !node.exists() {
				err = fmt.Errorf("%s did not start on a tmpfs: see %s", node.Name, node.Log)
			}
		}
		if err != nil {
			return err
		}
	}
	return nil
}
