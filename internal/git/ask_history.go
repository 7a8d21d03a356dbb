package git

// This file asks for the commits and the tags that the steps of a project get.

import (
	"errors"
	"io/fs"
	"os"
	"slices"
	"strconv"
	"strings"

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
	tags := parseTags(allTags)
	q.askTags(tags, commits)
	outline := ""
	if isCut {
		outline = q.recallOutline(cache, tags, q.commit+allTags+shallow+replaced)
	}
	q.set(answers.Outline, outline)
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
	text, err := os.ReadFile(q.checkout.absolute(q.git("", "rev-parse", "--git-path", "shallow")))
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		q.fail(&UnreadableError{q.checkout.Top, err})
	}
	return strings.TrimSpace(string(text))
}

// A tag's object is its target, unless it is annotated.
type tag struct{ name, object, target string }

// parseTags takes what git show-ref prints: a line for each tag, and for an annotated one another with its target.
func parseTags(listing string) (tags []tag) {
	for line := range strings.Lines(listing) {
		object, name, _ := strings.Cut(strings.TrimSpace(line), " ")
		if strings.HasSuffix(name, "^{}") {
			tags[len(tags)-1].target = object
		} else {
			tags = append(tags, tag{name, object, object})
		}
	}
	return tags
}

func (q *inquiry) askTags(tags []tag, commits []string) {
	isGiven := map[string]bool{}
	for _, commit := range commits {
		isGiven[commit] = true
	}
	var lines, annotated, loose []string
	hasAll, hasAllLoose := true, true
	common := q.checkout.absolute(q.git("", "rev-parse", "--git-common-dir"))
	for _, t := range tags {
		info, err := os.Lstat(common + "/" + t.name)
		isLoose := err == nil && !info.IsDir()
		if !isGiven[t.target] {
			hasAll, hasAllLoose = false, hasAllLoose && !isLoose
			continue
		} else if isLoose {
			loose = append(loose, t.object+" "+t.name+"\n")
		}
		if lines = append(lines, t.object+" "+t.name); t.object != t.target {
			lines, annotated = append(lines, "^"+t.target), append(annotated, t.object)
		}
	}
	q.set(answers.LooseTags, strings.Join(loose, ""))
	q.setIf(answers.HasAllLooseTags, hasAllLoose)
	q.set(answers.Tags, strings.Join(lines, "\n"))
	q.set(answers.TagObjects, q.objects(annotated))
	q.setIf(answers.HasAllTags, hasAll)
}
