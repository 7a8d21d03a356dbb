package standin

// This file answers questions about commits, the branch and tags.

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
	"github.com/quarrylabs/quarry/internal/lazy"
)

var (
	// fromHead matches the revisions that need no reference but HEAD.
	fromHead = lazy.Regexp(`^(HEAD|@)([~^]\d*|\^\{commit\})*$`)
	// otherPlaceholders print references, notes, signatures or the log of references.
	otherPlaceholders = lazy.Regexp(`%[-+ ]?([dDNGgS]|\((describe|decorate))`)

	errOtherTags = errors.New("they get only the tags of the newest commits on this branch")
)

// partsFor returns what the small repository needs for some revisions.
func partsFor(revisions []string) (parts, error) {
	has := withCommits
	for _, revision := range revisions {
		if strings.HasPrefix(revision, ":") || strings.Contains(revision, "@{") { // these search what the repository lacks
			return 0, unknownOption(revision)
		} else if !fromHead().MatchString(revision) {
			has |= withBranch | withTags
		}
	}
	return has, nil
}

// isHead reports whether a revision is a plain name for the commit that is checked out.
func (q *question) isHead(revision string) bool {
	revision = strings.TrimSuffix(strings.TrimSuffix(revision, "^{commit}"), "^0")
	if revision == "HEAD" || revision == "@" {
		return true
	} else if revision != "" && strings.HasPrefix(q.get(answers.Commit), revision) && len(revision) >= q.digits("1") {
		return true
	}
	branch := q.get(answers.Branch)
	return revision != "" && (revision == branch || "refs/heads/"+revision == branch)
}

// digits returns how many git would print of HEAD for the value of --abbrev. It knows the checkout's other objects.
func (q *question) digits(value string) int {
	value = cmp.Or(value, q.abbrev)
	digits, _ := strconv.Atoi(value) // git refuses what is no number
	if value == "" {
		digits, _ = strconv.Atoi(q.get(answers.Abbrev)) // 0 before the first commit
	} else if digits > 0 {
		least, _ := strconv.Atoi(q.get(answers.LeastAbbrev))
		digits = max(digits, least)
	}
	return digits
}

// uniqueWords lengthens each abbreviation as git would.
func (q *question) uniqueWords(words []string) []string {
	words = slices.Clone(words)
	for i, word := range words {
		name, value, _ := strings.Cut(word, "=")
		if (name == "--short" || name == "--abbrev") && value != "" && q.digits(value) > 0 {
			words[i] = name + "=" + strconv.Itoa(q.digits(value))
		}
	}
	return words
}

// aboutCommits answers a question whose operands are revisions.
func (q *question) aboutCommits(revisions []string, has parts) (Reply, error) {
	needed, err := partsFor(revisions)
	if err != nil {
		return Reply{}, err
	}
	reply, err := q.consult(has|needed, q.uniqueWords(q.words))
	isNo := q.command == "merge-base" && reply.Code == 1 && reply.Messages == ""
	if isNo || needed == withCommits && q.get(answers.Commit) == "" {
		// Before the first commit, it fails in the checkout too.
		return reply, err
	}
	return trust(reply, err)
}

func (q *question) revParse() (Reply, error) {
	a, err := q.arguments("--verify -q --quiet --short --abbrev-ref --symbolic-full-name --symbolic --show-toplevel " +
		"--show-cdup --show-prefix --git-dir --absolute-git-dir --git-common-dir --git-path= --is-inside-work-tree " +
		"--is-inside-git-dir --is-bare-repository --is-shallow-repository --show-object-format --path-format")
	switch {
	case err != nil:
		return Reply{}, err
	case a.has("--show-prefix") && !q.hasTop() || a.has("--show-prefix", "--show-cdup") && q.isOutside:
		return Reply{}, errors.New("they find the project at another path than the checkout has it")
	case slices.Equal(q.words, []string{"HEAD"}) && q.get(answers.Commit) != "":
		// So every clone has a hit, however deep it is.
		return printed(q.get(answers.Commit))
	case a.has("--git-dir", "--absolute-git-dir", "--git-common-dir", "--git-path"):
		return q.aboutPaths(a)
	case a.has("--abbrev-ref", "--symbolic-full-name"):
		return q.aboutCommits(a.operands, withBranch)
	}
	return q.aboutCommits(a.operands, 0)
}

// aboutPaths puts the .git that the step finds in place of the small repository.
func (q *question) aboutPaths(a arguments) (Reply, error) {
	dotGit := q.dotGit
	if q.dir+"/.git" == dotGit && !q.isOutside && !a.has("--absolute-git-dir", "--path-format") {
		dotGit = ".git"
	}
	return q.in(withCommits|withBranch, func(r *repository) (Reply, error) {
		reply, err := trust(r.run(append([]string{q.command}, q.uniqueWords(q.words)...)...))
		reply.Output = strings.ReplaceAll(reply.Output, r.gitDir, dotGit)
		return reply, err
	})
}

const walkOptions = "-NUMBER -n= --max-count= --skip= --first-parent --merges --no-merges --reverse --no-walk " +
	"--since= --until= --format --pretty --oneline --date= --abbrev --abbrev-commit --no-abbrev --no-abbrev-commit " +
	"--parents "

func (q *question) log() (Reply, error) {
	a, err := q.arguments(walkOptions + "-s --no-patch -q --quiet -z --no-color --color --no-decorate --no-notes " +
		"--no-show-signature --encoding")
	if err != nil {
		return Reply{}, err
	}
	// Even with no patch to print, show compares the commit's files. It is otherwise the same as log, but for a tag.
	silencers := []string{"-s", "--no-patch", "-q", "--quiet"}
	if q.command == "show" && a.has(silencers...) && !slices.ContainsFunc(a.operands, q.isTag) {
		q.command, q.words = "log", append([]string{"--no-walk=unsorted"}, q.words...)
	}
	q.words = slices.DeleteFunc(slices.Clone(q.words), func(word string) bool {
		return q.command == "log" && slices.Contains(silencers, word)
	})
	if q.asksIfCommitted(a) {
		q.words, a.operands = a.words(), nil
	}
	return q.walk(a, 0)
}

// asksIfCommitted reports whether a log prints a fixed text if any commit has a file in this directory, and HEAD has
// one. It then needs no path. Gnulib's git-version-gen begins so.
func (q *question) asksIfCommitted(a arguments) bool {
	format := a.last("--format", "--pretty")
	if q.command != "log" || len(a.options) != 2 || !a.has("-1") ||
		!slices.Equal(slices.Concat(a.operands, a.paths), []string{"."}) ||
		!strings.HasPrefix(format, "format:") || strings.Contains(format, "%") {
		return false
	}
	staged := q.get(answers.Staged.Names())
	for name := range strings.SplitSeq(q.get(answers.Tracked), "\x00") {
		if name != "" && strings.HasPrefix(q.home+"/"+name, q.dir+"/") && !strings.Contains(staged, name) {
			return true
		}
	}
	return false
}

func (q *question) isTag(revision string) bool {
	if fromHead().MatchString(revision) {
		return false
	}
	reply, _ := q.in(withCommits|withBranch|withTags, func(r *repository) (Reply, error) {
		return r.run("cat-file", "-t", revision)
	})
	return reply.Output == "tag\n" // any error comes again
}

func (q *question) revList() (Reply, error) {
	a, err := q.arguments(walkOptions + "--count --timestamp --max-parents --no-commit-header --tags")
	switch {
	case err != nil:
		return Reply{}, err
	case a.has("--tags") && !q.is(answers.HasAllTags):
		return Reply{}, errOtherTags
	case a.has("--tags"):
		return q.walk(a, withTags)
	case a.has("--count") && q.is(answers.IsCut):
		if reply, err := q.countByOutline(a); err == nil { // otherwise the newest commits may do
			return reply, nil
		}
	}
	return q.walk(a, 0)
}

// countByOutline fails for a path, and for a commit's name other than HEAD's, since the outline has neither.
func (q *question) countByOutline(a arguments) (Reply, error) {
	if _, err := partsFor(a.operands); err != nil || len(a.paths) > 0 {
		return Reply{}, cmp.Or(err, unknownOption("a path"))
	}
	words := append([]string{q.command}, a.words()...)
	for _, operand := range a.operands {
		ends := strings.Split(operand, "..")
		if last := &ends[len(ends)-1]; q.isHead(*last) {
			*last = "HEAD"
		}
		words = append(words, strings.Join(ends, ".."))
	}
	return q.inOutline(func(r *repository) (Reply, error) { return trust(r.run(append(words, "--")...)) })
}

func (q *question) walk(a arguments, has parts) (Reply, error) {
	for _, format := range a.values("--format", "--pretty") {
		if found := otherPlaceholders().FindString(strings.ReplaceAll(format, "%%", "")); found != "" {
			return Reply{}, unknownOption(found)
		}
	}
	if err := q.heedLogSettings(a); err != nil {
		return Reply{}, err
	}
	return q.aboutCommits(a.operands, has)
}

func (q *question) catFile() (Reply, error) {
	a, err := q.arguments("-p -t -s -e")
	if err != nil {
		return Reply{}, err
	}
	return q.aboutCommits(a.operands, 0)
}

func (q *question) mergeBase() (Reply, error) {
	a, err := q.arguments("--is-ancestor")
	if err != nil {
		return Reply{}, err
	}
	return q.aboutCommits(a.operands, 0)
}

func (q *question) symbolicRef() (Reply, error) {
	a, err := q.arguments("--short -q --quiet")
	if err != nil || !slices.Equal(a.operands, []string{"HEAD"}) {
		return Reply{}, cmp.Or(err, unknownOption("any reference but HEAD"))
	}
	return q.consult(withBranch, q.words)
}

func (q *question) branch() (Reply, error) {
	if !slices.Equal(q.words, []string{"--show-current"}) {
		return Reply{}, errors.New("they get only the current branch, which --show-current prints")
	}
	return printed(strings.TrimPrefix(q.get(answers.Branch), "refs/heads/"))
}

func (q *question) tag() (Reply, error) {
	a, err := q.arguments("-l --list --points-at= --sort= --merged= --contains=")
	switch {
	case err != nil:
		return Reply{}, err
	case len(a.operands) > 0 && !a.has("-l", "--list", "--points-at", "--merged", "--contains"):
		return Reply{}, errNoChange
	case !a.has("--points-at") && !q.is(answers.HasAllTags) && (!a.has("--merged") || q.is(answers.IsCut)):
		return Reply{}, errOtherTags
	}
	revisions := strings.Fields(strings.Join(a.values("--points-at", "--merged", "--contains"), " "))
	reply, err := q.aboutCommits(revisions, withTags)
	if err == nil && strings.Count(reply.Output, "\n") > 1 {
		err = q.checkTagOrder(a)
	}
	return reply, err
}
