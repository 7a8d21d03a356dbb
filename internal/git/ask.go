package git

// This file asks a checkout the questions whose answers the steps of its project get.

import (
	"context"
	"errors"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

// An inquiry gathers one checkout's answers, several at a time. After an error they are of no use.
type inquiry struct {
	ctx      context.Context //nolint:containedctx // An inquiry lasts for one call.
	checkout *Checkout
	commit   string // "" before the first one
	work     sync.WaitGroup

	mu    sync.Mutex
	files map[answers.File]string
	err   error
}

// Head returns the commit that is checked out, or "" if the branch has none yet.
func (c *Checkout) Head(ctx context.Context) (string, error) {
	commit, err := c.run(ctx, "", "rev-parse", "--quiet", "--verify", "HEAD")
	if errors.Is(err, errNone) {
		err = nil
	}
	return strings.TrimSpace(commit), err
}

// ask takes a directory of the checkout, and one in which to remember what takes long to find, or "".
func (c *Checkout) ask(ctx context.Context, project, cache string, submitted Submitted) (map[answers.File]string, error) {
	commit, err := c.Head(ctx)
	if err := errors.Join(err, c.ReadIndex(ctx)); err != nil {
		return nil, err
	}
	q := &inquiry{ctx: ctx, checkout: c, commit: commit, files: map[answers.File]string{}}
	q.set(answers.Commit, commit)
	q.work.Go(func() {
		branch := q.git("", "symbolic-ref", "--quiet", "HEAD")
		q.set(answers.Branch, branch)
		q.setIf(answers.HasTwin, strings.TrimPrefix(branch, "refs/heads/") != q.git("", "symbolic-ref", "-q", "--short",
			"HEAD"))
	})
	q.work.Go(func() { q.askSettings(submitted) })
	q.work.Go(q.askPrivateNames)
	q.work.Go(func() { q.askSources(project, submitted) })
	q.work.Go(func() { q.askChanges(cache) })
	q.work.Go(q.askSubmodules)
	q.work.Go(func() { q.askHistory(cache) })
	q.work.Go(func() { q.set(answers.Abbrev, q.digits("--short")) })
	q.work.Go(func() { q.set(answers.LeastAbbrev, q.digits("--short=4")) })
	listing, prefix := c.Below(project), ""
	if project != c.Top {
		prefix = c.relative(project) + "/"
	}
	var tracked strings.Builder
	for _, name := range listing.paths {
		tracked.WriteString(name[listing.prefix:] + "\x00")
	}
	q.set(answers.Prefix, prefix)
	q.set(answers.Tracked, tracked.String())
	q.work.Wait()
	return q.files, q.err
}

func (q *inquiry) set(file answers.File, text string) {
	q.mu.Lock()
	defer q.mu.Unlock()
	q.files[file] = text
}

func (q *inquiry) setIf(file answers.File, isTrue bool) {
	text := ""
	if isTrue {
		text = answers.Yes
	}
	q.set(file, text)
}

func (q *inquiry) fail(err error) {
	q.mu.Lock()
	defer q.mu.Unlock()
	if q.err == nil {
		q.err = err
	}
}

func (q *inquiry) failure() error {
	q.mu.Lock()
	defer q.mu.Unlock()
	return q.err
}

// git returns what a command prints, without the end of its last line.
func (q *inquiry) git(input string, arguments ...string) string {
	return q.gitOn("", input, arguments...)
}

// gitOn is git with a scratch index, unless that is "".
func (q *inquiry) gitOn(index, input string, arguments ...string) string {
	output, err := q.checkout.runOn(q.ctx, index, input, arguments...)
	if err != nil && !errors.Is(err, errNone) {
		q.fail(err)
	}
	return strings.TrimSuffix(output, "\n")
}

func (q *inquiry) digits(option string) string {
	if q.commit == "" {
		return ""
	}
	return strconv.Itoa(len(q.git("", "rev-parse", option, q.commit)))
}

// commonBranch matches the descriptions by a branch that any clone may have, which give nothing away.
var commonBranch = lazy.Regexp(`^(heads|remotes/origin)/(HEAD|main|master)(-\d+-g[0-9a-f]+)?$`)

// askSubmodules withholds a description that names a remote, or a branch that is not checked out.
func (q *inquiry) askSubmodules() {
	var listing string
	if q.checkout.Below(q.checkout.Top).Tracks(".gitmodules") {
		var err error
		// This fails for a submodule that .gitmodules lacks, which need not stop a project that never asks.
		if listing, err = q.checkout.run(q.ctx, "", "submodule", "status", "--recursive"); err != nil {
			listing = answers.Unknown
		}
	}
	lines := strings.Split(strings.TrimSuffix(listing, "\n"), "\n")
	for i, line := range lines {
		name, description := answers.SubmoduleIn(line)
		// The name of any other reference has a slash, but for the stash.
		if !strings.Contains(description, "/") || commonBranch().MatchString(description) {
			continue
		}
		inner := &Checkout{Top: q.checkout.absolute(name)}
		// After an error, it is withheld.
		branch, _ := inner.run(q.ctx, "", "symbolic-ref", "--quiet", "HEAD")
		if branch != "refs/"+description+"\n" && !inner.hasTag(q.ctx, description) {
			lines[i] = strings.TrimSuffix(line, description+")") + answers.Unknown + ")"
		}
	}
	q.set(answers.Submodules, strings.Join(lines, "\n"))
}

// distance matches what git describe puts after a name.
var distance = lazy.Regexp(`(-\d+-g[0-9a-f]+|[~^].*)$`)

// hasTag reports whether a description begins with one.
func (c *Checkout) hasTag(ctx context.Context, description string) bool {
	_, err := c.run(ctx, "", "show-ref", "--verify", "refs/tags/"+distance().ReplaceAllString(description, ""))
	return err == nil
}
