package offline

// This file prepares what a generator step hands on to the steps of its translation.

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/blobs"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// InStep reports whether this process is part of a step that may be a generator.
func InStep() bool {
	host, _ := os.Hostname() // without either it is no step
	users, _ := os.ReadFile("/etc/passwd")
	return host == sandbox.Hostname && os.Getuid() == sandbox.UserID && bytes.Contains(users, []byte("\nbuild:")) && lookAt(step.DefaultDir) != nil
}

// DescribeSystem returns a digest of the system's release and of the names and sizes of its programs. A step is
// not told its platform, and this tells most from each other.
func DescribeSystem() string {
	text, _ := os.ReadFile("/etc/os-release") // what a system lacks describes it too
	programs, _ := os.ReadDir("/usr/bin")
	for _, program := range programs {
		if info, err := program.Info(); err == nil && !info.IsDir() {
			text = fmt.Appendln(text, info.Name(), info.Size())
		}
	}
	return Key(string(text))
}

var tempPath = regexp.MustCompile(`(?:^|[^\w./-]|\s-[A-Za-z]+)(?:/tmp|~|\$\{?(?:HOME|TMPDIR)\}?"?)/([\w.+-]+)`)

// SharedTemp returns the entries of /tmp that more than one of some commands names.
func SharedTemp(commands []string) (paths []string) {
	first := map[string]int{}
	for i, command := range commands {
		for _, match := range tempPath.FindAllStringSubmatch(command, -1) {
			if user, named := first[match[1]]; !named {
				first[match[1]] = i
			} else if path := "/tmp/" + match[1]; user != i && !isCache(match[1]) && !slices.Contains(paths, path) {
				paths = append(paths, path)
			}
		}
	}
	return paths
}

func isCache(name string) bool { return name == ".cache" || name == ".ccache" }

// unrepeatable matches the logs and private records of CMake, Meson and ninja that differ from one run to the next.
var unrepeatable = regexp.MustCompile(`/(` +
	`CMakeFiles/(CMakeOutput\.log|CMakeError\.log|CMakeConfigureLog\.yaml|CMakeScratch|_CMakeLTOTest-\w+)|` +
	`\.ninja_(log|deps)|meson-logs/meson-log\.txt|meson-info/intro-(tests|benchmarks)\.json|__CMake_build/cmake_trace\.txt|` +
	`meson-private/((build|install|meson_test_setup|meson_benchmark_setup)\.dat(\.prev)?|__CMake_compiler_info__|cmake_[^/]+/)` +
	`)/?$`)

var pickledCommand = regexp.MustCompile(`/meson-private/meson_exe_[^/]+\.dat$`)

// Settle makes what the generator has written the same in each run, and returns what sealing will not keep of it.
// It leaves the generator's inputs alone.
func Settle(mounts []step.Place) ([]Change, error) {
	all := func(Path) bool { return true }
	found, err := takeSurvey(mounts, all)
	if err != nil {
		return nil, err
	}
	for path, seen := range found {
		switch name := string(path); {
		case seen.info == nil || seen.info.ModTime().Unix() == blobs.FixedTime: // a link or an input
		case strings.HasSuffix(name, "/meson-private/coredata.dat"): // the manifest depends on it, and may be translated again
			err = errors.Join(os.Truncate(name, 0), os.Chtimes(name, time.Time{}, seen.info.ModTime()))
		case unrepeatable.MatchString(name) || seen.kind.IsDir() && unrepeatable.MatchString(name+"/"):
			err = os.RemoveAll(name)
		case pickledCommand.MatchString(name):
			err = sortPickledNames(name)
		}
		if err != nil {
			return nil, err
		}
	}
	if found, err = takeSurvey(mounts, all); err != nil {
		return nil, err
	}
	staged := survey{}
	for path, seen := range found {
		if seen.info == nil || isAsStaged(seen.info) {
			staged[path] = seen
		}
	}
	const longestRun = 24 * time.Hour
	return found.since(staged, time.Now().Add(-longestRun), "")
}

// isAsStaged reports whether a step would find a file or directory just so.
func isAsStaged(info fs.FileInfo) bool {
	mode := info.Mode()
	return mode == fs.ModeDir|0o755 || (mode == 0o644 || mode == 0o755) && info.ModTime().Equal(time.Unix(blobs.FixedTime, 0))
}

// sortPickledNames orders the set of variables' names in a command that Meson has pickled, which Python writes
// in a random order. Each member is a reference to an earlier string: BINGET and a byte, or LONG_BINGET and four.
func sortPickledNames(file string) error {
	data, err := os.ReadFile(file)
	if err != nil {
		return err
	}
	const opening, addItems = "varnames\x94\x8f\x94(", 0x90
	_, set, _ := bytes.Cut(data, []byte(opening))
	var members [][]byte
	for rest := set; len(rest) > 0; {
		size := map[byte]int{'h': 2, 'j': 5}[rest[0]]
		if rest[0] == addItems {
			slices.SortFunc(members, bytes.Compare)
			copy(set, bytes.Join(members, nil))
			return os.WriteFile(file, data, 0o644)
		} else if size == 0 || size > len(rest) {
			break
		}
		members, rest = append(members, rest[:size]), rest[size:]
	}
	return nil
}

// WriteParts writes the plan into a directory. With temp it adds a copy of /tmp, and reports whether that holds anything.
func WriteParts(dir string, plan *Plan, temp bool) (hasTemp bool, err error) {
	data, err := json.Marshal(plan)
	if err == nil {
		err = os.MkdirAll(dir, 0o777)
	}
	if err == nil && temp {
		err = copyTree(filepath.Join(dir, TempDir), "/tmp")
	}
	if err != nil {
		return false, err
	}
	return temp && lookAt(filepath.Join(dir, TempDir)) != nil, os.WriteFile(filepath.Join(dir, PlanFile), data, 0o666)
}

// copyTree copies a step's /tmp, which is also its home, without the caches of tools. It makes no directory for nothing.
func copyTree(to, from string) error {
	entries, err := os.ReadDir(from)
	if err != nil {
		return err
	}
	entries = slices.DeleteFunc(entries, func(entry fs.DirEntry) bool { return isCache(entry.Name()) })
	if len(entries) == 0 {
		return nil
	}
	return os.CopyFS(to, topped{os.DirFS(from).(linkFS), entries})
}

type linkFS interface {
	fs.ReadDirFS
	fs.ReadLinkFS
}

// topped is a file system with only some of the entries at its top.
type topped struct {
	linkFS
	top []fs.DirEntry
}

func (t topped) ReadDir(name string) ([]fs.DirEntry, error) {
	if name == "." {
		return t.top, nil
	}
	return t.linkFS.ReadDir(name)
}
