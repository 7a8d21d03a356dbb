package gocacheprog

// Go hashes a package's files, and its compiler then reads them again. After an edit in between, the key is of one
// version and the result of another. No result says which files it is from, so this looks at all that a user edits.

import (
	"cmp"
	"errors"
	"go/build"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"golang.org/x/mod/modfile"
	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/filetree"
)

// clockTick is how far the clock that dates files may be behind. Some file systems keep only whole seconds.
const clockTick = 10 * time.Millisecond

var (
	errEdited   = errors.New("a source has changed")
	errNoModule = errors.New("the sources are in no module, so they may be anywhere")
)

// A watch looks for changes of sources since a time.
type watch struct {
	since  time.Time
	embeds map[string][]string // the patterns of each directory
	roots  []string            // at the beginning, since a link on the way to them may be switched
}

// beginWatch returns once each later change will be seen.
func beginWatch() *watch {
	defer time.Sleep(clockTick)
	w := &watch{since: time.Now(), embeds: map[string][]string{}}
	w.roots, _ = moduleRoots() // or else Go fails too
	return w
}

// check returns nil if no source has changed in Go's own tree, or the modules that the working directory builds from.
func (w *watch) check() error {
	roots, err := moduleRoots()
	if err != nil || len(roots) == 0 || os.Getenv("GO111MODULE") == "off" {
		return cmp.Or(err, errNoModule)
	}
	roots = append(roots, filepath.Join(os.Getenv("GOROOT"), "src")) // the go command sets it
	roots = slices.Compact(slices.Sorted(slices.Values(append(roots, w.roots...))))
	for i := 0; i < len(roots) && err == nil; i++ {
		if w.isRedirected(roots[i]) {
			return errEdited
		}
		// With the slash, it follows a root that is a link.
		err = filepath.WalkDir(roots[i]+"/", func(name string, entry fs.DirEntry, unreadable error) error {
			switch {
			case unreadable != nil: // to Go too
			case entry.IsDir() && entry.Name() == ".git":
				return fs.SkipDir
			case w.hasChanged(name) && (isDirectory(name) || filepath.Ext(name) == ".go" || w.isEmbedded(roots[i], name)):
				return errEdited
			case entry.Type() != fs.ModeSymlink:
			case w.isRedirected(name) && (isDirectory(name) || filepath.Ext(name) == ".go"):
				return errEdited
			case isDirectory(name):
				if target, err := filepath.EvalSymlinks(name); err == nil && !slices.Contains(roots, target) {
					roots = append(roots, target)
				}
			}
			return nil
		})
	}
	return err
}

// isRedirected reports whether a link or a directory on the way to name is new there.
func (w *watch) isRedirected(name string) bool {
	for place := range filetree.Way(name) {
		if w.hasChanged(place) {
			return true
		}
	}
	return false
}

func isDirectory(name string) bool {
	info, err := os.Stat(name)
	return err == nil && info.IsDir()
}

// hasChanged looks at a link and at its target. Of a directory it reports a move, and not a change of its entries.
func (w *watch) hasChanged(name string) bool {
	return slices.ContainsFunc([]func(string, *unix.Stat_t) error{unix.Lstat, unix.Stat},
		func(stat func(string, *unix.Stat_t) error) bool {
			var info unix.Stat_t
			return stat(name, &info) == nil && w.isRecent(info.Ctim) &&
				(info.Mode&unix.S_IFMT != unix.S_IFDIR || info.Ctim != info.Mtim)
		})
}

func (w *watch) isRecent(at unix.Timespec) bool {
	changed := time.Unix(at.Unix())
	return changed.After(w.since) || changed.Equal(w.since.Truncate(time.Second))
}

// isEmbedded reports whether a package above a file has a pattern for it, or for a directory that holds it.
func (w *watch) isEmbedded(root, name string) bool {
	for dir := name; dir != root && dir != "/"; {
		dir = filepath.Dir(dir)
		below, _ := filepath.Rel(dir, name)
		for ; below != "."; below = path.Dir(below) {
			for _, pattern := range w.patternsOf(dir) {
				if matches, _ := path.Match(strings.TrimPrefix(pattern, "all:"), below); matches {
					return true
				}
			}
		}
	}
	return false
}

func (w *watch) patternsOf(dir string) []string {
	if _, known := w.embeds[dir]; !known {
		anyTags := build.Default
		anyTags.UseAllFiles = true
		p, _ := anyTags.ImportDir(dir, 0) // it has all that could be read
		w.embeds[dir] = slices.Concat(p.EmbedPatterns, p.TestEmbedPatterns, p.XTestEmbedPatterns)
	}
	return w.embeds[dir]
}

// moduleRoots returns the directories of the main module, of those in its workspace, and of their replacements.
func moduleRoots() (roots []string, err error) {
	here, err := os.Getwd()
	if err != nil {
		return nil, err
	}
	var replacements []string
	noteReplacements := func(file string, all []*modfile.Replace) {
		for _, r := range all {
			if r.New.Version == "" {
				replacements = append(replacements, beside(file, r.New.Path))
			}
		}
	}
	if file := findAbove(here, "go.mod"); file != "" {
		roots = append(roots, filepath.Dir(file))
	}
	if file := workspaceFile(here); file != "" {
		work, err := parse(file, modfile.ParseWork)
		if err != nil {
			return nil, err
		}
		for _, use := range work.Use {
			roots = append(roots, beside(file, use.Path))
		}
		noteReplacements(file, work.Replace)
	}
	for _, root := range roots {
		file := filepath.Join(root, "go.mod")
		module, err := parse(file, modfile.Parse)
		if err != nil {
			return nil, err
		}
		noteReplacements(file, module.Replace)
	}
	return slices.Compact(slices.Sorted(slices.Values(append(roots, replacements...)))), nil
}

func workspaceFile(here string) string {
	switch named := os.Getenv("GOWORK"); named {
	case "off":
		return ""
	case "", "auto":
		return findAbove(here, "go.work")
	default:
		return named
	}
}

func parse[T any](file string, parser func(string, []byte, modfile.VersionFixer) (*T, error)) (*T, error) {
	text, err := os.ReadFile(file)
	if err != nil {
		return nil, err
	}
	return parser(file, text, nil)
}

// findAbove returns the nearest file of a name, or "".
func findAbove(dir, name string) string {
	for ; ; dir = filepath.Dir(dir) {
		if _, err := os.Stat(filepath.Join(dir, name)); err == nil {
			return filepath.Join(dir, name)
		} else if dir == filepath.Dir(dir) {
			return ""
		}
	}
}

// beside resolves a path that a file has.
func beside(file, name string) string {
	if filepath.IsAbs(name) {
		return filepath.Clean(name)
	}
	return filepath.Join(filepath.Dir(file), name)
}
