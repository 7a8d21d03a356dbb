package fakerepo

import (
	"cmp"
	"errors"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/fakerepo/plan"
)

// Checkout is a commit on disk: the top recipe, and the source tree beside it.
type Checkout struct {
	repo    *Repo
	dir     string
	commit  Commit
	tracked bool // by Git
}

// Checkout writes the first commit to dir, with a copy of the program at tool as its toolchain.
func (r *Repo) Checkout(dir, tool string) (*Checkout, error) {
	program, err := os.ReadFile(tool)
	if err != nil {
		return nil, err
	}
	c := &Checkout{repo: r, dir: dir}
	if err := c.fill(nil, nil); err != nil {
		return nil, err
	}
	return c, os.WriteFile(c.Path(plan.ToolPath), program, 0o755)
}

// Found returns the checkout of a commit that was left at dir.
func (r *Repo) Found(dir string, commit Commit) *Checkout {
	return &Checkout{repo: r, dir: dir, commit: commit}
}

// Clone makes another checkout of the same commit, mostly of hard links. The files that any of the
// given commits edit are copied instead, so switching the clone among those commits touches no inode
// that another checkout shares. c itself must not be switched afterwards.
func (c *Checkout) Clone(dir string, commits []Commit) (*Checkout, error) {
	edited := Commit{}
	for _, commit := range commits {
		maps.Copy(edited, commit)
	}
	clone := &Checkout{repo: c.repo, dir: dir, commit: c.commit}
	if err := clone.fill(c, edited); err != nil {
		return nil, err
	}
	return clone, os.Link(c.Path(plan.ToolPath), clone.Path(plan.ToolPath))
}

// fill makes the tree and the top recipe. With a base, it links to that one's files, but for the edited.
func (c *Checkout) fill(base *Checkout, edited Commit) error {
	members := map[string][]int{}
	for index, file := range c.repo.Files {
		dir := filepath.Dir(file.Path)
		members[dir] = append(members[dir], index)
	}
	// Clones that are made at once begin at different places, or they would wait for each other at each inode.
	dirs := slices.Sorted(maps.Keys(members))
	first := rand.N(len(dirs))
	for _, dir := range slices.Concat(dirs[first:], dirs[:first]) {
		err := os.MkdirAll(c.Path(dir), 0o755)
		var linked []string
		for _, index := range members[dir] {
			if _, private := edited[index]; private || base == nil {
				err = cmp.Or(err, c.write(index, c.commit[index]))
			} else {
				linked = append(linked, filepath.Base(c.repo.Files[index].Path))
			}
		}
		if err == nil && len(linked) > 0 {
			err = linkAll(base.Path(dir), c.Path(dir), linked)
		}
		if err != nil {
			return err
		}
	}
	return os.WriteFile(c.Recipe(), []byte(c.repo.TopRecipe()), 0o644)
}

// TopRecipe returns the recipe that is checked in.
func (r *Repo) TopRecipe() string {
	if r.Speculate {
		return strings.Replace(plan.TopRecipe, `"recipes"`, `"speculate": true, "recipes"`, 1)
	}
	return plan.TopRecipe
}

// linkAll has the kernel look up two names for each link, and not two whole paths.
func linkAll(from, to string, names []string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.Open(to)
	if err != nil {
		return err
	}
	defer target.Close()
	for _, name := range names {
		if err := unix.Linkat(int(source.Fd()), name, int(target.Fd()), name, 0); err != nil {
			return &os.LinkError{Op: "link", Old: filepath.Join(from, name), New: filepath.Join(to, name), Err: err}
		}
	}
	return nil
}

func (c *Checkout) write(index int, version Version) error {
	return os.WriteFile(c.Path(c.repo.Files[index].Path), c.repo.Content(index, version), 0o644)
}

// Switch rewrites the files that differ in another commit.
func (c *Checkout) Switch(commit Commit) error {
	var err error
	for _, index := range c.commit.Differences(commit) {
		err = errors.Join(err, c.write(index, commit[index]))
	}
	if c.commit = commit; err == nil && c.tracked {
		return c.commitFiles()
	}
	return err
}

// Move renames the checkout's directory.
func (c *Checkout) Move(dir string) error {
	if err := os.Rename(c.dir, dir); err != nil {
		return err
	}
	c.dir = dir
	return nil
}

// Recipe is the file to give to `quarry build`.
func (c *Checkout) Recipe() string { return filepath.Join(c.dir, "build.json") }

// Path is where a path of the source tree is on disk.
func (c *Checkout) Path(file string) string { return filepath.Join(c.dir, "src", file) }
