package execute

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/steplog"
	"github.com/quarrylabs/quarry/internal/testkit"
)

// walk calls visit with all that lies in the builder's directory.
func (r *rig) walk(visit func(path string, entry fs.DirEntry)) {
	_ = filepath.WalkDir(r.config.Dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil {
			visit(path, entry)
		}
		return nil
	})
}

func (r *rig) addEverywhere(name string) {
	r.walk(func(path string, entry fs.DirEntry) {
		if entry.IsDir() {
			_ = os.WriteFile(path+"/"+name, nil, 0o644)
		}
	})
}

// spoil turns each "good" on the builder's disk into "evil", with the times kept, and returns how many files had one.
func (r *rig) spoil() (spoilt int) {
	r.walk(func(path string, entry fs.DirEntry) {
		data, _ := os.ReadFile(path)
		if info, err := entry.Info(); err == nil && bytes.Contains(data, []byte("good")) {
			file, err := os.OpenFile(path, os.O_WRONLY, 0)
			if err != nil {
				r.Error(err)
				return
			}
			_, err = file.Write(bytes.ReplaceAll(data, []byte("good"), []byte("evil")))
			if err = errors.Join(err, file.Close(), os.Chtimes(path, time.Time{}, info.ModTime())); err != nil {
				r.Error(err)
			}
			spoilt++
		}
	})
	return spoilt
}

// awaitMeddler is a script that prints, and then waits until meddled has let it go on.
const awaitMeddler = `perl -e '$SIG{URG} = sub { $go = 1 }; warn "ready\n"; sleep 1 until $go'; `

func TestNothingOnTheBuildersDiskReachesARunningStep(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for _, tree := range []files{{"d/in": "good"}, overlaid(files{"d/in": "good"})} {
			runs := 0
			meddle := sync.OnceFunc(func() {
				r.spoil()
				r.addEverywhere("added")
				_ = syscall.Kill(process("perl"), syscall.SIGURG)
			})
			hooks := Hooks{Starting: func() { runs++ }, Printed: &steplog.Buffer{Echo: onPrint(meddle)}}
			script := "printf good >part; echo >>d/in; " + awaitMeddler + "{ cat part d/in; find . -name added; } >out"
			if m != guarded && len(tree) > 1 { // where a change to an input takes a second run
				script = "printf good >part; " + awaitMeddler + "{ cat part d/in; echo; find . -name added; } >out"
			}
			attempt, err := r.tryWith(hooks, shell(script, "out"), r.mounts(tree)...)
			if attempt.stage.Space.OnDisk() {
				t.Skip("this kernel keeps an unguarded step's files on disk")
			} else if err != nil || runs != 1 || string(r.bytes(attempt.Outputs[0].Ref)) != "goodgood\n" {
				t.Errorf("after %d runs, got %v, %v", runs, attempt.Outputs, err)
			}
		}
	})
}

func TestADamagedInputIsFetchedAgainOrElseTheRunIsVoid(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		for _, lost := range []bool{false, true} {
			for _, tree := range []files{{}, overlaid(files{})} {
				r := m.newRig(t, 1<<30)
				tree["in"] = strings.Repeat("good", 50_000)
				inputs := r.mounts(tree)
				if err := r.prefetch(inputs...); err != nil || r.spoil() == 0 {
					t.Fatalf("the cache lacks the input: %v", err)
				}
				if lost {
					r.store.Delete(content.Sum([]byte(tree["in"])))
				}
				attempt, err := r.try(shell("cat in >out 2>/dev/null || true", "out"), inputs...)
				if _, missing := errors.AsType[*content.MissingError](err); lost != missing {
					t.Errorf("lost %v: got %v", lost, err)
				} else if !lost && (err != nil || attempt.Outputs[0].Node != r.node(tree["in"])) {
					t.Errorf("got %v, %v", attempt.Outputs, err)
				}
			}
		}
	})
}

// A heldStore answers no fetch until it is opened.
type heldStore struct {
	content.Store
	opened chan struct{}
}

func (s heldStore) Fetch(ctx context.Context, refs []content.Ref, receive func(content.Ref, []byte) error) error {
	select {
	case <-s.opened:
		return s.Store.Fetch(ctx, refs, receive)
	case <-ctx.Done():
		return ctx.Err()
	}
}

func TestAStalledCacheDoesNotCountTowardsATimeout(t *testing.T) {
	opened := make(chan struct{})
	r := mode(*chosenMode).openRig(t, Config{CacheBytes: 1 << 30, Store: heldStore{opened: opened}})
	command := shell("cat in >out", "out")
	command.Timeout = 5 * time.Second
	time.AfterFunc(2*command.Timeout, func() { close(opened) })
	if got := r.text(command, r.mounts(overlaid(files{"in": "late"}))...); got != "late" {
		t.Errorf("got %q", got)
	}
}

func TestAStalledCacheEndsNoTimeLimitOfAStepsOwn(t *testing.T) {
	opened := make(chan struct{})
	r := mode(*chosenMode).openRig(t, Config{CacheBytes: 1 << 30, Store: heldStore{opened: opened}})
	command := shell(`read -r name <which; timeout 5 cat $name >out || echo no >out`, "out")
	inputs := func(which string) []content.Mount {
		tree := overlaid(files{"which": which + "\n", "a/early": "early", "b/late": "late", "c": "c", "d": "d"})
		return r.mounts(tree)
	}
	// The command has read little before, and then turns to what the builder lacks.
	for _, data := range []string{"a/early\n", "b/late\n", "early", "c", "d", overlaid(files{})["bulk"]} {
		r.blobs.Keep([]byte(data))
	}
	first := slices.DeleteFunc(inputs("a/early"), func(input content.Mount) bool { return input.Path == "b/late" })
	if got := r.text(command, first...); got != "early" {
		t.Fatalf("got %q", got)
	}
	time.AfterFunc(7*time.Second, func() { close(opened) })
	runs := 0
	r.starting = func() { runs++ }
	if got := r.text(command, inputs("b/late")...); got != "late" || runs != 1 {
		t.Errorf("got %q after %d runs", got, runs)
	}
}

func TestAStepThatWaitsForTheCacheCanBeStopped(t *testing.T) {
	r := mode(*chosenMode).openRig(t, Config{CacheBytes: 1 << 30, Store: heldStore{opened: make(chan struct{})}})
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	attempt, err := r.Run(
		ctx,
		r.taskOf(shell("cat in >out || true", "out"), r.mounts(overlaid(files{"in": "never"}))),
		Hooks{},
	)
	if attempt.Release(); !errors.Is(err, context.DeadlineExceeded) && !errors.Is(err, context.Canceled) {
		t.Errorf("got %v", err)
	}
}

func TestNoResultOfOneModeServesAnother(t *testing.T) {
	var earlier []content.Digest
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		for _, image := range earlier {
			for _, inputs := range [][]content.Mount{nil, {r.shellImage(t, files{})}} {
				task := r.taskOf(shell(": >out", "out"), inputs)
				if task.Image = image; step.System(image, inputs) == step.System(r.image(), inputs) {
					t.Error("two modes give a step one identity")
				}
				attempt, err := r.Run(t.Context(), task, Hooks{})
				if attempt.Release(); !errors.Is(err, ErrImageChanged) {
					t.Errorf("got %v", err)
				}
			}
		}
		earlier = append(earlier, r.image())
	})
}

func TestAFileThatAVisitorAddsReachesNoStepOnDisk(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		r := m.newRig(t, 1<<30)
		if r.onDisk = true; m == withoutFuse {
			r.requireRefusal(shell(": >out", "out"))
			return
		}
		got := r.meddled(awaitMeddler+"find . /tmp -name added -o -name out >out", func() {
			r.addEverywhere("added")
			_ = syscall.Kill(process("perl"), syscall.SIGURG)
		})
		if got != "./out\n" {
			t.Errorf("the step saw %s", got)
		}
	})
}

func (r *rig) requireRefusal(command step.Command, inputs ...content.Mount) {
	r.Helper()
	_, err := r.try(command, inputs...)
	failure, ok := errors.AsType[*step.Failure](err)
	if !ok || failure.Name != step.LimitExceeded || !strings.Contains(failure.Message, "/dev/fuse") {
		r.Errorf("got %v, want a refusal that names /dev/fuse", err)
	}
}

func TestWithoutFuseInputsThatOutgrowMemoryAreRefused(t *testing.T) {
	r := withoutFuse.openRig(t, Config{CacheBytes: 1 << 30, Limits: sandbox.Limits{MemoryBytes: 32 << 20}})
	for _, r.stager.NoOverlay = range []bool{r.stager.NoOverlay, true} {
		count := shell("wc -c <in >out", "out")
		if got := r.text(count, r.mounts(files{"in": strings.Repeat("x", 20e6)})...); got != "20000000\n" {
			t.Errorf("got %q", got)
		}
		r.requireRefusal(count, r.mounts(files{"in": strings.Repeat("x", 40e6)})...)
	}
}

func TestSystemFilesHaveFixedTimes(t *testing.T) {
	inEachMode(t, func(t *testing.T, m mode) {
		if m == withoutFuse {
			testkit.KnownBug(t, "system-times-and-locks", "the step saw")
		}
		got := m.newRig(t, 1<<30).text(shell("stat -c %Y /usr/bin /usr/bin/env | uniq >out", "out"))
		if got != fmt.Sprintln(sandbox.FixedTime) {
			t.Errorf("the step saw %s", got)
		}
	})
}
