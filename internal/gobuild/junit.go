package gobuild

// This file turns what a test program prints with -test.v=test2json into a JUnit report.

import (
	"encoding/xml"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/lazy"
)

const reportFile = "junit.xml"

type testSuite struct {
	XMLName  xml.Name    `xml:"testsuite"`
	Name     string      `xml:"name,attr"`
	Tests    int         `xml:"tests,attr"`
	Failures int         `xml:"failures,attr"`
	Skipped  int         `xml:"skipped,attr"`
	Cases    []*testCase `xml:"testcase"`
}

type testCase struct {
	Name    string  `xml:"name,attr"`
	Class   string  `xml:"classname,attr"`
	Seconds string  `xml:"time,attr,omitempty"`
	Failure *string `xml:"failure"`
	Skipped *string `xml:"skipped"`

	verdict string // empty if it never ended
	printed strings.Builder
}

// frame begins each line that package testing prints about a test, even in the midst of one of the test's own.
const frame = "\x16"

var testEvent = lazy.Regexp(`^\s*(?:=== (RUN|NAME|CONT|PAUSE)|--- (PASS|FAIL|SKIP):) *(\S*)(?: \(([\d.]+)s\))?`)

// readTests also returns a log without the output of tests that have passed. failure is that of the whole step, or nil.
func readTests(importPath, printed string, failure error) (suite testSuite, log string) {
	outside := &testCase{Name: importPath, Class: importPath, verdict: "FAIL"}
	current, latest := outside, map[string]*testCase{"": outside}
	for line := range strings.Lines(printed) {
		own, framed, isFramed := strings.Cut(line, frame)
		current.printed.WriteString(own)
		event := testEvent().FindStringSubmatch(framed)
		switch {
		case event != nil && event[1] == "RUN":
			current = &testCase{Name: event[3], Class: importPath}
			suite.Cases, latest[current.Name] = append(suite.Cases, current), current
		case event != nil && latest[event[3]] != nil:
			if current = latest[event[3]]; event[2] != "" {
				current.verdict, current.Seconds = event[2], event[4]
			}
		case isFramed && (framed == "PASS\n" || framed == "FAIL\n"):
			current = outside
		}
	}
	hasFailed := func(c *testCase) bool { return failure != nil && (c.verdict == "FAIL" || c.verdict == "") }
	var told strings.Builder
	for _, c := range suite.Cases {
		if hasFailed(c) {
			told.WriteString("--- FAIL: " + c.Name + "\n" + c.printed.String())
		}
	}
	told.WriteString(outside.printed.String())
	if failure != nil && !slices.ContainsFunc(suite.Cases, hasFailed) { // in the link, or before or after all tests
		if current != outside { // as after a panic in a goroutine that has outlived its test
			outside.printed.WriteString(current.printed.String())
			told.WriteString(current.printed.String())
		}
		outside.printed.WriteString(failure.Error())
		suite.Cases = append(suite.Cases, outside)
	}
	for _, c := range suite.Cases {
		if hasFailed(c) {
			c.Failure, suite.Failures = new(c.printed.String()), suite.Failures+1
		} else if c.verdict == "SKIP" {
			c.Skipped, suite.Skipped = new(c.printed.String()), suite.Skipped+1
		}
	}
	suite.Name, suite.Tests = importPath, len(suite.Cases)
	return suite, told.String()
}
