package record

import (
	"context"
	"errors"
	"io/fs"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/tools/chaos/workload"
)

// tries is how often a command is repeated while the cluster is unreachable.
const tries = 4

// Site is a machine from which commands are run.
type Site struct {
	Name   string
	Config string   // its QUARRY_CONFIG
	Enter  []string // the words that take a command there, if it is not this machine
	// Dial connects from there, likewise.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client runs quarry commands and records each one. Its methods return an error only for the harness's own
// trouble, such as a full scratch disk: whatever quarry does is an event.
type Client struct {
	Program  string // the quarry command
	Site     Site
	Patience time.Duration // after which a command counts as hung
	Final    bool          // the faults are over
	Reports  bool          // wait fetches those too
	Bazelrc  string        // if the cluster has a gateway
	Gateways []string      // their addresses; calls go to the first
	Log      *Log
}

// Submit runs build. It fetches the outputs unless the job detaches, and the sources are gone when it returns.
func (c Client) Submit(ctx context.Context, job workload.Job) (Event, error) {
	if job.Shape == workload.Rooted && job.Reference == "" {
		e, err := c.Put(ctx, job)
		if job.Reference = Answer[Stored](e).Reference; err != nil || e.Exit != 0 {
			return e, err
		}
	}
	sources, err := os.MkdirTemp("", "chaos-sources-")
	if err != nil {
		return Event{}, err
	}
	defer os.RemoveAll(sources)
	recipe, err := job.Write(sources)
	if err != nil {
		return Event{}, err
	}
	e := Event{Op: OpBuild, Subject: job.Reference, Job: &job, Args: append([]string{recipe, "--json"}, job.Flags()...)}
	if job.Key == "" { // a repeat would be another build
		return c.once(ctx, e, !job.Detach)
	}
	return c.persist(ctx, e, !job.Detach)
}

// Put stores the image of a Rooted job.
func (c Client) Put(ctx context.Context, job workload.Job) (Event, error) {
	image, err := os.MkdirTemp("", "chaos-image-")
	if err != nil {
		return Event{}, err
	}
	defer os.RemoveAll(image)
	if err := job.WriteImage(image); err != nil {
		return Event{}, err
	}
	return c.persist(ctx, Event{Op: OpPut, Job: &job, Args: []string{image, "--json"}}, false)
}

// Ask runs any other command, on a subject if it takes one. Wait fetches the outputs.
func (c Client) Ask(ctx context.Context, op Op, subject string) (Event, error) {
	e := Event{Op: op, Subject: subject}
	if subject != "" {
		e.Args = append(e.Args, subject)
	}
	if op != OpCat {
		e.Args = append(e.Args, "--json")
	}
	if op == OpStatus {
		return c.once(ctx, e, false)
	}
	return c.persist(ctx, e, op == OpWait)
}

// Pin pins a build or a reference.
func (c Client) Pin(ctx context.Context, name, target string) (Event, error) {
	return c.persist(ctx, Event{Op: OpPin, Subject: target, Args: []string{name, target, "--json"}}, false)
}

// Administer runs one of the cluster commands, once.
func (c Client) Administer(ctx context.Context, args ...string) (Event, error) {
	return c.once(ctx, Event{Op: OpCluster, Args: slices.Concat(args, []string{"--json"})}, false)
}

func (c Client) persist(ctx context.Context, request Event, fetch bool) (Event, error) {
	for try := 1; ; try++ {
		e, err := c.once(ctx, request, fetch)
		if err != nil || e.Exit != ExitUnreachable || try == tries {
			return e, err
		}
	}
}

func (c Client) once(ctx context.Context, e Event, fetch bool) (Event, error) {
	args := slices.Concat(c.Site.Enter, []string{c.Program, string(e.Op)}, e.Args)
	var out string
	if fetch {
		var err error
		if out, err = os.MkdirTemp("", "chaos-outputs-"); err != nil {
			return e, err
		}
		defer os.RemoveAll(out)
		args = append(args, "-o", out+"/outputs")
		if c.Reports || e.Job != nil && e.Job.Shape == workload.Coin {
			args = append(args, "--reports", out+"/reports")
		}
	}
	patient, cancel := context.WithTimeout(ctx, c.Patience)
	defer cancel()
	var stdout, stderr strings.Builder
	cmd := exec.CommandContext(patient, args[0], args[1:]...)
	cmd.Env = append(os.Environ(), "QUARRY_CONFIG="+c.Site.Config)
	cmd.Stdout, cmd.Stderr = &stdout, &stderr

	e.Site, e.Final, e.Start = c.Site.Name, c.Final, time.Now()
	err := cmd.Run()
	e.End = time.Now()
	if ctx.Err() != nil || cmd.ProcessState == nil {
		return e, errors.Join(ctx.Err(), err)
	}
	e.Exit, e.Stdout, e.Stderr = cmd.ProcessState.ExitCode(), stdout.String(), stderr.String()
	if err != nil && patient.Err() != nil {
		e.Exit = Hung
	}
	if e.Op == OpCat {
		blob := workload.Describe(workload.KindFile, e.Stdout)
		e.Blob, e.Stdout = &blob, ""
	}
	if fetch && e.Exit == 0 {
		if e.Files, err = describeTree(out + "/outputs"); err != nil {
			return e, err
		}
	}
	if fetch {
		if e.Reports, err = describeTree(out + "/reports"); err != nil && !errors.Is(err, fs.ErrNotExist) {
			return e, err
		}
	}
	c.Log.Add(e)
	return e, nil
}

// describeTree hashes everything below root.
func describeTree(root string) (map[string]workload.File, error) {
	files := map[string]workload.File{}
	return files, filepath.Walk(root, func(path string, info fs.FileInfo, err error) error {
		if err != nil || path == root {
			return err
		}
		file := workload.File{Kind: workload.KindDirectory}
		if info.Mode()&fs.ModeSymlink != 0 {
			var target string
			target, err = os.Readlink(path)
			file = workload.Describe(workload.KindLink, target)
		} else if !info.IsDir() {
			var data []byte
			data, err = os.ReadFile(path)
			file = workload.Describe(workload.KindFile, string(data))
			file.Executable = info.Mode()&0o100 != 0
		}
		files[strings.TrimPrefix(path, root+"/")] = file
		return err
	})
}
