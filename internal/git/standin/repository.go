package standin

// This file makes the small repository in which the system's git answers a question.

import (
	"bytes"
	"compress/zlib"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"github.com/quarrylabs/quarry/internal/git/answers"
)

// parts are what a repository has beside HEAD. A step depends on each that one of its questions has taken.
type parts uint8

const (
	withCommits parts = 1 << iota
	withBranch        // without it, HEAD is detached
	withTags
)

// A repository is a temporary directory.
type repository struct {
	*question
	gitDir   string
	workTree string
	input    io.Reader
}

// in runs work in a new repository.
func (q *question) in(has parts, work func(*repository) (Reply, error)) (reply Reply, err error) {
	r := &repository{question: q, workTree: filepath.Dir(q.dotGit), input: os.Stdin}
	if r.gitDir, err = os.MkdirTemp(q.Scratch, "repository"); err != nil {
		return reply, err
	}
	if err = r.fill(has); err == nil {
		reply, err = work(r)
	}
	return reply, errors.Join(err, os.RemoveAll(r.gitDir))
}

func (r *repository) fill(has parts) (err error) {
	write := func(name, text string) {
		if name = filepath.Join(r.gitDir, name); text != "" {
			err = errors.Join(err, os.MkdirAll(filepath.Dir(name), 0o777), os.WriteFile(name, []byte(text+"\n"), 0o666))
		}
	}
	commit, config := r.get(answers.Commit), "[core]\nbare = false"
	if commit != "" {
		config += "\nabbrev = " + r.get(answers.Abbrev)
	}
	const sha256Digits = 64
	if len(commit) == sha256Digits {
		config += "\nrepositoryFormatVersion = 1\n[extensions]\nobjectFormat = sha256"
	}
	write("config", config)
	write("HEAD", commit)
	if has&withBranch != 0 || commit == "" {
		if branch := r.get(answers.Branch); branch != "" {
			if r.needsShortName(branch) && r.is(answers.HasTwin) {
				return errors.New("the branch has the name of a tag")
			}
			write("HEAD", "ref: "+branch)
			write(branch, commit)
		}
	}
	var stores []string
	if has&withCommits != 0 {
		write("shallow", r.get(answers.Shallow))
		for line := range strings.Lines(r.get(answers.Replacements)) {
			original, replacement, _ := strings.Cut(strings.TrimSpace(line), " ")
			write("refs/replace/"+original, replacement)
		}
		stores = append(stores, r.store(answers.Commits))
	}
	if has&withTags != 0 {
		write("packed-refs", strings.TrimSpace("# pack-refs with: peeled fully-peeled \n"+r.get(answers.Tags)))
		stores = append(stores, r.store(answers.TagObjects))
	}
	write("objects/info/alternates", strings.Join(stores, "\n"))
	return errors.Join(err, os.MkdirAll(r.gitDir+"/objects", 0o777), os.MkdirAll(r.gitDir+"/refs", 0o777))
}

// needsShortName reports whether the question may print or look up the short name of a branch.
func (q *question) needsShortName(branch string) bool {
	return slices.ContainsFunc(q.words, func(word string) bool {
		return strings.HasPrefix(word, "--abbrev-ref") || q.command == "symbolic-ref" && word == "--short" ||
			strings.Contains(word, strings.TrimPrefix(branch, "refs/heads/"))
	})
}

// store returns a directory with the objects of an answer. The first question of a command makes it for all.
func (r *repository) store(file answers.File) string {
	store := filepath.Join(r.Scratch, r.own+"-"+string(file))
	if exists(store) {
		return store
	}
	draft := filepath.Join(r.gitDir, string(file))
	err := errors.Join(os.Mkdir(draft, 0o777), writeObjects(draft, r.get(file)))
	if err == nil {
		if err = os.Rename(draft, store); errors.Is(err, fs.ErrExist) { // another question was quicker
			err = nil
		}
	}
	r.unread = errors.Join(r.unread, err)
	return store
}

// writeObjects turns what git cat-file --batch prints into loose objects, as gitformat-loose(5) describes them.
func writeObjects(dir, batch string) error {
	var packed bytes.Buffer
	packer, _ := zlib.NewWriterLevel(&packed, zlib.NoCompression) // the level is valid
	for batch != "" {
		header, rest, _ := strings.Cut(batch, "\n")
		var name, kind string
		var size int
		if _, err := fmt.Sscan(header, &name, &kind, &size); err != nil || size < 0 || size > len(rest) || len(name) < 3 {
			return fmt.Errorf("git gave %q for an object", header)
		}
		packed.Reset()
		packer.Reset(&packed)
		_, err := io.WriteString(packer, kind+" "+strconv.Itoa(size)+"\x00"+rest[:size])
		file := filepath.Join(dir, name[:2], name[2:])
		err = errors.Join(err, packer.Close(), os.MkdirAll(filepath.Dir(file), 0o777))
		if err := errors.Join(err, os.WriteFile(file, packed.Bytes(), 0o666)); err != nil {
			return err
		}
		batch = strings.TrimPrefix(rest[size:], "\n")
	}
	return nil
}

// run runs the system's git, whatever comes of it.
func (r *repository) run(words ...string) (Reply, error) {
	git, err := r.systemsGit()
	options, refusal := r.coreOptions()
	if err = errors.Join(err, refusal); err != nil {
		return Reply{}, err
	}
	var output, messages strings.Builder
	process := exec.Command(git, slices.Concat(options, r.settings, words)...)
	process.Dir, process.Stdin, process.Stdout, process.Stderr = r.dir, r.input, &output, &messages
	process.Env = append(process.Environ(), "GIT_DIR="+r.gitDir, "GIT_WORK_TREE="+r.workTree, "LANGUAGE=en")
	if err := process.Run(); process.ProcessState == nil || !process.ProcessState.Exited() {
		return Reply{}, err
	}
	return Reply{output.String(), messages.String(), process.ProcessState.ExitCode()}, nil
}

// consult has the system's git answer with some words in place of the question's.
func (q *question) consult(has parts, words []string) (Reply, error) {
	return q.in(has, func(r *repository) (Reply, error) { return r.run(append([]string{q.command}, words...)...) })
}

// trust refuses a reply that may be due to what the small repository lacks.
func trust(reply Reply, err error) (Reply, error) {
	if err != nil || reply.Messages == "" && reply.Code == 0 {
		return reply, err
	}
	complaint, _, _ := strings.Cut(strings.TrimSpace(reply.Messages), "\n")
	if complaint == "" {
		complaint = "exit code " + strconv.Itoa(reply.Code)
	}
	return reply, fmt.Errorf("it needs a commit, a file or a reference that they do not get (%s)", complaint)
}
