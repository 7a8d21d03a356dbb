package step

import "github.com/quarrylabs/quarry/internal/content"

// The output of a translated suite with no test has only NoTestsFile, with the line NoTests.
const (
	NoTestsFile = "NO TESTS"
	NoTests     = "the project has no tests"
)

// IsEmptySuite reports whether an output is that of a suite with no test.
func IsEmptySuite(output content.Entry) bool {
	note := content.Entry{Name: NoTestsFile, Node: content.File(content.RefOf([]byte(NoTests+"\n")), false)}
	return output.Digest == content.NewDirectory([]content.Entry{note}).Node().Digest
}
