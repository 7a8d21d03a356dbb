package standin

// This file has the commands with which projects look after a checkout while they configure.

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// submodule lets an update pass if it has nothing to do.
func (q *question) submodule() (Reply, error) {
	a, err := q.arguments("--init --recursive --quiet -q --depth= --jobs= -j= --checkout --progress " +
		"--recommend-shallow --no-fetch")
	listing, verb, paths := q.get(answers.Submodules), "status", a.paths
	if len(a.operands) > 0 {
		verb, paths = a.operands[0], slices.Concat(a.operands[1:], a.paths)
	}
	if err != nil || listing == answers.Unknown {
		return Reply{}, cmp.Or(err, errors.New("'git submodule status' fails in the checkout"))
	}
	lines, err := q.narrow(listing, paths, submoduleIn)
	if !a.has("--recursive") {
		all := slices.Clone(lines)
		lines = slices.DeleteFunc(lines, func(line string) bool {
			return slices.ContainsFunc(all, func(outer string) bool {
				return strings.HasPrefix(submoduleIn(line), submoduleIn(outer)+"/")
			})
		})
	}
	switch behind := slices.IndexFunc(lines, func(line string) bool { return line[0] != ' ' }); {
	case err != nil:
		return Reply{}, err
	case len(lines) == 0 && len(paths) > 0:
		return Reply{}, errors.New("there is no such submodule")
	case verb == "status" && strings.Contains(strings.Join(lines, "\n"), " ("+answers.Unknown+")"):
		return Reply{}, errors.New("git describes a submodule by a remote or another branch, whose name they do not get")
	case verb == "status" && (q.inCheckout() == "." || len(lines) == 0):
		return printed(lines...)
	case verb == "status":
		return Reply{}, errors.New("they get it only at the top of the checkout")
	case verb != "update" && verb != "init" && verb != "sync":
		return Reply{}, unknownOption(verb)
	case behind >= 0:
		return Reply{}, errors.New("they cannot update the submodule " + submoduleIn(lines[behind]) +
			"; run that command in your checkout first")
	}
	return Reply{}, nil
}

func submoduleIn(line string) string {
	name, _ := answers.SubmoduleIn(line)
	return name
}

// config lets a step keep settings of its own. One for the checkout, such as core.hooksPath, is dropped.
func (q *question) config() (Reply, error) {
	a, err := q.arguments("--global --local --file= -f= --add --replace-all --get --get-all --get-regexp --bool " +
		"--int --path --type= -z")
	switch isWrite := len(a.operands) > 1 && !a.has("--get", "--get-all", "--get-regexp") && a.operands[0] != "get"; {
	case err != nil:
		return Reply{}, err
	case isWrite && a.has("--global") || a.has("--file", "-f"):
		return q.aboutOwnFiles()
	case isWrite:
		return Reply{}, nil
	case a.has("--global"):
		if reply, err := q.aboutOwnFiles(); errors.Is(err, errNotOurs) || err == nil && reply.Code == 0 {
			return reply, err
		}
	}
	return Reply{}, errors.New("they get none of its settings or remotes")
}

func (q *question) apply() (Reply, error) {
	needsIndex := func(word string) bool { return slices.Contains([]string{"--index", "--cached", "--3way", "-3"}, word) }
	if slices.ContainsFunc(q.words, needsIndex) {
		return Reply{}, errors.New("they get no index")
	} else if !q.hasTop() && !q.isOutside {
		return Reply{}, errors.New("the paths in a patch start at the top of the checkout, which they do not have")
	} else if !q.isOutside {
		if err := q.checkSettings("apply"); err != nil {
			return Reply{}, err
		}
	}
	return q.aboutOwnFiles()
}

func (q *question) hashObject() (Reply, error) {
	if _, err := q.arguments("--stdin --no-filters -t="); err != nil {
		return Reply{}, err
	}
	return q.aboutOwnFiles()
}

// diffOwnFiles answers git diff --no-index. The user's settings count only if it prints something.
func (q *question) diffOwnFiles() (Reply, error) {
	if q.isOutside {
		if q.isAstray || q.checkPatch() == nil {
			return Reply{}, errNotOurs
		}
		q.dir = q.given
	}
	namesOutput := func(word string) bool { return strings.HasPrefix(word, "--output") }
	reply, err := q.consult(0, q.words)
	if err == nil && (reply.Output != "" || slices.ContainsFunc(q.words, namesOutput)) {
		err = q.checkPatch()
	}
	return reply, err
}

// aboutOwnFiles runs a command that needs only the step's files.
func (q *question) aboutOwnFiles() (Reply, error) {
	if q.isOutside {
		return Reply{}, errNotOurs
	}
	return q.consult(0, q.words)
}
