package standin

// This file makes a history with the shape of one that steps get only a part of. See answers.Outline.

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// inOutline runs work in a repository whose commits are empty, and have other names than the real ones.
// The first question of a command makes it for all.
func (q *question) inOutline(work func(*repository) (Reply, error)) (Reply, error) {
	r := &repository{question: q, gitDir: filepath.Join(q.Scratch, q.own+"-outline"), workTree: filepath.Dir(q.dotGit)}
	if !exists(r.gitDir) {
		draft, err := os.MkdirTemp(q.Scratch, "outline")
		if err != nil {
			return Reply{}, err
		}
		maker := &repository{q, draft, r.workTree, strings.NewReader(importOf(q.get(answers.Outline)))}
		if err := errors.Join(os.Mkdir(draft+"/objects", 0o777), os.Mkdir(draft+"/refs", 0o777),
			os.WriteFile(draft+"/HEAD", []byte("ref: "+outlineBranch+"\n"), 0o666)); err != nil {
			return Reply{}, err
		} else if reply, err := trust(maker.run("fast-import", "--quiet")); err != nil {
			return reply, err
		} else if err := os.Rename(draft, r.gitDir); err != nil && !errors.Is(err, fs.ErrExist) { // another was quicker
			return Reply{}, err
		}
	}
	return work(r)
}

// outlineBranch has a name that no question gives.
const outlineBranch = "refs/quarry/outline"

// importOf returns the input for git-fast-import(1) that makes an outline's commits. Each has its number as its
// message, or two commits with the same time and parents would be one.
func importOf(outline string) string {
	var stream strings.Builder
	number := 0
	for line := range strings.Lines(outline) {
		switch fields := strings.Fields(line); {
		case fields[0] == "tag" && len(fields) == 2:
			fmt.Fprintf(&stream, "reset refs/tags/%s\nfrom :%d\n", fields[1], number)
		case fields[0] == "tag":
			fmt.Fprintf(&stream, "tag %s\nfrom :%d\ntagger a <a> %s +0000\ndata 0\n", fields[1], number, fields[2])
		default:
			if number++; len(fields) == 1 { // it has no parent
				fmt.Fprintf(&stream, "reset %s\n", outlineBranch)
			}
			fmt.Fprintf(&stream, "commit %s\nmark :%d\ncommitter a <a> %s +0000\ndata <<.\n%[2]d\n.\n",
				outlineBranch, number, fields[0])
			verb := "from"
			for _, field := range fields[1:] {
				distance, _ := strconv.Atoi(field) // git refuses a parent that is not there yet
				fmt.Fprintf(&stream, "%s :%d\n", verb, number-distance)
				verb = "merge"
			}
		}
	}
	return stream.String()
}
