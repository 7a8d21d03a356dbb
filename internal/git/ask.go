package git

// This file asks a checkout the questions whose answers the steps of its project get.

import (
	"context"
	"errors"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/answers"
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
	q.work.Go(q.askSettings)
	q.work.Go(q.askPrivateNames)
	q.work.Go(func() { q.askSources(project, submitted) })
	q.work.Go(q.askChanges)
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
	output, err := q.checkout.run(q.ctx, input, arguments...)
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

// askChanges runs no comparison whose outcome the status has already shown.
func (q *inquiry) askChanges() {
	status := q.git("", "status", "--porcelain")
	var staged, unstaged, both, submodules bool
	for line := range strings.Lines(status) {
		if len(line) > 3 && line[0] != '?' {
			staged, unstaged, both = staged || line[0] != ' ', unstaged || line[1] != ' ', both || line[:2] == "MM"
			name := strings.TrimSuffix(line[3:], "\n")
			if unquoted, err := strconv.Unquote(name); err == nil {
				name = unquoted
			}
			info, err := os.Lstat(path.Join(q.checkout.Top, name))
			submodules = submodules || err == nil && info.IsDir()
		}
	}
	diffs := map[answers.Diff]diff{answers.Unstaged: q.diff(unstaged), answers.Staged: q.diff(staged, "--cached")}
	if diffs[answers.SinceHead] = diffs[answers.Unstaged]; staged && q.commit != "" {
		diffs[answers.SinceHead] = q.diff(true, q.commit)
	}
	for which, d := range diffs {
		q.setIf(which.Differs(), d.names != "")
		q.set(which.Names(), d.names)
		q.set(which.Summary(), d.summary)
	}
	if q.set(answers.Status, status); submodules {
		status = q.git("", "-c", "color.status=false", "status", "--short", "--no-branch")
	}
	q.set(answers.ShortStatus, status)
	q.setIf(answers.SubmodulesDirty, submodules)
	// A staged change counts even if the file has been put back.
	q.setIf(answers.IsDirty, both || diffs[answers.SinceHead].names != "")
}

type diff struct{ names, summary string }

func (q *inquiry) diff(mayDiffer bool, options ...string) (d diff) {
	if !mayDiffer {
		return d
	}
	var names []string
	command := slices.Concat([]string{"diff", "--no-color", "--raw", "--shortstat"}, options, []string{"--"})
	for line := range strings.SplitSeq(q.git("", command...), "\n") {
		// Such a line has two modes and two objects, and then what --name-status prints.
		if fields := strings.SplitN(line, " ", 5); strings.HasPrefix(line, ":") && len(fields) == 5 {
			names = append(names, fields[4])
		} else {
			d.summary = line
		}
	}
	d.names = strings.Join(names, "\n")
	return d
}

func (q *inquiry) askSubmodules() {
	var listing string
	if q.checkout.Below(q.checkout.Top).Tracks(".gitmodules") {
		var err error
		// This fails for a submodule that .gitmodules lacks, which need not stop a project that never asks.
		if listing, err = q.checkout.run(q.ctx, "", "submodule", "status", "--recursive"); err != nil {
			listing = answers.Unknown
		}
	}
	q.set(answers.Submodules, strings.TrimSuffix(listing, "\n"))
}
