package ninja

// A killed build cannot undo a run that ninja would have skipped, and real ninja may be the next to come. So a warden, which is
// this program under another name, is told what there is to undo, and does that once its pipe closes. It shares the directory's lock.

import (
	"bytes"
	"encoding/gob"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"os/exec"
	"os/signal"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"time"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/logs"
)

const (
	wardenName = "quarry-warden"
	// wardenPatience is how long the commands of a killed build have to end. One that has not is left to the next build.
	wardenPatience = 10 * time.Second
)

// A debt is what it takes to undo one run, beyond emptying the shelves.
type debt struct {
	Group  int               // of its processes
	Wrote  []string          // files that it has created, or changed once they had been copied
	Dirs   map[string]uint32 // the modes of those that may have been removed
	Line   *pausedLine
	Owners map[string]owner // see keepOwner
}

// A pausedLine is what ninja's log said of an edge.
type pausedLine struct {
	Dir, Command, RspfileContent string
	Started                      time.Time
	Outputs                      []string
}

// A notice adds to the debt of an edge.
type notice struct {
	Edge  string
	Clear bool // what came before no longer counts
	Debt  debt
}

// A warden is the build's end of one. The zero value has none, and drops its notices.
type warden struct {
	process *exec.Cmd
	notices *gob.Encoder
}

// startWarden does nothing if there is one.
func (b *build) startWarden() error {
	if b.warden.process != nil {
		return nil
	}
	process := &exec.Cmd{
		Path: "/proc/self/exe", Args: []string{wardenName, b.runner.Dir, b.options.File, b.shelf.dir, b.trial.dir}, Dir: "/",
		Stderr: os.Stderr, ExtraFiles: []*os.File{b.options.Lock}, SysProcAttr: &syscall.SysProcAttr{Setsid: true},
	}
	pipe, err := process.StdinPipe()
	if err == nil {
		err = process.Start()
	}
	if err == nil {
		b.warden = warden{process, gob.NewEncoder(pipe)}
	}
	return err
}

// tell returns once the notice is in the pipe.
func (w *warden) tell(n notice) {
	if w.notices != nil {
		_ = w.notices.Encode(n) // if it has been killed, the next build puts things back
	}
}

func (w *warden) dismiss() {
	if w.process != nil {
		_, _ = w.process.Process.Kill(), w.process.Wait()
	}
	*w = warden{}
}

// Main must come first in a program that builds. It returns unless this process is a launcher or a warden.
func Main() {
	if local.Main(); os.Args[0] != wardenName {
		return
	}
	signal.Ignore(syscall.SIGPIPE, syscall.SIGHUP, syscall.SIGINT, syscall.SIGTERM)
	p := &Project{runner: &local.Runner{Dir: os.Args[1]}, report: wardenReporter{}, noted: map[string]bool{}, owners: map[string]owner{}}
	err := p.payDebts(readDebts(os.Stdin), os.Args[3:])
	if err == nil {
		err = carryAfterKill(Options{Dir: os.Args[1], File: os.Args[2]})
	}
	if p.giveBack(); err != nil {
		p.report.Note(err.Error())
		os.Exit(1)
	}
	os.Exit(0)
}

type wardenReporter struct{ Reporter }

func (wardenReporter) Note(text string) { fmt.Fprintln(os.Stderr, "quarry:", text) }

func (wardenReporter) Lap(string) {}

func carryAfterKill(options Options) error {
	shifts, err := readShifts(options.Dir)
	if len(shifts) == 0 {
		return err
	}
	p, err := Open(options, wardenReporter{})
	if err != nil {
		return err
	}
	p.setShifts(shifts)
	return p.carryTimes(nil)
}

// readDebts drops a notice that was cut short, which the build has not acted on.
func readDebts(pipe io.Reader) map[string]*debt {
	debts := map[string]*debt{}
	for notices := gob.NewDecoder(pipe); ; {
		var n notice
		if notices.Decode(&n) != nil {
			return debts
		}
		if n.Clear || debts[n.Edge] == nil {
			debts[n.Edge] = &debt{Dirs: map[string]uint32{}, Owners: map[string]owner{}, Line: n.Debt.Line}
		}
		d := debts[n.Edge]
		d.Group, d.Wrote = max(d.Group, n.Debt.Group), append(d.Wrote, n.Debt.Wrote...)
		maps.Copy(d.Dirs, n.Debt.Dirs)
		maps.Copy(d.Owners, n.Debt.Owners)
	}
}

// payDebts does what attempt.undo would have. Ninja's log vouches for an edge again only if all its files are back.
func (p *Project) payDebts(debts map[string]*debt, shelves []string) (err error) {
	deadline := time.Now().Add(wardenPatience)
	for edge, d := range debts {
		maps.Copy(p.owners, d.Owners)
		for groupIsAlive(d.Group) { // its launcher kills it
			if time.Sleep(time.Millisecond); time.Now().After(deadline) {
				return fmt.Errorf("%s is still running after its build was killed; build with Quarry before you use ninja there", edge)
			}
		}
	}
	for _, d := range debts {
		for _, name := range slices.Backward(slices.Sorted(slices.Values(d.Wrote))) { // each file before its directory
			if isBehindLink(name) {
				continue
			}
			if failure := removeDespiteMode(name); failure != nil && disk.StatOf(name).Exists() && !disk.StatOf(name).IsDir() {
				err = errors.Join(err, failure)
			}
		}
		for _, name := range slices.Sorted(maps.Keys(d.Dirs)) {
			if restoreDir(name, d.Dirs[name]) {
				ownerOf(disk.StatOf(p.runner.Dir)).give(name)
			}
		}
	}
	for _, dir := range shelves {
		err = errors.Join(err, p.empty(&shelf{dir: dir}))
	}
	for _, d := range debts {
		if line := d.Line; line != nil && err == nil {
			if p.logs, err = logs.Open(line.Dir, logs.InstalledNinja); err == nil {
				err = p.logs.Resume(line.Command, line.RspfileContent, line.Started, line.Outputs...)
			}
		}
	}
	return err
}

// groupIsAlive leaves out zombies, which nobody may reap in a container.
func groupIsAlive(group int) bool {
	if group == 0 || syscall.Kill(-group, 0) == syscall.ESRCH {
		return false
	}
	stats, _ := filepath.Glob("/proc/[0-9]*/stat") // the pattern is valid
	return slices.ContainsFunc(stats, func(name string) bool {
		stat, _ := os.ReadFile(name)                                              // it may have ended
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])) // its state, its parent and its group come first
		return len(fields) > 2 && fields[0] != "Z" && fields[2] == strconv.Itoa(group)
	})
}
