package git

// This file lays out the answers of a project's checkouts as inputs of its generator. See package answers.

import (
	"context"
	"crypto/sha256"
	"fmt"
	"io/fs"
	"path"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// An Input is a file, a link or an empty directory, by its path in the generator's working directory.
type Input struct {
	Path string
	Mode fs.FileMode // fs.ModeSymlink, fs.ModeDir, 0o755 or 0o644
	Text string      // the content, or a link's target
}

// standIn finds the program among the generator's inputs, which every edge has too.
const standIn = "#!/bin/sh\nexec /build/quarry " + answers.StandInVerb + " \"$@\"\n"

// Inputs returns the answers of the checkout around a project, and of those inside it that a scan has met.
// What takes long to find is remembered in the directory cache, unless that is "".
func (all *Checkouts) Inputs(ctx context.Context, project, cache string, submitted Submitted) ([]Input, error) {
	var checkouts []*Checkout
	around := all.Around(project)
	if around != nil {
		checkouts = append(checkouts, around)
	}
	hasOthers := ""
	for dir, c := range all.around {
		if c != nil && c.Top == dir && strings.HasPrefix(dir, project+"/") {
			checkouts = append(checkouts, c)
		} else if c != nil && c.Top == dir && c != around {
			hasOthers = answers.Yes
		}
	}
	if len(checkouts) == 0 {
		return nil, nil
	}
	inputs := make([][]Input, len(checkouts))
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i, c := range checkouts {
		group.Go(func() error {
			dir := c.Top
			if c == around {
				dir = project
			}
			files, err := c.ask(ctx, dir, cache, submitted)
			if err == nil {
				files[answers.HasOthers] = hasOthers
				inputs[i] = layOut(c.placeOfGit(project), files)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return nil, err
	}
	return append(slices.Concat(inputs...), Input{answers.StandIn, 0o755, standIn}), nil
}

// Tripwire returns the input by which a generator that gets no answers fails if it looks for .git. Outside a checkout
// there is none, since finding no .git is then right.
func (all *Checkouts) Tripwire(project string) []Input {
	if c := all.Around(project); c != nil {
		return []Input{{c.placeOfGit(project), fs.ModeSymlink, answers.Unasked}}
	}
	return nil
}

// placeOfGit returns where steps find the checkout's .git. If it is above the project, it is right above it there.
func (c *Checkout) placeOfGit(project string) string {
	if below, isInside := strings.CutPrefix(c.Top+"/", project+"/"); isInside {
		return path.Join(answers.Project, below, ".git")
	}
	return ".git"
}

// layOut gives the .git what scripts read from one without git: HEAD, the files of the branch and its tags, and the
// names of the hooks.
func layOut(dotGit string, files map[answers.File]string) (inputs []Input) {
	add := func(name string, mode fs.FileMode, text string) { inputs = append(inputs, Input{name, mode, text}) }
	own := fmt.Sprintf("%.8x", sha256.Sum256([]byte(dotGit)))
	for file, text := range files {
		add(path.Join(answers.Root, own, string(file)), 0o644, text)
	}
	add(dotGit+"/"+answers.Marker, 0o644, own)
	commit, branch := files[answers.Commit], files[answers.Branch]
	if branch == "" {
		add(dotGit+"/HEAD", 0o644, commit+"\n")
	} else if add(dotGit+"/HEAD", 0o644, "ref: "+branch+"\n"); commit != "" {
		add(dotGit+"/"+branch, 0o644, commit+"\n")
	}
	if shallow := files[answers.Shallow]; shallow != "" {
		add(dotGit+"/shallow", 0o644, shallow+"\n")
	}
	for _, t := range parseTags(files[answers.LooseTags]) {
		add(dotGit+"/"+t.name, 0o644, t.object+"\n")
	}
	for name := range strings.FieldsFuncSeq(files[answers.Hooks], func(r rune) bool { return r == 0 }) {
		add(dotGit+"/"+name, fs.ModeSymlink, answers.TrapDir+"/"+answers.HookTrap)
	}
	for _, dir := range []string{"hooks", "objects", "refs/heads", "refs/tags"} {
		add(dotGit+"/"+dir, fs.ModeDir, "")
	}
	for _, name := range answers.Withheld {
		add(dotGit+"/"+name, fs.ModeSymlink, answers.TrapDir+"/"+path.Base(name))
	}
	return inputs
}
