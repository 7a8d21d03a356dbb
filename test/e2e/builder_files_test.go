package e2e_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func needFuse(t *testing.T) {
	if err := unix.Access("/dev/fuse", unix.R_OK|unix.W_OK); err != nil {
		t.Skipf("/dev/fuse: %v", err)
	}
}

// bulk is too large to be copied for one step.
var bulk = strings.Repeat("good\n", 2<<20)

// harmPacks runs a command on each of a builder's packs, once they hold bulk.
func harmPacks(t *testing.T, w *harness.Workspace, builder *harness.Node, command string) {
	t.Helper()
	find := fmt.Sprintf("find '%s' -path '*/blobs/*' -type f ", builder.Dir)
	harness.Await(t, "the inputs to arrive", func() bool { return len(w.Shell(find+"-exec cat {} +")) >= len(bulk) })
	w.Shell(find + fmt.Sprintf(`-exec sh -ec '%s' {} \;`, command))
}

// rot moves no time, and keeps the size.
const rot = `touch -r "$0" times; tr -c X X <"$0" >rotten
	dd if=rotten of="$0" conv=notrunc status=none; touch -r times "$0"`

func TestDamageUnderARunningStepGivesNoWrongAnswer(t *testing.T) {
	for name, harm := range map[string]string{
		"rotten": rot, "truncated": `truncate -s0 "$0"`, "deleted": `rm "$0"`, "the directory, emptied": "true",
	} {
		t.Run(name, func(t *testing.T) {
			builder, w := alone(t)
			var want strings.Builder
			for i := range 10 {
				w.Write(fmt.Sprint("src/f", i), fmt.Sprintln(i))
				fmt.Fprintln(&want, i)
			}
			w.Write("bulk", bulk)
			gate := harness.NewGate(t)
			s := shell(gate.Then("cat src/* bulk >out || true"), inputs{"src": "./src", "bulk": "./bulk"})
			id := w.Detach(w.WriteRecipe("build.json", only(s)))
			gate.AwaitArrival()
			if harmPacks(t, w, builder, harm); harm == "true" {
				w.Shell(fmt.Sprintf("find '%s' -mindepth 1 -delete || true", builder.Dir)) // it may go meanwhile
			}
			equal(t, "digest", finish(t, w, gate, id).Outputs["out"].Digest, harness.Digest(want.String()+bulk))
		})
	}
}

func TestRotBetweenStepsGivesNoWrongAnswerAndSpoilsNoOther(t *testing.T) {
	builder, w := alone(t)
	w.Write("bulk", bulk)
	w.Write("small", "good\n")
	earlier := w.WriteRecipe("earlier.json", only(shell("ls >out", inputs{"bulk": "./bulk"})))
	w.Build(earlier)
	textOf(w, only(shell("wc -c <small >out", inputs{"small": "./small"})))
	harmPacks(t, w, builder, rot)
	for name, want := range map[string]string{"small": "good\n", "bulk": bulk} {
		build := w.Build(w.WriteRecipe("build.json", only(shell("cat in >out", inputs{"in": "./" + name}))))
		equal(t, name, build.Outputs["out"].Digest, harness.Digest(want))
	}
	equal(t, "an earlier step", history(w, w.Build(earlier).ID), "only:cached")
}

// readerAtTheGate returns the build of a step that passes over a failed read.
func readerAtTheGate(w *harness.Workspace, gate *harness.Gate, timeout time.Duration) string {
	w.Write("bulk", bulk)
	s := shell(gate.Then("cat bulk >out || true"), inputs{"bulk": "./bulk"})
	s.Timeout = timeout.String()
	return w.Detach(w.WriteRecipe("build.json", only(s)))
}

func TestAStalledCachesTimeIsNotTheSteps(t *testing.T) {
	needFuse(t)
	cluster, w := onOwn(t, small()...)
	var id string
	outlastsAStall(t, w, func(gate *harness.Gate, timeout time.Duration) (string, time.Duration) {
		if id = readerAtTheGate(w, gate, timeout); !arrives(t, w, gate, id) {
			return id, 0
		}
		harmPacks(t, w, cluster.Role("builder")[0], rot)
		return id, stopWhilePassing(t, cluster.Role("cache")[0], gate, timeout+time.Second)
	})
	equal(t, "digest", w.Wait(id).Outputs["out"].Digest, harness.Digest(bulk))
}

func TestAReadThatFailsVoidsTheRun(t *testing.T) {
	needFuse(t)
	cluster, w := onOwn(t, small()...)
	cache, gate := cluster.Role("cache")[0], harness.NewGate(t)
	id := readerAtTheGate(w, gate, time.Hour)
	gate.AwaitArrival()
	harmPacks(t, w, cluster.Role("builder")[0], rot)
	cache.Signal(t, syscall.SIGSTOP)
	defer cache.Signal(t, syscall.SIGCONT)
	gate.Open()
	w.WaitFails("cache_unavailable", id)
	equal(t, "the trace", w.JSON(0, "trace", "--all").Stdout, "")
}

func TestABuilderThatIsKilledDuringAReadLeavesNothing(t *testing.T) {
	needFuse(t)
	cluster, w := onOwn(t, small()...)
	builder, gate := cluster.Role("builder")[0], harness.NewGate(t)
	w.Write("bulk", bulk)
	w.Detach(w.WriteRecipe("build.json", only(shell(gate.Then("cat bulk >out"), inputs{"bulk": "./bulk"}))))
	cache := cluster.Role("cache")[0]
	defer cache.Signal(t, syscall.SIGCONT)
	var below []int
	isReading := func() bool {
		below = nil
		for _, word := range strings.Fields(w.Shell(fmt.Sprintf(
			`f() { for p in $(cat /proc/$1/task/*/children); do echo $p; f $p; done; }
			f %d 2>/dev/null || true`, builder.PID))) {
			pid, _ := strconv.Atoi(word)
			below = append(below, pid)
		}
		return slices.ContainsFunc(below, func(pid int) bool {
			stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
			return strings.Contains(string(stat), " (cat) D ")
		})
	}
	givenUp := func() int {
		log, _ := os.ReadFile(builder.Log)
		return strings.Count(string(log), "waited too long")
	}
	for misses := 0; ; misses++ { // the builder ends such a read after a second, which a busy test can miss
		if misses == 5 {
			t.Fatal("the step was never seen in its read")
		}
		gate.AwaitArrival()
		harmPacks(t, w, builder, rot)
		cache.Signal(t, syscall.SIGSTOP)
		missed := givenUp()
		gate.Open()
		harness.Await(t, "the step to read", func() bool { return isReading() || givenUp() > missed })
		if builder.Signal(t, syscall.SIGSTOP); isReading() {
			break
		}
		builder.Signal(t, syscall.SIGCONT)
		harness.Await(t, "the read to be given up", func() bool { return givenUp() > missed })
		cache.Signal(t, syscall.SIGCONT)
	}
	mounts, err := os.ReadFile(fmt.Sprintf("/proc/%d/mountinfo", builder.PID))
	if harness.Check(t, err); strings.Contains(string(mounts), builder.Dir) ||
		strings.Contains(string(mounts), " fuse quarry ") {
		t.Errorf("the builder has a path to its own mount:\n%s", mounts)
	}
	builder.Kill(t)
	for _, pid := range below {
		harness.AwaitDeath(t, pid)
	}
}

// withSystemFile gives a cluster a builder whose /usr/local/share/file is the file at the returned path.
func withSystemFile(t *testing.T) (w *harness.Workspace, path string) {
	needFuse(t)
	cluster, w := onOwn(t, small("--slots=4")...)
	path = w.Path(w.Write("share/file", "old\n"))
	harness.Check(t, errors.Join(os.Chmod(path, 0o644), os.Chmod(w.Path("share"), 0o755)))
	restartUnshared(t, cluster, `mount --bind "$0" /usr/local/share`, w.Path("share"))
	cluster.AwaitSynced(t)
	return w, path
}

func TestASystemFileThatChangesUnheardIsNeverReadUnderTheOldImage(t *testing.T) {
	w, path := withSystemFile(t)
	file, err := os.OpenFile(path, os.O_RDWR, 0)
	harness.Check(t, err)
	defer file.Close()
	mapping, err := unix.Mmap(int(file.Fd()), 0, 3, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED)
	harness.Check(t, err)
	defer func() { _ = unix.Munmap(mapping) }()
	other := w.WriteRecipe("other.json", only(shell("touch out", nil)))
	before := w.Steps(w.Build(other).ID)[0].ID
	copy(mapping, "new")
	equal(t, "text", textOf(w, only(shell("cat /usr/local/share/file >out || true", nil))), "new\n")
	if w.Steps(w.Build(other).ID)[0].ID == before {
		t.Error("the new text was read under the old image")
	}
}

func TestSystemFilesHaveFixedTimesAndPrivateLocks(t *testing.T) {
	w, path := withSystemFile(t)
	gate := harness.NewGate(t)
	locker := shell("exec 9</usr/local/share/file; flock 9; "+gate.Then("touch out"), nil)
	holder := w.Detach(w.WriteRecipe("holder.json", only(locker)))
	gate.AwaitArrival()
	file, err := os.Open(path)
	harness.Check(t, err)
	defer file.Close()
	harness.Check(t, unix.Flock(int(file.Fd()), unix.LOCK_EX|unix.LOCK_NB))
	script := `f=/usr/local/share/file; { stat -c '%X %Y' $f; flock -n $f echo free || echo busy; } >out`
	equal(t, "seen", textOf(w, only(shell(script, nil))), "946684800 946684800\nfree\n")
	finish(t, w, gate, holder)
}

func TestPythonFindsItsBytecodeFresh(t *testing.T) {
	testkit.Need(t, "/usr/bin/python3")
	w := onShared(t)
	const script = `/usr/bin/python3 -B -v -c 'import json, argparse' 2>&1 | grep -c 'pyc matches' >out || true`
	w.Shell(script)
	equal(t, "fresh modules", textOf(w, only(shell(script, nil))), w.Read("out"))
}
