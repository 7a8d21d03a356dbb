// Package suite lists the tests of a CMake or Meson project, and runs one. The project's own tool judges each test
// and writes its JUnit file, so that nothing here imitates either's rules.
package suite

import (
	"os"
	"os/exec"
	"slices"
)

// ReportFile is the JUnit file that Run leaves in its directory, whether the test passes or fails.
const ReportFile = "junit.xml"

// A Test is all that its step is told. It has one of CTest, Meson and IsOwnTarget.
type Test struct {
	Name string
	// Declared is the project's name for it, which several may share.
	Declared string `json:",omitempty"`
	// Follows has the tests that run before it only for their order, and whose failures are their own.
	Follows []string `json:",omitempty"`
	// IsJudgedWhole says that its verdict is not the sum of its parts, as when it must fail or sets its own shard.
	IsJudgedWhole bool `json:",omitempty"`
	// CTest has the call of ctest that runs the test, with those that it depends on. Only Whole gives it several.
	CTest [][]string `json:",omitempty"`
	Meson *MesonTest `json:",omitempty"`
	// IsOwnTarget says that it is the target "test" of a project which defines that itself.
	IsOwnTarget bool `json:",omitempty"`
	// Tidies says that it, or a hook after it, may remove files that other tests would find in a run of all.
	Tidies bool `json:"-"`

	// Names has the paths that it and the tests which run with it may name, as their programs or dependencies.
	// Needs has those that they spell in full, as CTest does a test's program and the file of a target.
	Names, Needs []string `json:",omitempty"`

	launcher []string // see Launch
	place    int      // in CTest's order
	whole    []string // the call of ctest for all tests of its configuration

	// Command is what the tool runs, in Dir. Run needs neither, unless it IsOwnTarget.
	Command []string `json:",omitempty"`
	Dir     string   `json:",omitempty"`
}

// Run runs the test from the build directory. execute runs a command, and dir is new and empty.
func (t Test) Run(dir string, execute func(command []string) error) error {
	if t.Meson != nil {
		return t.Meson.run(dir, t.launcher, execute)
	} else if t.IsOwnTarget {
		return t.runOwnTarget(dir, execute)
	}
	for _, call := range t.CTest {
		call = append(call, "--output-on-failure", "--no-tests=error", "--output-junit", dir+"/"+ReportFile)
		if err := execute(call); err != nil {
			return err
		}
	}
	return nil
}

// Whole returns a test that runs all of a project's, one at a time, in the order of its tool.
func Whole(tests []Test) (whole Test) {
	if len(tests) > 0 && tests[0].Meson != nil {
		return Test{Meson: wholeOfMeson(tests)}
	}
	for _, test := range tests { // those of one configuration are in a row
		whole.CTest = append(whole.CTest, slices.Concat(test.whole, []string{"-j1"}))
	}
	whole.CTest = slices.CompactFunc(whole.CTest, slices.Equal)
	return whole
}

func output(words ...string) ([]byte, error) {
	command := exec.Command(words[0], words[1:]...)
	command.Stderr = os.Stderr
	return command.Output()
}
