package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/fakerepo/toolchain"
)

// localNode is an entry of nodes.json.
type localNode struct {
	Name, Role, Zone  string
	Dir, Log, Monitor string
	PID               int
	Argv              []string

	processors, pprof string // for its next start, if set
}

func (n localNode) exists() bool { return syscall.Kill(n.PID, 0) == nil }

// runs checks the command line, since a pid in nodes.json may have passed to another process.
func (n localNode) runs() bool {
	process, err := procfs.NewProc(n.PID)
	if err != nil {
		return false
	}
	argv, err := process.CmdLine()
	return err == nil && len(argv) > 0 && slices.Equal(argv, n.Argv)
}

func (n localNode) signal(signal syscall.Signal) {
	if n.runs() {
		_ = syscall.Kill(n.PID, signal)
	}
}

// awaitEnd waits for a node that was killed. It may hold its port and its directory until then.
func (n localNode) awaitEnd(ctx context.Context) (err error) {
	for err == nil && n.exists() {
		err = sleep(ctx, 5*time.Millisecond)
	}
	return err
}

// start runs a node. In a cluster of this run's, it ends with that.
func (f *farm) start(node *localNode) error {
	log, err := os.OpenFile(node.Log, os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o644)
	if err != nil {
		return err
	}
	defer log.Close()
	argv := node.Argv
	if node.processors != "" {
		argv = slices.Concat([]string{"taskset", "-c", node.processors}, argv)
	}
	command := exec.Command(argv[0], argv[1:]...)
	if command.Stderr = log; node.pprof != "" {
		command.Env = append(os.Environ(), "QUARRY_PPROF="+node.pprof)
	}
	if err := command.Start(); err != nil {
		return err
	}
	node.PID = command.Process.Pid
	ended := make(chan struct{})
	go func() {
		_ = command.Wait()
		close(ended)
	}()
	if stop := f.stop; f.startedIn > 0 {
		f.stop = func() error {
			_ = command.Process.Kill()
			<-ended
			return stop()
		}
	}
	return nil
}

// slowDown makes an idle builder one on which fake steps take ten times as long.
func (b *benchmark) slowDown(ctx context.Context, builder *localNode) error {
	return b.spoil(ctx, builder, toolchain.SlowSlack, fmt.Sprintf("is now %d times slower", toolchain.SlowFactor))
}

// makeFailing makes an idle builder one that fails every fake test.
func (b *benchmark) makeFailing(ctx context.Context, builder *localNode) error {
	return b.spoil(ctx, builder, toolchain.FailingSlack, "now fails every test")
}

// spoil starts a builder again with a timer slack that the toolchain heeds, and waits until it is ready.
func (b *benchmark) spoil(ctx context.Context, builder *localNode, slack uintptr, effect string) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	builder.signal(syscall.SIGTERM)
	if err := builder.awaitEnd(ctx); err != nil {
		return err
	}
	runtime.LockOSThread() // a child has the slack of the thread that made it
	setSlack := func(slack uintptr) error { return unix.Prctl(unix.PR_SET_TIMERSLACK, slack, 0, 0, 0) }
	err := errors.Join(setSlack(slack), b.farm.start(builder), setSlack(0))
	runtime.UnlockOSThread()
	for err == nil && get(ctx, "http://"+builder.Monitor+"/ready") != nil {
		err = sleep(ctx, 50*time.Millisecond)
	}
	if err == nil {
		b.printf("%s %s\n", builder.Name, effect)
	}
	return err
}

// prepareReplacement writes the file of a new builder with an empty directory, and with an old one's zone and limits.
func (b *benchmark) prepareReplacement(ctx context.Context, old localNode) (localNode, error) {
	dir, name := filepath.Dir(b.farm.config), "new-"+old.Name
	file := filepath.Join(dir, "config", name+".json")
	node := localNode{Name: name, Role: old.Role, Zone: old.Zone,
		Log: filepath.Join(dir, "logs", name+".log"), Argv: []string{b.quarry, "node", file}}
	add := exec.CommandContext(ctx, b.quarry,
		"cluster", "add-builder", "--dir", dir, name, "--zone", old.Zone, "--slots", strconv.Itoa(b.slots))
	if out, err := add.CombinedOutput(); err != nil {
		return node, fmt.Errorf("quarry cluster add-builder: %w: %s", err, out)
	}
	var theirs, its map[string]json.RawMessage
	if err := errors.Join(readJSON(old.Argv[len(old.Argv)-1], &theirs), readJSON(file, &its)); err != nil {
		return node, err
	}
	for _, setting := range []string{"memory_bytes", "cache_bytes", "unguarded"} {
		if value, set := theirs[setting]; set {
			its[setting] = value
		}
	}
	return node, writeJSON(file, its)
}

func readJSON(file string, value any) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	return json.Unmarshal(data, value)
}

func writeJSON(file string, value any) error {
	data, err := json.Marshal(value)
	if err != nil {
		return err
	}
	return os.WriteFile(file, data, 0o644)
}
