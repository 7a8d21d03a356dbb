package suite

import (
	"errors"
	"fmt"
	"os"
)

// OwnTarget returns the test that has ninja run the project's own target "test", with all that this does besides CTest.
func OwnTarget() Test {
	dir, _ := os.Getwd() // the tests have been listed there
	return Test{Name: "ninja test", IsOwnTarget: true, Command: []string{"ninja", "test"}, Dir: dir}
}

// runOwnTarget writes the report itself, since ninja has none.
func (t Test) runOwnTarget(dir string, execute func(command []string) error) error {
	const report = `<?xml version="1.0" encoding="UTF-8"?>
<testsuite name="%[1]s" tests="1" failures="%[2]d"><testcase name="%[1]s" classname="%[1]s">%[3]s</testcase></testsuite>
`
	failed, text := execute(t.Command), fmt.Sprintf(report, t.Name, 0, "")
	if failed != nil {
		text = fmt.Sprintf(report, t.Name, 1, `<failure message="Failed"/>`)
	}
	return errors.Join(failed, os.WriteFile(dir+"/"+ReportFile, []byte(text), 0o644))
}
