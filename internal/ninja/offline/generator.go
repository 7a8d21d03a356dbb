package offline

// This file prepares what a generator step hands on to the steps of its translation.

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/localcache/blobs"
	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/step"
)

// InStep reports whether this process is part of a step that may be a generator.
func InStep() bool {
	host, _ := os.Hostname() // without one it is no step
	return host == sandbox.Hostname && os.Getuid() == sandbox.UserID && lookAt(step.DefaultDir) != nil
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
var unrepeatable = lazy.Regexp(`/(` +
	`CMakeFiles/(CMakeOutput\.log|CMakeError\.log|CMakeConfigureLog\.yaml|CMakeScratch|_CMakeLTOTest-\w+|[^/]+/CMakeDetermineCompilerABI_\w+\.bin)|` +
	`\.ninja_(log|deps)|meson-logs/meson-log\.txt|meson-info/intro-(tests|benchmarks)\.json|__CMake_build/cmake_trace\.txt|` +
	`meson-private/((build|install|meson_test_setup|meson_benchmark_setup)\.dat(\.prev)?|__CMake_compiler_info__|cmake_[^/]+/)` +
	`)/?$`)

// Settle makes what the generator has written the same in each run. It leaves the generator's inputs alone,
// and Meson's private records if they are needed.
func Settle(callsMeson bool) error {
	found, err := takeSurvey([]string{step.DefaultDir}, everything)
	if err != nil {
		return err
	}
	for path, seen := range found {
		switch name := string(path); {
		case seen.kind&fs.ModeSymlink != 0 || seen.info.ModTime().Unix() == blobs.FixedTime: // a link or an input
		case callsMeson && (strings.Contains(name, "/meson-private/") || strings.Contains(name, "/meson-info/")) &&
			!pickledCommand().MatchString(name):
		case strings.HasSuffix(name, "/meson-private/coredata.dat"): // the manifest depends on it, and may be translated again
			err = errors.Join(os.Truncate(name, 0), os.Chtimes(name, time.Time{}, seen.info.ModTime()))
		case unrepeatable().MatchString(name) || seen.kind.IsDir() && unrepeatable().MatchString(name+"/"):
			err = os.RemoveAll(name)
		case pickledCommand().MatchString(name):
			err = sortPickledNames(name)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// NoteGenerator adds to the plan, and to the parts in a directory, what sealing will not keep of the generator's work.
func (p *Plan) NoteGenerator(parts string) error {
	began, err := stepBegan()
	if err != nil {
		return err
	}
	inTemp, err := listTemp(everything)
	if err != nil {
		return err
	}
	found, err := takeSurvey(append(inTemp, step.DefaultDir), everything)
	if err != nil {
		return err
	}
	p.TempMode, p.Disguised = lookAt(temp).Mode(), found.disguised()
	staged := survey{}
	for path, seen := range found {
		if step.Within(string(path), step.DefaultDir) && isAsStaged(seen.info) && !hasOtherNames(seen.info) {
			if changeTime(seen.info) > began.Add(-2*time.Second).UnixNano() { // it may have new attributes
				seen.info = nil
			}
			staged[path] = seen
		}
	}
	if p.Generator, err = found.since(turn{before: staged, clock: clock{began: began.UnixNano()}}); err != nil {
		return err
	}
	if hasNotedTime(p.Generator, began.Add(-time.Second), nil) { // an archive has whole seconds
		keepClock(p.Generator)
	}
	if lookAt(CachesDir) != nil { // it may be empty, and $TMPDIR
		err = os.MkdirAll(filepath.Join(parts, CachesDir), 0o777)
	}
	return errors.Join(err, keepTemp(parts, inTemp), noteTimes(parts, p.Generator), writeRanks(parts, p.Generator))
}

// stepBegan returns when the first process of this step started.
func stepBegan() (time.Time, error) {
	const ticksPerSecond = 100 // in /proc, on every kernel
	var uptime unix.Timespec
	if err := unix.ClockGettime(unix.CLOCK_BOOTTIME, &uptime); err != nil {
		return time.Time{}, err
	}
	_, fields, err := firstProcess()
	if err != nil {
		return time.Time{}, err
	}
	started, err := strconv.ParseInt(fields[22-3], 10, 64)
	return time.Now().Add(time.Duration(started)*(time.Second/ticksPerSecond) - time.Duration(uptime.Nano())), err
}

// firstProcess returns the name in /proc of this step's, and its fields from the third of proc_pid_stat(5).
func firstProcess() (process string, fields []string, _ error) {
	for process = "self"; ; process = fields[4-3] {
		stat, err := os.ReadFile("/proc/" + process + "/stat")
		if err != nil {
			return "", nil, err
		}
		fields = strings.Fields(string(stat[bytes.LastIndexByte(stat, ')')+1:]))
		if parent := fields[4-3]; parent == "0" || parent == "1" {
			return process, fields, nil
		}
	}
}

// firstArguments returns those of that process, each with a zero at its end.
func firstArguments() ([]byte, error) {
	process, _, err := firstProcess()
	if err != nil {
		return nil, err
	}
	return os.ReadFile("/proc/" + process + "/cmdline")
}

// Write puts the plan among the parts in a directory.
func (p *Plan) Write(parts string) error {
	return errors.Join(os.MkdirAll(parts, 0o777), writeJSON(filepath.Join(parts, PlanFile), p), writeRecord(parts))
}
