package execute

import (
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/builder/guard"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/insight/steplog"
)

func (r *rig) find(pattern string) []string {
	paths, _ := filepath.Glob(r.config.Dir + "/" + pattern)
	if len(paths) == 0 {
		r.Fatalf("nothing matches %s", pattern)
	}
	return paths
}

// lose takes away the kernel's notices that what names.
func (r *rig) lose(what string) {
	if strings.Contains(what, "inotify") {
		r.guard.Close()
	}
	if strings.Contains(what, "fanotify") {
		r.opens.Close()
	}
}

func flip(path string) error {
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	_, err = file.WriteString("!")
	return errors.Join(err, file.Close())
}

func flipAndHide(path string) error {
	var before unix.Stat_t
	return errors.Join(unix.Stat(path, &before), flip(path), unix.UtimesNano(path, []unix.Timespec{before.Atim, before.Mtim}))
}

var harms = map[string]func(string) error{
	"flip": flip, "flip and hide": flipAndHide, "remove": os.Remove,
	"truncate": func(path string) error { return os.Truncate(path, 0) },
	"chmod":    func(path string) error { return os.Chmod(path, 0o755) },
}

func TestNoOutcomeComesFromADamagedInput(t *testing.T) {
	for place, pattern := range map[string]string{"cache": "blobs/*/*", "layer": "l*/src/d1/f7", "delta": "b*/d/loose"} {
		for name, harm := range harms {
			for _, lacks := range []string{"", "inotify", "fanotify", "inotify and fanotify"} {
				if place == "cache" && (name == "remove" || strings.Contains(lacks, "inotify")) {
					continue // the step's own copies are whole
				}
				t.Run(fmt.Sprintf("%s %s without %q", name, place, lacks), func(t *testing.T) {
					r := newRig(t, 1<<30)
					r.lose(lacks)
					inputs := append(r.mounts(files{"loose": "x"}), r.layered())
					r.starting = func() {
						for _, path := range r.find(pattern) {
							if err := harm(path); err != nil {
								t.Error(err)
							}
						}
					}
					if _, err := r.try(shell("cat loose src/d1/f7 >out", "out"), inputs...); !errors.Is(err, guard.ErrDamaged) {
						t.Errorf("got %v", err)
					}
				})
			}
		}
	}
}

// Without inotify nothing hears of harm to a cached file. The step's copy is whole, and no later copy may be wrong.
func TestUnheardDamageToTheCacheReachesNoStep(t *testing.T) {
	for name, harm := range harms {
		for _, lacks := range []string{"inotify", "inotify and fanotify"} {
			t.Run(fmt.Sprintf("%s without %q", name, lacks), func(t *testing.T) {
				r := newRig(t, 1<<30)
				r.lose(lacks)
				inputs := append(r.mounts(files{"loose": "x"}), r.layered())
				r.starting = sync.OnceFunc(func() {
					for _, path := range r.find("blobs/*/*") {
						if err := harm(path); err != nil {
							t.Error(err)
						}
					}
				})
				for range 2 { // each has a delta of its own
					attempt, err := r.try(shell("test ! -x loose; cat loose src/d1/f7 >out", "out"), inputs...)
					if !errors.Is(err, guard.ErrDamaged) && (err != nil || attempt.Outputs[0].Node != r.node("xd7")) {
						t.Errorf("got %v, %v", attempt.Outputs, err)
					}
				}
			})
		}
	}
}

func TestDamageThroughAnotherStepsOutputIsNoticed(t *testing.T) {
	r := newRig(t, 1<<30)
	first, err := r.Run(t.Context(), r.taskOf(shell("echo made >out", "out"), nil), Hooks{Starting: r.starting})
	defer first.Release()
	if err != nil {
		t.Fatal(err)
	}
	first.adopted()
	err = flipAndHide(r.find("b*/u/out")[0])
	if _, got := r.try(copyInputs, content.Mount{Path: "in", Node: first.Outputs[0].Node}, r.layered()); !errors.Is(got, guard.ErrDamaged) {
		t.Errorf("got %v after %v", got, err)
	}
}

func TestAnotherStepsOutputSharesNoBytesWithAStagedInput(t *testing.T) {
	r := newRig(t, 1<<30)
	first, err := r.Run(t.Context(), r.taskOf(shell("echo made >out", "out"), nil), Hooks{})
	defer first.Release()
	if err != nil {
		t.Fatal(err)
	}
	made := first.Outputs[0].Node
	r.starting = func() { err = flip(r.find("b*/u/out")[0]) }
	attempt, got := r.try(shell("cat in >out", "out"), content.Mount{Path: "in", Node: made}, r.layered())
	if err != nil || !errors.Is(got, guard.ErrDamaged) && (got != nil || attempt.Outputs[0].Node != made) {
		t.Errorf("got %v and %v after %v", attempt.Outputs, got, err)
	}
}

func TestAStepWhoseCopyWasDamagedRunsAgain(t *testing.T) {
	r := newRig(t, 1<<30)
	r.starting = sync.OnceFunc(func() {
		if err := flipAndHide(r.find("b*/u/src/in")[0]); err != nil {
			t.Error(err)
		}
	})
	if got := r.bytes(r.output(shell("cat src/in >out", "out"), r.mounts(files{"src/in": "good"})...).Ref); string(got) != "good" {
		t.Errorf("got %q", got)
	}
}

func TestWritingToACopyCostsOneRunAndOnlyDuringAVisit(t *testing.T) {
	r := newRig(t, 1<<30)
	runs := 0
	r.starting = func() { runs++ }
	try := func(script string, want int) {
		t.Helper()
		runs = 0
		if r.output(shell(script, "out"), r.mounts(files{"in": "good"})...); runs != want {
			t.Errorf("%q ran %d times, want %d", script, runs, want)
		}
	}
	const writer = "echo more >>in; cp in out"
	try(writer, 1)
	try(writer, 1)
	r.find("*")
	try(writer, 1)
	r.starting = func() { runs++; r.find("*") }
	try("cp in out", 1)
	try(writer, 2)
	try(writer, 2)
}

func TestHarmToEveryFileIsNoticedWithAnEmptyCache(t *testing.T) {
	r := newRig(t, 1<<30)
	if r.guard.Coverage().Blind {
		t.Skip("no inotify instance is free")
	}
	r.starting = func() {
		for _, path := range r.find("*/*") {
			_ = flip(path) // most are directories
		}
	}
	if _, err := r.try(shell("echo made >out", "out")); !errors.Is(err, guard.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

// rot changes a byte of a file of a layer, or else of the cache, through a link that nothing watches, and leaves its times as they were.
func (r *rig) rot(text string) {
	layered, _ := filepath.Glob(r.config.Dir + "/l*/src/*/*")
	for _, path := range append(layered, r.find("blobs/*/*")...) {
		if data, _ := os.ReadFile(path); string(data) == text {
			link := r.TempDir() + "/link"
			if err := errors.Join(os.Link(path, link), flipAndHide(link)); err != nil {
				r.Fatal(err)
			}
			return
		}
	}
	r.Fatalf("no cached file holds %q", text)
}

func TestNoOutcomeComesFromRot(t *testing.T) {
	layered := func(r *rig) []content.Mount {
		return append(r.mounts(files{"in": "good"}), r.layered())
	}
	for name, c := range map[string]struct {
		inputs         func(*rig) []content.Mount
		rotten, script string
	}{
		"in a layer":       {layered, "d7", "cat src/d1/f7 >out"},
		"in a delta":       {layered, "good", "cat in >out"},
		"moved":            {layered, "d7", "mv src/d1/f7 out"},
		"appended to":      {layered, "d7", "echo >>src/d1/f7; : >out"},
		"failing the step": {layered, "d7", "grep d7 src/d1/f7 >out"},
		"copied":           {func(r *rig) []content.Mount { return r.mounts(files{"in": "good"}) }, "good", "mv in out"},
	} {
		for _, lacks := range []string{"", "inotify", "fanotify", "inotify and fanotify"} {
			t.Run(fmt.Sprintf("%s without %q", name, lacks), func(t *testing.T) {
				r := newRig(t, 1<<30)
				r.lose(lacks)
				before := time.Now()
				r.output(shell("printf good >out", "out"), r.layered())
				r.rot(c.rotten)
				_, err := r.try(shell(c.script, "out"), c.inputs(r)...)
				if rot, found := errors.AsType[*guard.RotError](err); !found || rot.Since.Before(before) {
					t.Errorf("got %v", err)
				}
			})
		}
	}
}

func TestRotBetweenTwoReadsIsFound(t *testing.T) {
	const pause = "cat src/d1/f7; until [ $(ls rotten) ]; do sleep 0.01; done; "
	for _, script := range []string{pause + "cat src/d1/f7 >out", "exec 3<src/d1/f7; " + pause + "cat <&3 >out"} {
		r := newRig(t, 1<<30)
		rot := onPrint(sync.OnceFunc(func() {
			r.rot("d7")
			_ = os.WriteFile(r.find("b*/u/rotten")[0]+"/now", nil, 0o644) // or else the step times out
		}))
		attempt, err := r.Run(t.Context(), r.taskOf(shell("mkdir rotten; "+script, "out"), []content.Mount{r.layered()}), Hooks{Printed: &steplog.Buffer{Echo: rot}})
		if attempt.Release(); !errors.Is(err, guard.ErrDamaged) {
			t.Errorf("%s: got %v, %v", script, attempt.Outputs, err)
		}
	}
}

// The kernel tells of a close only when the last holder of the file lets go, which may be after the step's end.
func TestRotIsFoundInAFileThatAnotherStepHasClosedAndVerified(t *testing.T) {
	r := newRig(t, 1<<30)
	inputs := r.layered()
	r.output(shell(": >out", "out"), inputs)
	r.starting = func() {
		// It stands for the step's own descriptor, and ends with the test.
		holder := exec.CommandContext(t.Context(), "sh", "-c", `exec 3<"$0"; echo; exec sleep 1000`, r.find("l*/src/d1/f7")[0])
		opened, err := holder.StdoutPipe()
		if err = errors.Join(err, holder.Start()); err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = holder.Wait() })
		_, _ = opened.Read(make([]byte, 1))
		r.starting = nil
		r.output(shell("cat src/d1/f7 >out", "out"), inputs)
		link := t.TempDir() + "/link" // nothing hears of an open by this name
		if err := errors.Join(os.Link(r.find("l*/src/d1/f7")[0], link), flipAndHide(link)); err != nil {
			t.Fatal(err)
		}
	}
	if _, err := r.try(shell(": >out", "out"), inputs); !errors.Is(err, guard.ErrDamaged) {
		t.Errorf("got %v", err)
	}
}

func TestOnlyWhatAStepOpenedIsVerified(t *testing.T) {
	r := newRig(t, 1<<30)
	if _, hears := r.opens.Drain(); !hears {
		t.Skip("the kernel does not tell of opens")
	}
	inputs := r.layered()
	r.output(copyInputs, inputs)
	r.rot("d7")
	r.output(shell("ls -lR src >/dev/null; cat src/d1/f6 >out", "out"), inputs)
}

// unheardHarms strike while a queue of the kernel's is full.
var unheardHarms = map[string]func(*rig){
	"none":    nil,
	"rot":     func(r *rig) { r.rot("d7") },
	"removal": func(r *rig) { _ = os.Remove(r.find("l*/src/d1/f7")[0]) },
}

func queueLength(t *testing.T, notifier string) (events int) {
	setting, _ := os.ReadFile("/proc/sys/fs/" + notifier + "/max_queued_events")
	if _, err := fmt.Sscan(string(setting), &events); err != nil {
		t.Fatal(err)
	}
	return events
}

func TestAnOverflowOfChangesIsNoDamageAndHidesNone(t *testing.T) {
	for name, harm := range unheardHarms {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			if r.guard.Coverage().Blind {
				t.Skip("no inotify instance is free")
			}
			dir, queue := t.TempDir()+"/gone", queueLength(t, "inotify")
			r.starting = func() {
				// The end of a watch is the one event that is no damage.
				for range queue + 1 {
					_ = os.Mkdir(dir, 0o700)
					r.guard.Watch(dir, guard.Unused)
					_ = os.Remove(dir)
				}
				if harm != nil {
					harm(r)
				}
			}
			_, err := r.try(shell("cat src/d1/* >out", "out"), r.layered())
			if errors.Is(err, guard.ErrDamaged) != (harm != nil) || r.guard.Coverage().Overflows == 0 {
				t.Errorf("got %v, with %+v", err, r.guard.Coverage())
			}
		})
	}
}

func TestAnOverflowOfOpensIsNoDamageAndHidesNone(t *testing.T) {
	for name, harm := range unheardHarms {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, 1<<30)
			if _, hears := r.opens.Drain(); !hears {
				t.Skip("the kernel does not tell of opens")
			}
			queue := queueLength(t, "fanotify")
			// The kernel joins the events of one name, so each open has its own.
			dir, entered, proceed := t.TempDir(), make(chan struct{}), make(chan struct{})
			err := os.WriteFile(dir+"/0", nil, 0o600)
			for i := 1; i <= queue+1 && err == nil; i++ {
				err = os.Link(dir+"/0", fmt.Sprint(dir, "/", i))
			}
			if err != nil {
				t.Fatal(err)
			}
			// A listener that does not return keeps the watcher from reading.
			block := sync.OnceFunc(func() { close(entered); <-proceed })
			defer r.opens.Watch(dir, func([]byte, bool, time.Time) { block() })()
			r.starting = func() {
				_, _ = os.ReadFile(dir + "/0")
				<-entered
				for i := range queue + 1 {
					_, _ = os.ReadFile(fmt.Sprint(dir, "/", i+1))
				}
				if harm != nil {
					harm(r)
				}
				close(proceed)
			}
			_, err = r.try(shell("cat src/d1/* >out", "out"), r.layered())
			if errors.Is(err, guard.ErrDamaged) != (harm != nil) || r.opens.Overflows() == 0 {
				t.Errorf("got %v, with %d overflows", err, r.opens.Overflows())
			}
		})
	}
}
