package git

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"syscall"
)

// A Checkout is a work tree of git's: a clone, a submodule or a linked worktree.
type Checkout struct {
	Top string

	spelled    string // Top, as the user names it
	repository string // if variables name it, and no .git does
	isAstray   bool   // only GIT_DIR makes it one, and its tracked files lie elsewhere; see withoutExported

	namesakes map[string]namesakes // nil until withoutExported needs them

	index   []string // the tracked paths below Top, sorted
	indexed bool     // index has been read, or err says why not
	err     error
}

// Checkouts finds the checkouts around paths, and remembers them and what they track. The zero value is ready for
// use, by one goroutine at a time.
type Checkouts struct {
	around    map[string]*Checkout // by directory
	spellings spellings
	named     *namedTree // nil until it is known
}

// Around returns the innermost checkout that holds a directory or has it as its top, or nil. A .git is no part of its
// checkout, but may hold others.
func (all *Checkouts) Around(dir string) *Checkout {
	c, known := all.around[dir]
	if known || path.Base(dir) == ".git" {
		return c
	}
	found, err := hasRepository(dir)
	if parent := path.Dir(dir); !found && parent != dir {
		c = all.Around(parent)
	}
	switch {
	case found:
		c = &Checkout{Top: dir, spelled: all.spellings.of(dir)}
	case dir == all.NamedTop() && (c == nil || !all.named.isImplied):
		c = &Checkout{Top: dir, spelled: all.spellings.of(dir), repository: all.named.repository}
		c.isAstray = all.named.isImplied && c.liesElsewhere()
	case err != nil && (!errors.Is(err, errAstray) || !c.hasAdopted(dir)):
		c = &Checkout{Top: dir, indexed: true, err: &UnreadableError{dir, err}}
	}
	if all.around == nil {
		all.around = map[string]*Checkout{}
	}
	all.around[dir] = c
	return c
}

// isPrivate reports whether a path is a .git, or lies in one and in no checkout there. Git has no rule for it.
func (all *Checkouts) isPrivate(name string) bool {
	return strings.Contains(name+"/", "/.git/") && all.Around(name) == nil
}

// hasAdopted reports whether a checkout, which may be nil, tracks files in a directory, as in a copy of a submodule.
func (c *Checkout) hasAdopted(dir string) bool {
	return c != nil && c.ReadIndex(context.Background()) == nil && len(c.Below(dir).paths) > 0
}

// liesElsewhere reports whether the index has files, and none of them is here, as when a hook has left its work tree.
// Here may also be a subdirectory of that work tree, whose files the index names from further up.
func (c *Checkout) liesElsewhere() bool {
	isHere := func(name string) bool {
		for from := 0; ; {
			if strings.HasSuffix(c.Top+"/", "/"+name[:from]) {
				if _, err := os.Lstat(c.absolute(name[from:])); !errors.Is(err, fs.ErrNotExist) &&
					!errors.Is(err, syscall.ENOTDIR) {
					return true
				}
			}
			slash := strings.IndexByte(name[from:], '/')
			if from += slash + 1; slash < 0 {
				return false
			}
		}
	}
	return c.ReadIndex(context.Background()) == nil && len(c.index) > 0 && !slices.ContainsFunc(c.index, isHere)
}

var errAstray = errors.New("its .git leads to a repository that is out of reach")

// hasRepository tells a .git that is no repository from one that is damaged, which git itself takes for the same.
// A .git that leads elsewhere is always a repository's. It takes all that git does, and git judges the rest.
func hasRepository(dir string) (bool, error) {
	repository := path.Join(dir, ".git")
	info, err := os.Stat(repository)
	if err != nil {
		if target, unread := os.Readlink(repository); unread == nil {
			return false, astray(target, err)
		} else if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || errors.Is(err, syscall.ENAMETOOLONG) {
			return false, nil
		}
		return false, err
	}
	if info.Mode().IsRegular() {
		text, err := os.ReadFile(repository)
		target, isPointer := strings.CutPrefix(strings.TrimRight(string(text), "\r\n"), "gitdir: ")
		if err != nil || !isPointer {
			return false, err
		}
		if repository = target; !path.IsAbs(target) {
			repository = dir + "/" + target
		}
		if _, err := os.Stat(repository + "/HEAD"); err != nil {
			return false, astray(target, err)
		}
		return true, nil
	}
	parts := 0
	for name, worth := range map[string]int{"HEAD": 1, "objects": 1, "refs": 1, "index": 1, "commondir": 2} {
		if _, err := os.Lstat(repository + "/" + name); err == nil {
			parts += worth // a worktree's commondir leads to its objects and refs
		} else if !errors.Is(err, fs.ErrNotExist) && !errors.Is(err, syscall.ENOTDIR) {
			return false, err
		}
	}
	return parts >= 3, nil // a new repository has no index, and a damaged one may lack another part
}

func astray(target string, err error) error {
	return fmt.Errorf("%w, %s (%w); if this is only a copy, of which every file may be uploaded, delete that .git",
		errAstray, target, errors.Unwrap(err))
}

// absolute takes a path as git prints it.
func (c *Checkout) absolute(name string) string {
	if path.IsAbs(name) {
		return name
	}
	return c.Top + "/" + name
}

// relative takes a path below the top.
func (c *Checkout) relative(name string) string {
	return strings.TrimPrefix(name[len(c.Top):], "/")
}

// Tracks reports whether git tracks a path, or a file below it while nothing else has taken that directory's place.
// It follows ReadIndex, and is then safe for concurrent use.
func (c *Checkout) Tracks(name string) bool {
	if name == c.Top || c.Below(path.Dir(name)).Has(path.Base(name)) {
		return true
	} else if len(c.Below(name).paths) == 0 {
		return false
	}
	info, err := os.Lstat(name)
	return err != nil || info.IsDir()
}

// A Listing is the part of an index that lies below one directory. It serves one goroutine.
type Listing struct {
	paths  []string
	prefix int // the length of the directory's path in each
	next   int // where the last answer of Tracks has left off
}

// Below follows ReadIndex, and is then safe for concurrent use.
func (c *Checkout) Below(dir string) *Listing {
	if dir == c.Top {
		return &Listing{paths: c.index}
	}
	dir = c.relative(dir)
	first, _ := slices.BinarySearch(c.index, dir+"/")
	end, _ := slices.BinarySearch(c.index, dir+"0") // the byte after the slash
	return &Listing{paths: c.index[first:end], prefix: len(dir) + 1}
}

// Has reports whether the index has a member of the directory itself. It is quickest for names in their order.
func (l *Listing) Has(name string) bool {
	if l.next < len(l.paths) && l.paths[l.next][l.prefix:] == name {
		l.next++
		return true
	}
	at, found := slices.BinarySearchFunc(l.paths, name, l.compare)
	if found {
		l.next = at + 1
	}
	return found
}

func (l *Listing) compare(path, name string) int { return strings.Compare(path[l.prefix:], name) }

// Tracks is Has for a member that is a directory, in which git may track a file.
func (l *Listing) Tracks(name string) bool {
	if l.Has(name) {
		return true
	}
	next, _ := slices.BinarySearchFunc(l.paths, name+"/", l.compare)
	return next < len(l.paths) && strings.HasPrefix(l.paths[next][l.prefix:], name+"/")
}

// Tracker returns the top of the outermost checkout that tracks a file, or "". That may be a submodule, a clone inside
// another, or the user's home. With an error, a checkout that may track it could not be read.
func (all *Checkouts) Tracker(ctx context.Context, name string) (top string, err error) {
	for dir := name; dir != "/"; {
		c := all.Around(path.Dir(dir))
		if c == nil {
			break
		} else if unread := c.ReadIndex(ctx); unread != nil {
			err = unread
		} else if _, found := slices.BinarySearch(c.index, c.relative(name)); found {
			top = c.Top
		}
		dir = c.Top
	}
	if top != "" {
		return top, nil
	}
	return "", err
}
