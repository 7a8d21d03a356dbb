// Package view tries a command in a view of the user's machine, from which it can change nothing outside.
//
// Each try has a keeper, which is this program under another name and the first process of new namespaces for users,
// mounts, processes, IPC and the network. The keeper makes every mount read-only, lays overlays on the directories in
// which builds write, and observes the command from inside. When it ends, so does all that the command started.
//
// Nothing is imitated. A command that needs what a view lacks has met an Obstacle, and its files are not given back.
//
// # What a command can notice
//
//   - It has no terminal and no input, and sees only its own processes.
//   - Devices, inodes and the order of a listing differ. Unless the user is root, other users' files are nobody's.
//   - A write to an old file does not show under its other hard links.
//   - Renaming an old directory fails with EXDEV, as does a rename or a link from one overlay to another.
package view

import (
	"bytes"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path"
	"runtime"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// A Job is a line for the shell, and the view in which to try it. Its paths are absolute.
type Job struct {
	Dir  string // the working directory
	Text string
	Env  []string // nil for the user's
	// Console says that it would get the user's input. To read any is then an Obstacle.
	Console bool

	// Scratch is a directory for what the command writes. It is made if it is missing, and the command cannot see it.
	Scratch string
	// Writable are directories that the command may change, as it may Dir, its home and those for temporary files.
	Writable []string
	// Hide are files and whole trees that the view lacks. They need not exist.
	Hide []string
	// Mkdirs, and then Files with their text, are made in the view before the command starts.
	// It may change those directories too.
	Mkdirs []string
	Files  map[string]string
	// Modes are those that directories get in the view.
	Modes map[string]uint32
	// Accessed are files that get another time of access in the view, if they can.
	Accessed []string
}

// An Obstacle is why a command cannot be tried.
type Obstacle struct {
	Reason string // such as "it uses the network"
	// Observation is what it had looked at by then. It is never nil.
	Observation *local.Observation
}

func (o *Obstacle) Error() string { return o.Reason }

func noView(cause any) *Obstacle {
	return &Obstacle{fmt.Sprintf("this machine gives it no private view (%v)", cause), new(local.Observation)}
}

// Try runs a job. Its error is an *Obstacle, or that of ctx. The caller must Close the Result.
func Try(ctx context.Context, job Job) (*Result, error) {
	const mostViews = 50
	for range mostViews {
		if result, err := tryOnce(ctx, job); !errors.Is(err, errLearnt) {
			return result, err
		}
	}
	return nil, &Obstacle{"it reads ever more parts of this machine", new(local.Observation)}
}

var errLearnt = errors.New("the view lacked a tree")

func tryOnce(ctx context.Context, job Job) (*Result, error) {
	if job.Env == nil {
		job.Env = os.Environ()
	}
	if err := os.MkdirAll(job.Scratch, 0o777); err != nil {
		return nil, noView(err)
	}
	dir, err := os.MkdirTemp(job.Scratch, "")
	if err != nil {
		return nil, noView(err)
	}
	result := &Result{dir: dir, layers: layers{Dir: dir}}
	if err := result.fill(ctx, job); err != nil {
		_ = result.Close() // Sweep tries again
		if _, blocked := errors.AsType[*Obstacle](err); ctx.Err() != nil {
			return nil, ctx.Err()
		} else if !blocked && !errors.Is(err, errLearnt) {
			return nil, noView(err)
		}
		return nil, err
	}
	return result, nil
}

// Available returns the Obstacle that every command would meet with this Scratch, or nil.
func Available(scratch string) error {
	result, err := Try(context.Background(), Job{Dir: path.Dir(scratch), Text: ":", Scratch: scratch})
	if err != nil {
		return err
	}
	return result.Close()
}

// Sweep removes a Scratch that is not in use, with what killed tries have left there.
func Sweep(scratch string) error {
	if !disk.StatOf(scratch).Exists() {
		return nil
	}
	return sandbox.RemoveAll(scratch)
}

// AllBut returns what to Hide so that dir holds only the files and trees of keep.
func AllBut(dir string, keep []string) (hide []string) {
	names, _ := disk.ReadNames(dir) // the command could not list it either
	for _, name := range names {
		switch entry := path.Join(dir, name); {
		case slices.Contains(keep, entry):
		case slices.ContainsFunc(keep, func(kept string) bool { return step.Within(kept, entry) }):
			if disk.StatOf(entry).IsDir() { // what a link leads to is not dir's
				hide = append(hide, AllBut(entry, keep)...)
			}
		default:
			hide = append(hide, entry)
		}
	}
	return hide
}

// starting lets one keeper start at a time. Before its exec, each waits on a pipe until its users are mapped. Two would
// hold each other's pipes open, and so outlive a killed client for ever, with its lock on the build directory.
var starting sync.Mutex

// runKeeper returns once the keeper, and with it every process of the view, has ended.
func (r *Result) runKeeper(ctx context.Context, job Job) (told report, err error) {
	pair, err := unix.Socketpair(unix.AF_UNIX, unix.SOCK_STREAM|unix.SOCK_CLOEXEC, 0)
	if err != nil {
		return told, os.NewSyscallError("socketpair", err)
	}
	ours, theirs := os.NewFile(uintptr(pair[0]), "keeper"), os.NewFile(uintptr(pair[1]), "client")
	defer ours.Close()
	defer theirs.Close()
	var out, complaint bytes.Buffer
	keeper := exec.CommandContext(ctx, "/proc/self/exe")
	keeper.Args, keeper.Dir, keeper.Env = []string{keeperName}, r.dir, []string{}
	keeper.Stdin, keeper.Stdout, keeper.Stderr = theirs, &out, &complaint
	inMemory := !takesLayers(r.dir)
	if inMemory {
		keeper.Args = append(keeper.Args, inMemoryFlag)
	}
	if keeper.SysProcAttr, err = namespaces(); err != nil {
		return told, err
	}
	runtime.LockOSThread() // the keeper dies with the thread that started it
	defer runtime.UnlockOSThread()
	starting.Lock()
	err = keeper.Start()
	if starting.Unlock(); err != nil {
		return told, fmt.Errorf("make a user namespace: %w", errors.Unwrap(err))
	}
	_ = theirs.Close()
	if !inMemory || r.receiveMemory(ours) {
		err = r.sendOrder(ours, job)
	}
	_ = unix.Shutdown(pair[0], unix.SHUT_WR) // which ends a keeper that has no order
	if failed := keeper.Wait(); failed != nil {
		return told, fmt.Errorf("%s", strings.TrimSpace(complaint.String()+" "+failed.Error()))
	} else if err != nil {
		return told, err
	}
	err = gob.NewDecoder(&out).Decode(&told)
	return told, err
}

func (r *Result) sendOrder(keeper *os.File, job Job) error {
	if err := r.layers.lay(job); err != nil {
		return err
	}
	return gob.NewEncoder(keeper).Encode(order{job, r.layers, patience, landlockVersion(newestLandlock)})
}
