package ninja

// This file keeps the directory in which a build stages files. Nothing there is the user's.

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"path/filepath"
	"slices"
	"strconv"
	"syscall"

	"github.com/quarrylabs/quarry/internal/ninja/disk"
	"github.com/quarrylabs/quarry/internal/ninja/local"
	"github.com/quarrylabs/quarry/internal/ninja/state"
	"github.com/quarrylabs/quarry/internal/ninja/view"
)

const (
	stagingDir = state.Dir + "/staging"
	// asideDir is where earlier releases kept the files that they had taken from their places.
	asideDir = state.Dir + "/work"
)

// refuseFilesAside fails if a killed build of an earlier release has yet to put the user's files back.
func (p *Project) refuseFilesAside() error {
	dir := p.runner.Path(asideDir)
	journals, _ := fs.Glob(os.DirFS(dir), "*/journal-1") // the patterns are sound
	if links, _ := fs.Glob(os.DirFS(dir), "*/*.origin"); len(journals)+len(links) > 0 {
		return &InputError{fmt.Errorf("an earlier version of Quarry has set files aside in %s. "+
			"Build once with that version, which puts them back, or move what you need from there and remove it", dir)}
	}
	return nil
}

func (p *Project) ownStaging() string {
	return path.Join(p.runner.Path(stagingDir), strconv.Itoa(os.Getpid()))
}

func (p *Project) temporaryName() string {
	dir := p.ownStaging()
	_ = os.MkdirAll(dir, 0o777) // its use will fail
	p.temporaries++
	return dir + "/" + strconv.Itoa(p.temporaries)
}

// sweep removes what this build has staged, or a killed one.
func (p *Project) sweep() {
	names, _ := disk.ReadNames(p.runner.Path(stagingDir)) // a build with nothing to do has none
	for _, pid := range names {
		if !slices.Contains(slices.Collect(local.Ancestors), pid) { // an edge of that build has started this one
			for _, dir := range append(p.viewDirsOf(pid), p.runner.Path(stagingDir+"/"+pid)) {
				_ = view.Sweep(dir) // it only takes room
			}
		}
	}
}

// sweepAfterAKill starts a shell that removes a directory if this process dies before it calls stop.
func sweepAfterAKill(dir string) (stop func()) {
	sweeper := exec.Command("/bin/sh", "-c", `read ended || rm -rf "$0" || { sleep 1; rm -rf "$0"; }`, dir)
	sweeper.SysProcAttr = &syscall.SysProcAttr{Setsid: true}
	pipe, err := sweeper.StdinPipe()
	if err != nil || sweeper.Start() != nil { // the next build sweeps
		return func() {}
	}
	return func() {
		_, _ = fmt.Fprintln(pipe) // it may have been killed
		_ = sweeper.Wait()
	}
}

// tidyUp comes last in a build. If root has built in a user's directory, the user must be able to build there again.
func (p *Project) tidyUp() {
	p.sweep()
	if owner := disk.StatOf(p.runner.Dir); os.Geteuid() == 0 && owner.User != 0 {
		_ = filepath.WalkDir(p.runner.Path(state.Dir), func(name string, entry fs.DirEntry, err error) error {
			isOwn := path.Base(path.Dir(name)) == state.Dir || path.Base(name) == originsFile ||
				path.Dir(name) == p.runner.Path(untoldDir)
			if err == nil && (entry.IsDir() || isOwn && disk.StatOf(name).Links == 1) {
				giveTo(owner, name)
			}
			return nil
		})
	}
}
