package git

// This file asks for the commits and the tags that the steps of a project get.

import (
	"crypto/sha256"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// MaxCommits bounds the history that steps get. Each new commit uploads that much again, about 500 bytes a commit.
const MaxCommits = 1000

// askHistory takes the commits in the order in which git walks them, so a walk that ends early lacks none.
func (q *inquiry) askHistory(cache string) {
	var commits []string
	if q.commit != "" {
		commits = strings.Fields(q.git("", "rev-list", "--max-count="+strconv.Itoa(MaxCommits+1), q.commit, "--"))
	}
	isCut, shallow := len(commits) > MaxCommits, q.readShallow()
	commits = commits[:min(len(commits), MaxCommits)]
	replaced := q.git("", "for-each-ref", "--format=%(refname:strip=2) %(objectname)", "refs/replace")
	q.work.Go(func() { q.askCommits(commits, replaced) })
	q.setIf(answers.IsCut, isCut)
	q.set(answers.Shallow, shallow)
	allTags := q.git("", "show-ref", "--tags", "--dereference")
	q.askTags(allTags, commits)
	var walked walk
	if isCut {
		walked = q.recallWalk(cache, q.commit+allTags+shallow+replaced, allTags != "")
	}
	q.set(answers.Count, walked.Count)
	q.set(answers.Description, walked.Description)
	q.set(answers.DescriptionByTags, walked.DescriptionByTags)
}

// askCommits takes a line for each replaced object: its name, and its replacement's.
func (q *inquiry) askCommits(commits []string, replaced string) {
	var lines, replacements []string
	for line := range strings.SplitSeq(replaced, "\n") {
		if original, replacement, _ := strings.Cut(line, " "); slices.Contains(commits, original) {
			lines, replacements = append(lines, line), append(replacements, replacement)
		}
	}
	q.set(answers.Replacements, strings.Join(lines, "\n"))
	q.set(answers.Commits, q.objects(slices.Concat(commits, replacements)))
}

func (q *inquiry) objects(names []string) string {
	if len(names) == 0 {
		return ""
	}
	return q.git(strings.Join(names, "\n")+"\n", "--no-replace-objects", "cat-file", "--batch")
}

func (q *inquiry) readShallow() string {
	name := q.git("", "rev-parse", "--git-path", "shallow")
	if !path.IsAbs(name) {
		name = q.checkout.Top + "/" + name
	}
	text, err := os.ReadFile(name)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		q.fail(&UnreadableError{q.checkout.Top, err})
	}
	return strings.TrimSpace(string(text))
}

// askTags takes what git show-ref prints: a line for each tag, and for an annotated one another with what it leads to.
func (q *inquiry) askTags(listing string, commits []string) {
	type tag struct{ name, object, target string }
	var tags []tag
	for line := range strings.Lines(listing) {
		object, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		if strings.HasSuffix(name, "^{}") {
			tags[len(tags)-1].target = object
		} else {
			tags = append(tags, tag{name, object, object})
		}
	}
	isGiven := map[string]bool{}
	for _, commit := range commits {
		isGiven[commit] = true
	}
	var lines, annotated []string
	hasAll := true
	for _, t := range tags {
		if !isGiven[t.target] {
			hasAll = false
		} else if lines = append(lines, t.object+" "+t.name); t.object != t.target {
			lines, annotated = append(lines, "^"+t.target), append(annotated, t.object)
		}
	}
	q.set(answers.Tags, strings.Join(lines, "\n"))
	q.set(answers.TagObjects, q.objects(annotated))
	q.setIf(answers.HasAllTags, hasAll)
}

// A walk is what git finds by going through a whole history, which takes seconds for a million commits.
type walk struct {
	Key                                   string
	Count, Description, DescriptionByTags string
}

// recallWalk keeps each checkout's last one in a directory. facts are all that it depends on.
func (q *inquiry) recallWalk(cache, facts string, hasTags bool) (w walk) {
	key := fmt.Sprintf("%x", sha256.Sum256([]byte(facts)))
	file := fmt.Sprintf("%s/%x", cache, sha256.Sum256([]byte(q.checkout.Top)))
	if cache != "" {
		if text, err := os.ReadFile(file); err == nil && json.Unmarshal(text, &w) == nil && w.Key == key {
			return w
		}
	}
	w = walk{Key: key}
	var all sync.WaitGroup
	all.Go(func() { w.Count = q.git("", "rev-list", "--count", q.commit, "--") })
	if hasTags {
		all.Go(func() { w.Description = q.describe() })
		all.Go(func() { w.DescriptionByTags = q.describe("--tags") })
	}
	all.Wait()
	q.mu.Lock()
	defer q.mu.Unlock()
	if text, err := json.Marshal(w); cache != "" && q.err == nil && err == nil && os.MkdirAll(cache, 0o700) == nil {
		_ = os.WriteFile(file, text, 0o600) // a file that is missing or torn only costs another walk
	}
	return w
}

// describe returns "" if no tag describes the commit.
func (q *inquiry) describe(options ...string) string {
	all := "--abbrev=" + strconv.Itoa(len(q.commit))
	text := q.git("", append(append([]string{"describe", "--long", "--always", all}, options...), q.commit)...)
	if text == q.commit {
		return ""
	}
	return text
}
