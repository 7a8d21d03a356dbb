package differential

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

// An editStyle is a way in which a changed file gets onto the disk.
type editStyle string

const (
	inPlace  editStyle = "in place"
	replaced editStyle = "as a new file"
	sameTime editStyle = "keeping its time"
)

// checkOut turns the checkout of before into that of p. If before is nil, it starts afresh.
func checkOut(t *testing.T, before, p *project, style editStyle) {
	t.Helper()
	var old map[string]file
	if before == nil {
		harness.Check(t, os.RemoveAll(p.root))
		harness.Check(t, os.MkdirAll(filepath.Join(p.root, p.build), 0o755))
	} else {
		old = before.files
		awaitTick(t, p.root)
	}
	for name := range old {
		if _, kept := p.files[name]; !kept {
			harness.Check(t, os.Remove(filepath.Join(p.root, name)))
			_ = os.Remove(filepath.Dir(filepath.Join(p.root, name))) // Only if it is empty.
		}
	}
	for name, f := range p.files {
		switch was, ok := old[name]; {
		case !ok || name == "src/manifest.in" && was != f: // Only its time makes a manifest regenerate.
			write(t, filepath.Join(p.root, name), f, inPlace)
		case was != f:
			write(t, filepath.Join(p.root, name), f, style)
		}
	}
	if before == nil {
		configure(t, p)
	}
	awaitTick(t, p.root)
}

func configure(t *testing.T, p *project) {
	t.Helper()
	for _, name := range configured {
		if source, ok := p.files["src/"+name+".in"]; ok {
			write(t, filepath.Join(p.root, p.build, name), source, inPlace)
		}
	}
	if manifest, ok := p.files["src/manifest.in"]; ok {
		write(t, filepath.Join(p.root, p.build, "build.ninja"), manifest, inPlace)
		write(t, filepath.Join(p.root, p.build, "build.ninja.stamp"), file{mode: 0o644}, inPlace)
	}
}

func write(t *testing.T, path string, f file, style editStyle) {
	t.Helper()
	harness.Check(t, os.MkdirAll(filepath.Dir(path), 0o755))
	old, err := os.Lstat(path)
	if err == nil && (style == replaced || f.link != "") {
		harness.Check(t, os.Remove(path))
	}
	if f.link != "" {
		harness.Check(t, os.Symlink(f.link, path))
		return
	}
	if err == nil && style == sameTime && f.time.IsZero() {
		f.time = old.ModTime()
	}
	harness.Check(t, os.WriteFile(path, []byte(f.text), f.mode))
	harness.Check(t, os.Chmod(path, f.mode))
	harness.Check(t, os.Chtimes(path, time.Time{}, f.time))
}

// awaitTick returns once the file system's clock has moved, so that ninja can tell what came first.
func awaitTick(t *testing.T, root string) {
	t.Helper()
	now := func() time.Time {
		harness.Check(t, os.WriteFile(root+".clock", []byte("tick"), 0o644))
		info, err := os.Stat(root + ".clock")
		harness.Check(t, err)
		return info.ModTime()
	}
	start := now()
	harness.Await(t, "the clock to move", func() bool { return now().After(start.Add(10 * time.Millisecond)) })
}

// An entry is what is compared of a file, a link or a directory.
type entry struct {
	mode    fs.FileMode
	content string
	written time.Time
}

func (e entry) String() string {
	if e.content == "" {
		return "nothing"
	}
	return e.mode.String() + " " + e.content
}

// A tree is a checkout, by paths relative to the build directory, without the tools' own records.
type tree map[string]entry

func readTree(t *testing.T, p *project) tree {
	t.Helper()
	files := tree{}
	harness.Check(t, filepath.Walk(p.root, func(path string, info fs.FileInfo, err error) error {
		switch {
		case err != nil:
			return err
		case info.Name() == ".git" || info.Name() == ".quarry":
			return fs.SkipDir
		case strings.HasPrefix(info.Name(), ".ninja_"):
			return nil
		}
		name, err := filepath.Rel(filepath.Join(p.root, p.build), path)
		harness.Check(t, err)
		e := entry{mode: info.Mode(), written: info.ModTime()}
		switch {
		case info.IsDir():
			// A directory keeps the mode that it got from the umask of its day.
			e = entry{mode: fs.ModeDir, content: "directory"}
		case info.Mode()&fs.ModeSymlink != 0:
			e.content, err = os.Readlink(path)
		case slices.Contains(p.unstable, name):
			e.content = unstableContent
		default:
			e.content = describe(t, path)
		}
		files[name] = e
		return err
	}))
	return files
}

const unstableContent = "some bytes"

func describe(t *testing.T, path string) string {
	t.Helper()
	data, err := os.ReadFile(path)
	harness.Check(t, err)
	return fmt.Sprintf("%d bytes %.6x %.40q", len(data), sha256.Sum256(data), data)
}

// keptDir is where Quarry keeps the files that it has replaced, in a directory for each build.
const keptDir = ".quarry/replaced"

func readKept(t *testing.T, p *project) (contents []string) {
	t.Helper()
	dir := filepath.Join(p.root, p.build, keptDir)
	_ = filepath.WalkDir(dir, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() { // There need be none.
			contents = append(contents, describe(t, path))
		}
		return nil
	})
	return contents
}

// differences lists the paths of want at which got has something else.
func differences(got, want tree) (lines []string) {
	for _, name := range slices.Sorted(maps.Keys(want)) {
		if got[name].String() != want[name].String() {
			lines = append(lines, fmt.Sprintf("%s is %v, not %v", name, got[name], want[name]))
		}
	}
	return lines
}
