package dashboard

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/project/junit"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	// maxReportFiles bounds the files and directories of a step's reports that are looked into, for JUnit.
	maxReportFiles = 200
	maxCaseRows    = 1000
	maxCaseBytes   = 4 << 10
)

// A reportsView is a step's reports, and the cases of those that are JUnit's.
type reportsView struct {
	Entries                 []content.Entry
	Cases                   excerpt[testCase] // the failed first
	Passed, Failed, Skipped int64
	Problem                 string
	Pending                 bool // the page must ask again
}

type testCase struct {
	Class, Name, Seconds, Text string
	Failed, Skipped            bool
}

// loadReports reads files whose names end in .xml, up to maxShownBytes in all.
func loadReports(ctx context.Context, farm *client.Client, reports content.Ref) (view *reportsView, err error) {
	view = new(reportsView)
	if view.Entries, err = loadDirectory(ctx, farm, reports); err != nil {
		return nil, err
	}
	var cases []testCase
	bytesLeft, filesLeft := int64(maxShownBytes), maxReportFiles
	for queue := slices.Clone(view.Entries); len(queue) > 0; queue = queue[1:] {
		entry := queue[0]
		isXML := entry.Kind == content.KindFile && strings.HasSuffix(strings.ToLower(entry.Name), ".xml")
		switch {
		case !isXML && entry.Kind != content.KindDirectory:
			continue
		case entry.Size > bytesLeft || filesLeft == 0:
			view.Problem = "Some reports are too large or too many to be shown case by case. Download them."
			continue
		case isXML:
			var data []byte
			if data, err = readSmall(ctx, farm, entry.Ref); err == nil {
				cases = append(cases, view.read(entry.Name, data)...)
			}
		default:
			var members []content.Entry
			members, err = loadDirectory(ctx, farm, entry.Ref)
			queue = append(queue, members...)
		}
		if bytesLeft, filesLeft = bytesLeft-entry.Size, filesLeft-1; err != nil {
			return nil, err
		}
	}
	view.take(cases)
	return view, nil
}

func (v *reportsView) read(file string, report []byte) (cases []testCase) {
	read, err := junit.Read(report)
	if err != nil {
		v.Problem = fmt.Sprintf("%s is damaged, so some of its cases may be missing here: %s.", name(file), reasonOf(err))
	}
	for _, c := range read {
		row, verdict := testCase{Class: c.Attribute("classname"), Name: c.Name, Seconds: c.Attribute("time")}, c.Verdict()
		if verdict != junit.Passed {
			row.Failed, row.Skipped = verdict != junit.Skipped, verdict == junit.Skipped
			row.Text = step.Shorten(c.Text(), maxCaseBytes)
		}
		cases = append(cases, row)
	}
	return cases
}

func (v *reportsView) take(cases []testCase) {
	var failed, skipped, passed []testCase
	for _, c := range cases {
		switch {
		case c.Failed:
			failed = append(failed, c)
		case c.Skipped:
			skipped = append(skipped, c)
		default:
			passed = append(passed, c)
		}
	}
	v.Failed, v.Skipped, v.Passed = int64(len(failed)), int64(len(skipped)), int64(len(passed))
	v.Cases = first(maxCaseRows, slices.Concat(failed, skipped, passed))
}

// reports returns nil if the step has none.
func (d *Dashboard) reports(ref content.Ref) *reportsView {
	if ref.Size == 0 {
		return nil
	}
	view, err := d.ask.reports(ref)
	if err != nil {
		return &reportsView{Problem: "The reports cannot be read: " + reasonOf(err), Pending: isPassing(err)}
	}
	return view
}
