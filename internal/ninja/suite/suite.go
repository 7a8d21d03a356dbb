// Package suite lists the tests of a CMake or Meson project, and runs one. The project's own tool judges each test
// and writes its JUnit file, so that nothing here imitates either's rules.
package suite

import (
	"os"
	"os/exec"
)

// ReportFile is the JUnit file that Run leaves in its directory, whether the test passes or fails.
const ReportFile = "junit.xml"

// A Test is all that its step is told. It has one of CTest and Meson.
type Test struct {
	Name string
	// CTest is the call of ctest that runs the test, with those that it depends on.
	CTest []string   `json:",omitempty"`
	Meson *MesonTest `json:",omitempty"`

	// Command is what the tool runs, in Dir. Run needs neither.
	Command []string `json:",omitempty"`
	Dir     string   `json:",omitempty"`
}

// Run runs the test from the build directory. execute runs a command, and dir is new and empty.
func (t Test) Run(dir string, execute func(command []string) error) error {
	if t.Meson != nil {
		return t.Meson.run(dir, execute)
	}
	return execute(append(t.CTest, "--output-on-failure", "--no-tests=error", "--output-junit", dir+"/"+ReportFile))
}

func output(words ...string) ([]byte, error) {
	command := exec.Command(words[0], words[1:]...)
	command.Stderr = os.Stderr
	return command.Output()
}
