package ninja_test

// This file walks at random over a CMake project's settings and edits. A build must give what cmake and ninja give in a
// fresh directory with the user's options, or refuse with advice that ends the refusal.

import (
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"os/exec"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/ninja/view"
	"github.com/quarrylabs/quarry/test/harness"
)

var (
	firstWalk = flag.Uint64("first-walk", 1, "the seed of the first walk over settings")
	walks     = flag.Uint64("walks", 8, "how many walks over settings to take")
)

const walkedProject = `mkdir home p p/extra; cd p
cat >CMakeLists.txt <<'END'
cmake_minimum_required(VERSION 3.20)
project(p NONE)
include(CMakeDependentOption)
option(NETWORK "" OFF)
cmake_dependent_option(TELEMETRY "" ON NETWORK OFF)
set(LIMIT 1 CACHE STRING "")
option(EXTRA "" OFF)
if(EXTRA)
  add_subdirectory(extra)
endif()
option(BIG "" OFF)
set(SIZE 1 CACHE STRING "")
if(BIG)
  include(../big.cmake)
endif()
if(NOT DEFINED PROBE)
  set(PROBE 1-${LIMIT} CACHE INTERNAL "")
endif()
if(EXISTS ${CMAKE_SOURCE_DIR}/versioned)
  execute_process(COMMAND git describe --always --dirty WORKING_DIRECTORY ${CMAKE_SOURCE_DIR}
                  OUTPUT_VARIABLE described OUTPUT_STRIP_TRAILING_WHITESPACE)
  set(VERSION ${described} CACHE STRING "")
endif()
configure_file(values.in values)
add_custom_command(OUTPUT result COMMAND cat values ${CMAKE_SOURCE_DIR}/app.c >result DEPENDS values app.c)
add_custom_target(app ALL DEPENDS result)
END
for name in NETWORK TELEMETRY LIMIT DEPTH SIZE PROBE VERSION ARCH BOARD STANDARD; do
  echo "$name=@$name@"
done >values.in
echo 'set(DEPTH 1 CACHE STRING "")' >extra/CMakeLists.txt
echo 'set(ARCH 1 CACHE STRING "")' >toolchain.cmake
echo 'set(SIZE 4 CACHE STRING "" FORCE)' >../big.cmake
echo '{"version": 3, "configurePresets": [{"name": "dev", "cacheVariables": {"STANDARD": "1"}}]}' >CMakePresets.json
echo /build >.gitignore; echo first >app.c
ln -s "$QUARRY" ../home/ninja
git init -qb main; git config user.name a; git config user.email a@example.test
`

var (
	walkedOptions = [][]string{
		{"NETWORK", "ON", "OFF"}, {"TELEMETRY", "ON", "OFF"}, {"EXTRA", "ON", "OFF"}, {"BIG", "ON", "OFF"},
		{"LIMIT", "1", "7"}, {"DEPTH", "1", "7"}, {"SIZE", "4", "7"}, {"BOARD", "x", "y"},
	}
	// walkedEdits change what the generator makes. Each takes a new number.
	walkedEdits = []string{
		`sed -i -E 's/(LIMIT) [0-9]+/\1 %d/' CMakeLists.txt`,
		`sed -i -E 's/(PROBE) [0-9]+/\1 %d/' CMakeLists.txt`,
		`sed -i -E 's/[0-9]+/%d/' extra/CMakeLists.txt`,
		`sed -i -E 's/[0-9]+/%d/' toolchain.cmake`,
		`sed -i -E 's/"[0-9]+"/"%d"/' CMakePresets.json`,
	}
	advisedCommand = regexp.MustCompile(`run: (cmake(?: -U\w+)+) `)
	namedSetting   = regexp.MustCompile(`(?m)^ +(\w+) is '([^']*)'`)
)

// A walker is a user with one build directory.
type walker struct {
	*testing.T
	dice      *rand.Rand
	dir       string
	fixed     string            // the arguments of each first run
	options   map[string]string // that the user has given and not dropped
	versioned bool              // the project caches whether the checkout is dirty
}

func TestWalksOverSettings(t *testing.T) {
	need(t, "cmake", "ninja", "git")
	if err := view.Available(t.TempDir() + "/views"); err != nil {
		t.Skip(err)
	}
	for seed := *firstWalk; seed < *firstWalk+*walks; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			w := &walker{T: t, dice: rand.New(rand.NewPCG(seed, 0)), dir: harness.TempDir(t), options: map[string]string{}}
			w.begin(seed)
			for range 6 {
				isPlain := true
				for range 1 + w.dice.IntN(3) {
					isPlain = w.move() && isPlain
				}
				w.build(isPlain)
			}
		})
	}
}

// try starts in the sources, once there are any. Its pause puts each command in a tick of its own.
func (w *walker) try(line string) (output string, ok bool) {
	shell := exec.Command("sh", "-ec", "sleep 0.02; ! test -d p || cd p\n"+line)
	shell.Dir = w.dir
	shell.Env = []string{"PATH=" + systemPath, "HOME=" + w.dir + "/home", "QUARRY=" + harness.Program(w)}
	printed, err := shell.CombinedOutput()
	if line != walkedProject {
		w.Log(line)
	}
	return string(printed), err == nil
}

func (w *walker) run(line string) string {
	output, ok := w.try(line)
	if !ok {
		w.Fatal(output)
	}
	return output
}

func (w *walker) begin(seed uint64) {
	w.run(walkedProject)
	if w.versioned = seed%3 == 0; w.versioned {
		w.run("touch versioned")
	}
	w.run("git add .; git commit -qm one; git branch other")
	w.fixed = []string{
		"", "--toolchain toolchain.cmake", "-DCMAKE_MAKE_PROGRAM=$HOME/ninja",
		"--preset dev -DCMAKE_MAKE_PROGRAM=$HOME/ninja",
	}[seed%4]
	for range w.dice.IntN(3) {
		w.choose()
	}
	w.run(w.firstRun("build"))
	if w.dice.IntN(2) == 0 {
		w.run(w.edit())
	}
	w.build(false)
}

// choose returns the argument for a new option.
func (w *walker) choose() string {
	option := walkedOptions[w.dice.IntN(len(walkedOptions))]
	w.options[option[0]] = option[1+w.dice.IntN(2)]
	return "-D" + option[0] + "=" + w.options[option[0]]
}

func (w *walker) edit() string {
	return fmt.Sprintf(walkedEdits[w.dice.IntN(len(walkedEdits))], 10+w.dice.IntN(90))
}

func (w *walker) firstRun(dir string) string {
	line := "cmake --fresh -G Ninja -B " + dir + " " + w.fixed
	for _, name := range slices.Sorted(maps.Keys(w.options)) {
		line += " -D" + name + "=" + w.options[name]
	}
	return line
}

// move reports whether it was so plain that no build may be refused for it.
func (w *walker) move() (isPlain bool) {
	switch w.dice.IntN(12) {
	case 0, 1, 2, 3:
		w.run("cmake build " + w.choose())
	case 4:
		if names := slices.Sorted(maps.Keys(w.options)); len(names) > 0 {
			name := names[w.dice.IntN(len(names))]
			delete(w.options, name)
			w.run("cmake build -U" + name)
		}
	case 5, 6:
		w.run(w.edit())
	case 7:
		w.run("git commit -qam work --allow-empty; git checkout -q $(git branch | grep -v '^\\*')")
	case 8:
		w.run("ninja -C build")
	case 9:
		w.run("echo '# a comment' >>CMakeLists.txt")
		return !w.versioned
	case 10:
		w.run("echo more >>app.c")
		return !w.versioned
	case 11:
		w.run("git show HEAD:app.c >app.c")
		return !w.versioned
	}
	return false
}

func (w *walker) build(isPlain bool) {
	const mostRefusals = 3 // dropping an option may bring out the answers and the files that it has left
	line := "$QUARRY ninja -C build --strict"
	for refusals, more := 0, ""; ; refusals++ {
		output, ok := w.try(line + more)
		if ok {
			break
		} else if w.Log(output); isPlain || refusals == mostRefusals || more == " --redo" {
			w.Fatal("this build should have succeeded")
		}
		if more != "" && strings.Contains(output, "has other settings") {
			w.Fatal("the settings have not been kept")
		}
		more = w.answer(output)
	}
	fresh := strings.Replace(w.firstRun("../fresh"), "-DCMAKE_MAKE_PROGRAM=$HOME/ninja", "", 1)
	want := w.run("rm -rf ../fresh; { " + fresh + "; ninja -C ../fresh; } >/dev/null 2>&1; cat ../fresh/result")
	if got := w.run("cat build/result"); got != want {
		w.Fatalf("the build has made\n%s\nand a fresh directory has\n%s", got, want)
	}
}

// answer follows the advice of a refusal. It returns more arguments for the next build.
func (w *walker) answer(refusal string) string {
	named := namedSetting.FindAllStringSubmatch(refusal, -1)
	command := advisedCommand.FindStringSubmatch(refusal)
	switch {
	case strings.Contains(refusal, "is unverified") && strings.Contains(refusal, "gets other answers"):
		w.run(w.firstRun("build"))
	case strings.Contains(refusal, "With --redo"):
		return " --redo"
	case !strings.Contains(refusal, "has other settings for"):
		w.Fatal("no setting is named")
	case named != nil && !slices.ContainsFunc(named, func(s []string) bool { return w.options[s[1]] != s[2] }):
		return " --keep-settings"
	case command != nil:
		for _, name := range strings.Split(command[1], " -U")[1:] {
			delete(w.options, name)
		}
		w.run(command[1] + " build")
	default:
		w.run(w.firstRun("build"))
	}
	return ""
}
