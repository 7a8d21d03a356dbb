package fakerepo

import (
	"errors"
	"maps"
	"os"
	"path/filepath"
	"strings"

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
	if err := c.fill(func(index int) error { return c.write(index, Version{}) }); err != nil {
		return nil, err
	}
	return c, os.WriteFile(c.Path(plan.ToolPath), program, 0o755)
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
	err := clone.fill(func(index int) error {
		if _, private := edited[index]; private {
			return clone.write(index, c.commit[index])
		}
		file := c.repo.Files[index].Path
		return os.Link(c.Path(file), clone.Path(file))
	})
	if err != nil {
		return nil, err
	}
	return clone, os.Link(c.Path(plan.ToolPath), clone.Path(plan.ToolPath))
}

// fill makes the directories and the top recipe, and calls place for each file.
func (c *Checkout) fill(place func(index int) error) error {
	made := map[string]bool{}
	for index, file := range c.repo.Files {
		if dir := filepath.Dir(file.Path); !made[dir] {
			made[dir] = true
			if err := os.MkdirAll(c.Path(dir), 0o755); err != nil {
				return err
			}
		}
		if err := place(index); err != nil {
			return err
		}
	}
	recipe := plan.TopRecipe
	if c.repo.Speculate {
		recipe = strings.Replace(recipe, `"recipes"`, `"speculate": true, "recipes"`, 1)
	}
	return os.WriteFile(c.Recipe(), []byte(recipe), 0o644)
}

func (c *Checkout) write(index int, version Version) error {
	return os.WriteFile(c.Path(c.repo.Files[index].Path), c.repo.Content(index, version), 0o644)
}

// Switch rewrites the files that differ in another commit.
func (c *Checkout) Switch(commit Commit) error {
	var err error
	for index, version := range commit {
		if c.commit[index] != version {
			err = errors.Join(err, c.write(index, version))
		}
	}
	for index := range c.commit {
		if _, edited := commit[index]; !edited {
			err = errors.Join(err, c.write(index, Version{}))
		}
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
