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
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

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

// unrepeatable matches the logs and private records of CMake, Meson and ninja that differ from one run to the next.
var unrepeatable = regexp.MustCompile(`/(` +
	`CMakeFiles/(CMakeOutput\.log|CMakeError\.log|CMakeConfigureLog\.yaml|CMakeScratch|_CMakeLTOTest-\w+|[^/]+/CMakeDetermineCompilerABI_\w+\.bin)|` +
	`\.ninja_(log|deps)|meson-logs/meson-log\.txt|meson-info/intro-(tests|benchmarks)\.json|__CMake_build/cmake_trace\.txt|` +
	`meson-private/((build|install|meson_test_setup|meson_benchmark_setup)\.dat(\.prev)?|__CMake_compiler_info__|cmake_[^/]+/)` +
	`)/?$`)

var pickledCommand = regexp.MustCompile(`/meson-private/meson_exe_[^/]+\.dat$`)

// Settle makes what the generator has written the same in each run. It leaves the generator's inputs alone.
func Settle(mounts []step.Place) error {
	found, err := takeSurvey(mounts, everything)
	if err != nil {
		return err
	}
	for path, seen := range found {
		switch name := string(path); {
		case seen.kind&fs.ModeSymlink != 0 || seen.info.ModTime().Unix() == blobs.FixedTime: // a link or an input
		case strings.HasSuffix(name, "/meson-private/coredata.dat"): // the manifest depends on it, and may be translated again
			err = errors.Join(os.Truncate(name, 0), os.Chtimes(name, time.Time{}, seen.info.ModTime()))
		case unrepeatable.MatchString(name) || seen.kind.IsDir() && unrepeatable.MatchString(name+"/"):
			err = os.RemoveAll(name)
		case pickledCommand.MatchString(name):
			err = sortPickledNames(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// NoteGenerator adds to the plan, and to the parts in a directory, what sealing will not keep of the generator's work.
func (p *Plan) NoteGenerator(parts string, commands []string) error {
	began, err := stepBegan()
	if err != nil {
		return err
	}
	inTemp, err := generatorsTemp(p.Mounts, commands)
	if err != nil {
		return err
	}
	found, err := takeSurvey(slices.Concat(p.Mounts, inTemp), everything)
	if err != nil {
		return err
	}
	staged := survey{}
	for path, seen := range found {
		if _, mounted := p.inTree(string(path)); mounted && isAsStaged(seen.info) && !hasOtherNames(seen.info) {
			staged[path] = sight{kind: seen.kind}
		}
	}
	if p.Generator, err = found.since(turn{before: staged, clock: clock{began: began.UnixNano()}}); err != nil {
		return err
	}
	p.keepClock(p.Generator, began.Add(-time.Second), nil) // an archive has whole seconds
	return errors.Join(keepTemp(parts, inTemp), p.noteDates(parts, p.Generator, found))
}

// FindTimeMacro notes whether a compile could ask for the time of a source.
func (p *Plan) FindTimeMacro(commands []string) error {
	found, err := findSpelled(p.Mounts, commands, timeMacro)
	p.UsesTimeMacro = len(found) > 0
	return err
}

// stepBegan returns when the first process of this step started.
func stepBegan() (time.Time, error) {
	const ticksPerSecond = 100 // in /proc, on every kernel
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		return time.Time{}, err
	}
	for process := "self"; ; {
		stat, err := os.ReadFile("/proc/" + process + "/stat")
		if err != nil {
			return time.Time{}, err
		}
		fields := strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:])) // from the third of proc_pid_stat(5)
		if process = fields[4-3]; process == "0" || process == "1" {
			started, err := strconv.ParseInt(fields[22-3], 10, 64)
			return time.Now().Add(time.Duration(started)*(time.Second/ticksPerSecond) - time.Duration(uptime.Nano())), err
		}
	}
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

// Write puts the plan among the parts in a directory.
func (p *Plan) Write(parts string) error {
	data, _ := json.Marshal(p) // it has no field that can fail
	return errors.Join(os.MkdirAll(parts, 0o777), os.WriteFile(filepath.Join(parts, PlanFile), data, 0o666))
}
