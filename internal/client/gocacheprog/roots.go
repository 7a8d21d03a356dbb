package gocacheprog

import (
	"os"
	"path/filepath"
	"slices"
	"strings"

	"golang.org/x/mod/modfile"
	"golang.org/x/mod/module"
	"golang.org/x/mod/sumdb/dirhash"
)

// otherRoots returns all other places from which Go takes packages for those modules: its own tree, the workspace's
// vendor directory, and the modules in its cache that have a sum.
func otherRoots(modules []string) (roots []string, cached []download) {
	own := os.Getenv("GOROOT") // the go command sets its variables
	roots = []string{filepath.Join(own, "src"), filepath.Join(own, "pkg", "include")}
	here, _ := os.Getwd() // moduleRoots has had it
	if work := workspaceFile(here); work != "" {
		roots, cached = append(roots, beside(work, "vendor")), downloads(work+".sum")
	}
	for _, root := range modules {
		cached = append(cached, downloads(filepath.Join(root, "go.sum"))...)
	}
	return roots, cached
}

// scratchDirs returns where Go and this program write as they work. A job may have put those inside its checkout.
func scratchDirs() (dirs []string) {
	caches, _ := os.UserCacheDir() // there may be none
	dirs = []string{caches, os.TempDir(), os.Getenv("GOCACHE"), os.Getenv("GOMODCACHE"), os.Getenv("GOTMPDIR")}
	for _, path := range filepath.SplitList(os.Getenv("GOPATH")) {
		dirs = append(dirs, filepath.Join(path, "pkg"))
	}
	for i, dir := range dirs {
		dirs[i] = filepath.Clean(dir)
	}
	return dirs
}

// A download is a module in Go's cache.
type download struct{ dir, name, sum string }

// downloads returns the modules of a file of sums that Go has unpacked.
func downloads(sums string) (all []download) {
	text, _ := os.ReadFile(sums) // there may be none
	for line := range strings.Lines(string(text)) {
		if words := strings.Fields(line); len(words) == 3 && !strings.HasSuffix(words[1], "/go.mod") {
			path, _ := module.EscapePath(words[0]) // Go refuses what has no escape
			version, _ := module.EscapeVersion(words[1])
			dir := filepath.Join(os.Getenv("GOMODCACHE"), path+"@"+version)
			if !isGone(dir) && isGone(filepath.Join(os.Getenv("GOMODCACHE"), "cache/download", path, "@v", version+".partial")) {
				all = append(all, download{dir, words[0] + "@" + words[1], words[2]})
			}
		}
	}
	return all
}

func (d download) hasItsSum() bool {
	sum, err := dirhash.HashDir(d.dir, d.name, dirhash.DefaultHash)
	return err == nil && sum == d.sum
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
		parsed, err := parse(file, modfile.Parse)
		if err != nil {
			return nil, err
		}
		noteReplacements(file, parsed.Replace)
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
