package offline

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/big"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/git/standin"
	"github.com/quarrylabs/quarry/internal/ninja/suite"
	"github.com/quarrylabs/quarry/internal/step"
)

// The first arguments with which steps run the program.
const (
	edgeVerb    = "--as-edge"
	checkVerb   = "--as-check"
	removeVerb  = "--as-removal"
	resultVerb  = "--as-result"
	linksVerb   = "--as-link-check"
	listVerb    = "--as-test-listing"
	testVerb    = "--as-test"
	aloneVerb   = "--as-test-alone"
	shardVerb   = "--as-shard"
	inOrderVerb = "--as-tests-in-order"
	headersVerb = "--as-header-listing"
)

// Main does a step's work and exits, if this process is one.
func Main() {
	var err error
	switch args := os.Args[1:]; {
	case len(args) > 2 && args[0] == edgeVerb:
		err = given(args[1], func(run Run) error { return run.do(args[2:]) })
	case len(args) == 2 && args[0] == linksVerb:
		err = given(args[1], LinkCheck.do)
	case len(args) == 2 && args[0] == listVerb:
		err = given(args[1], Listing.write)
	case len(args) == 2 && args[0] == testVerb:
		err = runListed(args[1])
	case len(args) == 2 && args[0] == aloneVerb:
		err = given(args[1], Part.run)
	case len(args) > 2 && args[0] == shardVerb:
		err = given(args[1], func(s suite.Shard) error { return launchShard(s, args[2:]) })
	case len(args) == 2 && args[0] == headersVerb:
		err = listHeaders(args[1])
	case len(args) == 1 && args[0] == inOrderVerb:
		err = runInOrder()
	case len(args) == 1 && args[0] == resultVerb:
		err = makeResult()
	case len(args) > 1 && args[0] == answers.WrapVerb:
		err = standin.Wrap(args[1:], pathsLookedUp)
	case len(args) > 0 && args[0] == answers.StandInVerb:
		os.Exit(standin.Main(args[1:], pathsWritten))
	case len(args) == 1 && args[0] == WatchVerb:
		err = Watch()
	case len(args) == 1 && args[0] == checkVerb:
		_, err = check(nil)
	case len(args) == 2 && args[0] == checkVerb:
		err = given(args[1], func(edges *big.Int) error { _, err := check(edges); return err })
	case len(args) > 0 && args[0] == removeVerb:
		err = carryOutRemovals(args[1:])
	default:
		return
	}
	if exit, failed := errors.AsType[*exec.ExitError](err); failed {
		if status := exit.Sys().(syscall.WaitStatus); status.Signaled() {
			fmt.Fprintln(os.Stderr, status.Signal())
			os.Exit(128 + int(status.Signal()))
		}
		os.Exit(exit.ExitCode())
	} else if err != nil {
		fmt.Fprintln(os.Stderr, "quarry:", err)
		os.Exit(1)
	}
	os.Exit(0)
}

// callWith returns the command that has Main do a verb's work on a value.
func callWith(verb string, value any) []string {
	text, _ := json.Marshal(value) // none has a field that can fail
	return []string{PartsDir + "/" + ProgramFile, verb, string(text)}
}

func given[T any](text string, work func(T) error) error {
	var value T
	if err := json.Unmarshal([]byte(text), &value); err != nil {
		return err
	}
	return work(value)
}

// A Run is what the step of an edge is told. That of a plain edge seldom reads the plan, or depends on it.
type Run struct {
	Name    string   `json:",omitempty"`
	Plain   bool     `json:",omitempty"`
	Outputs []string `json:",omitempty"` // as in its Edge
	Umask   int      // the generator's
	Depfile string   `json:",omitempty"` // only if ninja would not keep it
	// Fleeting has the absolute paths of a plain edge's depfile and response file, if ninja removes them.
	Fleeting []string `json:",omitempty"`
	// Timeless leaves the times as a plain edge has them.
	Timeless bool `json:",omitempty"`
	// Compiles says that the command gives a compiler a source.
	Compiles bool `json:",omitempty"`
	// ComparesTimes says that a plain or Timeless edge may call GCC, which tells equal headers apart by their times.
	ComparesTimes bool `json:"-"`
	// Packs gives the files of earlier edges the same times in each run, so that an archive of them repeats.
	Packs bool `json:",omitempty"`
	// Understood says that the command is known to compare no times, so it needs no trial.
	Understood bool `json:",omitempty"`
	// NamesCaches says that the command names ~/.cache.
	NamesCaches bool `json:",omitempty"`
	// KeepsCaches hands on what the edge adds to ~/.cache, for a later edge that names it.
	KeepsCaches bool `json:",omitempty"`
	// Lends says that this step hands on what does not repeat, and Companion that it does nothing else: see companion.go.
	Lends     bool `json:",omitempty"`
	Companion bool `json:",omitempty"`
	// OnlyForTests says that no edge waits for the companion. Tests get what it lends of ~/.cache, and need no order.
	OnlyForTests bool `json:",omitempty"`
	// HasCompanion says that the edge has such a second step, and AwaitsCompanions that it needs those of its ancestors.
	HasCompanion, AwaitsCompanions bool `json:"-"`
	// Varies says that the step is not reproducible.
	Varies bool `json:"-"`
	// OldOutputs are the absolute paths of the outputs that are among the sources.
	OldOutputs []string `json:",omitempty"`
	// Limits are commands of the shell that set the generator's, and unset the variables that it lacks.
	Limits []string `json:",omitempty"`

	output io.Writer // of the command, if not the step's own
}

// Arguments returns what runs a command as the edge.
func (r Run) Arguments(command []string) []string {
	if r.Plain {
		return append(r.limiter(), command...)
	}
	return append(callWith(edgeVerb, r), command...)
}

// limiter returns the words that give a command the Limits.
func (r Run) limiter() []string {
	if len(r.Limits) == 0 {
		return nil
	}
	return []string{"/bin/sh", "-ec", strings.Join(r.Limits, "; ") + `; exec "$@"`, "sh"}
}

// restoreTree fills /tmp, and removes what earlier edges have. It returns the paths of those.
func restoreTree() (gone []string, err error) {
	if kept := filepath.Join(PartsDir, TempDir); lookAt(kept) != nil {
		if err := os.CopyFS(temp, os.DirFS(kept)); err != nil {
			return nil, err
		}
	}
	if gone, err = readRemovals(PartsDir); err != nil {
		return nil, err
	}
	return gone, remove(gone)
}

func (r Run) do(command []string) error {
	if r.Plain {
		command = command[len(r.limiter()):]
	} else if r.Companion {
		first, err := beginCompanion()
		if err != nil || !first.needCompanion() || r.OnlyForTests && first.Outcome == "" {
			return err
		}
		r.Understood = !first.NeedsOrder
	}
	gone, err := restoreTree()
	if err == nil && os.Getenv(step.TwinsVariable) != "" {
		err = r.retime()
	} else if err == nil && (r.Plain || r.Timeless) {
		err = r.replayDates(command)
	}
	if err != nil {
		return err
	}
	if r.Plain {
		err = r.executePlain(command)
	} else {
		err = withoutNative(func() error { return r.executeAndNote(command) })
	}
	depfile, _ := filepath.Abs(r.Depfile) // the builder has yet to discard that of a plain edge
	for _, path := range gone {
		if err == nil && lookAt(path) != nil && (r.Depfile == "" || path != depfile) {
			err = writePart(removalsDir, path, nil)
		}
	}
	return err
}

func (r Run) execute(command []string) error {
	command = append(r.limiter(), command...)
	process := exec.Command(command[0], command[1:]...)
	piped := struct{ io.Writer }{cmp.Or[io.Writer](r.output, os.Stdout)} // so that, like ninja, it waits for all processes that could still print
	process.Stdout, process.Stderr = piped, piped
	own := syscall.Umask(r.Umask)
	err := standin.Guard(process.Run, pathsLookedUp)
	if syscall.Umask(own); err == nil && r.Depfile != "" && !r.Plain {
		return takeDepfile(r.Name, r.Depfile)
	}
	return err
}
