// Package junit joins the reports of tests' steps into one file.
package junit

import (
	"cmp"
	"encoding/xml"
	"fmt"
	"io"
	"slices"
	"strings"
)

// A Verdict is that of a step, which overrules its report.
type Verdict int

// The verdicts.
const (
	Passed Verdict = iota
	Failed
	NotBuilt
	Skipped // only a report can say so
)

// A Run is one step of a test, or a test that could not have one.
type Run struct {
	Name    string
	Test    string // the name without Suffix
	Suffix  string // tells the runs and shards of a test apart
	Verdict Verdict
	Why     string // for a case that the report does not have
	// FailedRuns counts the attempts before the last.
	FailedRuns int
	Report     []byte // may be empty or damaged
}

type element struct {
	XMLName    xml.Name
	Attributes []xml.Attr `xml:",any,attr"`
	Inside     string     `xml:",innerxml"`
}

// A Case is one testcase of the file.
type Case struct {
	XMLName    xml.Name   `xml:"testcase"`
	Name       string     `xml:"name,attr"`
	Attributes []xml.Attr `xml:",any,attr"`
	Children   []element  `xml:",any"`
}

func (c *Case) has(tag string) bool {
	return slices.ContainsFunc(c.Children, func(child element) bool { return child.XMLName.Local == tag })
}

func (c *Case) add(tag, message string) {
	attribute := xml.Attr{Name: xml.Name{Local: "message"}, Value: message}
	c.Children = append(c.Children, element{XMLName: xml.Name{Local: tag}, Attributes: []xml.Attr{attribute}})
}

// Verdict returns what a reader of the file will make of the case.
func (c *Case) Verdict() Verdict {
	switch {
	case c.has("error") && len(c.Attributes) == 0:
		return NotBuilt
	case c.has("failure") || c.has("error"):
		return Failed
	case c.has("skipped"):
		return Skipped
	}
	return Passed
}

// Attribute returns one such as classname or time, or "".
func (c *Case) Attribute(name string) string { return attribute(c.Attributes, name) }

func attribute(all []xml.Attr, name string) string {
	if at := slices.IndexFunc(all, func(a xml.Attr) bool { return a.Name.Local == name }); at >= 0 {
		return all[at].Value
	}
	return ""
}

// Text returns what the report says of the case: why it failed or was skipped, and what it printed.
func (c *Case) Text() string {
	var parts []string
	for _, child := range c.Children {
		var text string
		_ = xml.Unmarshal([]byte("<a>"+child.Inside+"</a>"), &text) // it has been read as XML before
		message := attribute(child.Attributes, "message")
		if text = strings.TrimSpace(text); !strings.Contains(text, message) {
			parts = append(parts, message)
		}
		if text != "" {
			parts = append(parts, text)
		}
	}
	return strings.Join(parts, "\n")
}

// A Suite has the cases of one Run.
type Suite struct {
	Name     string `xml:"name,attr"`
	Tests    int    `xml:"tests,attr"`
	Failures int    `xml:"failures,attr"`
	Errors   int    `xml:"errors,attr"`
	Skipped  int    `xml:"skipped,attr"`
	Cases    []Case
}

// A File is all that "quarry test" has found.
type File struct {
	XMLName xml.Name `xml:"testsuites"`
	Name    string   `xml:"name,attr"`
	Suites  []Suite  `xml:"testsuite"`
}

// Join takes the names of all tests, since CTest's report on one also has its fixtures.
func Join(runs []Run, names []string) *File {
	file, isTest := &File{Name: "quarry"}, map[string]bool{}
	for _, name := range names {
		isTest[name] = true
	}
	for _, run := range runs {
		cases, _ := Read(run.Report) // the step's verdict stands in for what is damaged
		cases = slices.DeleteFunc(cases, func(c Case) bool { return c.Name != run.Test && isTest[c.Name] })
		if suite := run.suite(cases); suite.Tests > 0 {
			file.Suites = append(file.Suites, suite)
		}
	}
	return file
}

func (r Run) suite(cases []Case) Suite {
	for i := range cases {
		c := &cases[i]
		isDisabled := slices.Contains(c.Attributes, xml.Attr{Name: xml.Name{Local: "status"}, Value: "notrun"})
		if c.Name += r.Suffix; isDisabled && c.Verdict() == Passed { // as GoogleTest says it
			c.add("skipped", "disabled")
		}
	}
	hasFailed := func(c Case) bool { return c.Verdict() == Failed }
	if r.Verdict != Passed && !slices.ContainsFunc(cases, hasFailed) {
		if len(cases) == 1 { // the test itself, which may have been skipped, or have a fixture that failed
			cases = nil
		}
		own := Case{Name: r.Name}
		if r.Verdict == NotBuilt {
			own.add("error", r.Why)
		} else {
			own.add("failure", cmp.Or(r.Why, "its step has failed"))
		}
		cases = append(cases, own)
	}
	suite := Suite{Name: r.Name, Tests: len(cases), Cases: cases}
	for i := range cases {
		switch c := &cases[i]; {
		case c.has("error"):
			suite.Errors++
		case c.has("failure"):
			suite.Failures++
		case c.has("skipped"):
			suite.Skipped++
		case r.Verdict == Passed && r.FailedRuns > 0: // as Maven's Surefire spells it
			c.add("flakyFailure", fmt.Sprintf("flaky: its step passed only at attempt %d", r.FailedRuns+1))
		}
	}
	return suite
}

// Count returns how many cases have each verdict.
func (f *File) Count() map[Verdict]int {
	counts := map[Verdict]int{}
	for _, suite := range f.Suites {
		for i := range suite.Cases {
			counts[suite.Cases[i].Verdict()]++
		}
	}
	return counts
}

// Encode returns the text of the file.
func (f *File) Encode() ([]byte, error) {
	text, err := xml.MarshalIndent(f, "", "  ")
	return slices.Concat([]byte(xml.Header), text, []byte("\n")), err
}

// Recognise reports whether a text begins as a JUnit file does, so that a new one may replace it.
func Recognise(text io.Reader) bool {
	for decoder := xml.NewDecoder(text); ; {
		token, err := decoder.Token()
		if start, ok := token.(xml.StartElement); ok || err != nil {
			return start.Name.Local == "testsuites" || start.Name.Local == "testsuite"
		}
	}
}
