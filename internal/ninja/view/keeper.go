package view

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/sandbox/tracer"
)

const keeperName = "quarry-view"

// An order is a keeper's input.
type order struct {
	Job      Job
	Layers   layers
	Patience time.Duration
	Landlock uintptr
}

// A report is a keeper's output.
type report struct {
	Obstacle, Failure, Output string
	Observation               local.Observation
	EmptyDirs                 []string // those that it listed, since gob does not tell an empty list from none
	Uncovered                 []string // the trees on which the kernel would lay no overlay
}

// Main must come first in a program that tries commands, with local.Main. It returns unless this process is a keeper.
func Main() {
	if os.Args[0] != keeperName {
		return
	}
	r, err := keep()
	if err != nil {
		r = report{Obstacle: noView(err).Reason}
	}
	leave(r)
}

// leave ends the keeper, and so the view. A call that the tracer holds is never made.
func leave(r report) {
	for at, file := range r.Observation.Files {
		if file.Names != nil && len(file.Names) == 0 {
			r.EmptyDirs = append(r.EmptyDirs, at)
		}
	}
	if err := gob.NewEncoder(os.Stdout).Encode(r); err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
	os.Exit(0)
}

// namespaces says how to start a keeper. The user stays who they are, and root knows every user that it did.
func namespaces() (*syscall.SysProcAttr, error) {
	users, userErr := identities("uid_map", os.Geteuid())
	groups, groupErr := identities("gid_map", os.Getegid())
	return &syscall.SysProcAttr{
		Cloneflags:  unix.CLONE_NEWUSER | unix.CLONE_NEWNS | unix.CLONE_NEWPID | unix.CLONE_NEWIPC | unix.CLONE_NEWNET,
		UidMappings: users, GidMappings: groups,
		AmbientCaps: []uintptr{unix.CAP_SYS_ADMIN, unix.CAP_SYS_PTRACE, unix.CAP_DAC_OVERRIDE},
		Setsid:      true, Pdeathsig: unix.SIGKILL,
	}, errors.Join(userErr, groupErr)
}

func identities(table string, own int) (ranges []syscall.SysProcIDMap, _ error) {
	if os.Geteuid() != 0 {
		return []syscall.SysProcIDMap{{ContainerID: own, HostID: own, Size: 1}}, nil
	}
	text, err := os.ReadFile("/proc/self/" + table)
	for line := range strings.Lines(string(text)) {
		var first, outer, size int
		if _, err := fmt.Sscan(line, &first, &outer, &size); err != nil {
			return nil, err
		}
		ranges = append(ranges, syscall.SysProcIDMap{ContainerID: first, HostID: first, Size: size})
	}
	return ranges, err
}

func keep() (r report, err error) {
	if os.Getpid() != 1 {
		return r, errors.New("the keeper is not in namespaces of its own")
	}
	if slices.Contains(os.Args, inMemoryFlag) {
		if err := moveToMemory(); err != nil {
			return r, err
		}
	}
	var o order
	if err := gob.NewDecoder(os.Stdin).Decode(&o); err != nil {
		return r, err
	}
	// A descriptor that the user's shell left open would lead out of the view.
	if err := unix.CloseRange(3, ^uint(0)>>32, unix.CLOSE_RANGE_CLOEXEC); err != nil {
		return r, os.NewSyscallError("close_range", err)
	}
	if r.Uncovered, err = mount(o.Layers); err != nil {
		return r, err
	}
	isUncovered := func(tree string) bool { return slices.Contains(r.Uncovered, tree) }
	readable := slices.DeleteFunc(slices.Concat(o.Layers.Roots, o.Layers.Shown, kernelTrees, []string{"/proc/self/exe"}),
		func(tree string) bool { return isUncovered(tree) && !needsNoOverlay(tree) })
	// The command must not reach this process's memory through the thread that shares its limits.
	if err := unix.Prctl(unix.PR_SET_DUMPABLE, 0, 0, 0, 0); err != nil {
		return r, os.NewSyscallError("become undumpable", err)
	}
	// The limits are this thread's alone. The command descends from it, and the tracer has other threads.
	runtime.LockOSThread()
	if err := confine(readable, slices.DeleteFunc(o.Layers.Roots, isUncovered), o.Landlock); err != nil {
		return r, err
	}
	if err := furnish(o.Job); err != nil {
		return report{Obstacle: "its files cannot be made in a view: " + err.Error()}, nil
	}
	var typed *input
	if o.Job.Console {
		if typed, err = newInput(); err != nil {
			return r, err
		}
		go func() {
			typed.awaitRead()
			_ = unix.Kill(-1, unix.SIGKILL) // it may be waiting for more
		}()
	}
	seen := &r.Observation
	var progress pulse
	var search processSearch
	var sockets socketGuard
	seen.Guard = func(access tracer.Access, use tracer.Use) {
		progress.paths.Store(int64(len(seen.Files)))
		if access.Kind == tracer.Execute && path.Base(access.Path) == "sleep" {
			progress.sleeps.Add(1)
		}
		r.Obstacle = cmp.Or(typed.obstacle(), obstacleIn(access, use, seen), search.obstacleIn(access))
		if o.Landlock < landlockWithSockets {
			r.Obstacle = cmp.Or(r.Obstacle, sockets.obstacleIn(access, use))
		}
		if r.Obstacle != "" {
			leave(r)
		}
	}
	seen.Refusal = func(access tracer.Access) unix.Errno { return cmp.Or(sockets.absent, refusalOf(access)) }
	var waited atomic.Bool
	go func() {
		progress.awaitStandstill(o.Patience)
		waited.Store(true)
		_ = unix.Kill(-1, unix.SIGKILL) // which reaches only the view's other processes
	}()
	seen.Required = true
	runner := local.Runner{Dir: o.Job.Dir}
	command := local.Command{Text: o.Job.Text, Env: append([]string{}, o.Job.Env...), Observation: seen}
	if typed != nil {
		command.Input = typed.reader
	}
	run := runner.Run(context.Background(), command)
	if r.Obstacle, r.Output = seen.Unsure, run.Output; run.Err != nil {
		r.Failure = run.Err.Error()
	}
	if r.Obstacle = cmp.Or(typed.obstacle(), r.Obstacle); waited.Load() && r.Obstacle == "" {
		r.Obstacle = "it waits for something outside its view"
	}
	return r, nil
}

func furnish(job Job) (err error) {
	for _, dir := range job.Mkdirs {
		err = errors.Join(err, os.MkdirAll(dir, 0o777))
	}
	for name, text := range job.Files {
		err = errors.Join(err, os.WriteFile(name, []byte(text), 0o666))
	}
	for dir, mode := range job.Modes {
		err = errors.Join(err, unix.Chmod(dir, mode))
	}
	for _, name := range job.Accessed {
		const step = 0x05010101 // in seconds: it changes each byte, and no read moves a time that is yet to come
		var file unix.Stat_t
		if unix.Stat(name, &file) == nil {
			_ = os.Chtimes(name, time.Unix(file.Atim.Sec+step, 0), time.Time{}) // only its owner may
		}
	}
	return err
}
