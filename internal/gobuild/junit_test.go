package gobuild

import (
	"errors"
	"strings"
	"testing"
)

func TestAReportSaysWhichTestsFailed(t *testing.T) {
	for _, c := range []struct {
		printed    string // with | for the frame
		failure    error
		cases, log string
	}{
		{"|=== RUN   A\n--- FAIL: Its (0.1s)\nown|--- PASS: A (0.00s)\n|=== NAME  \n|PASS\n", nil, "A", ""},
		{"|=== RUN   A\n|--- SKIP: A (0.00s)\n|PASS\nafter\n", nil, "A?", "after\n"},
		{
			"|=== RUN   A\n|=== PAUSE A\n|=== RUN   B\nb\n|=== CONT  A\na\n|--- FAIL: A (1s)\n|=== NAME  B\nb\n|--- PASS: B (1s)\n",
			errors.New("1"), "A! B", "--- FAIL: A\na\n",
		},
		{"|=== RUN   A\n|=== RUN   A/x\npanic\n", errors.New("2"), "A! A/x!", "--- FAIL: A\n--- FAIL: A/x\npanic\n"},
		{"|=== RUN   A\n|--- PASS: A (0.00s)\npanic\n", errors.New("2"), "A p!", "panic\n"},
		{"undefined: f\n", errors.New("link"), "p!", "undefined: f\n"},
	} {
		suite, log := readTests("p", strings.ReplaceAll(c.printed, "|", frame), c.failure)
		var cases []string
		for _, one := range suite.Cases {
			if one.Failure != nil {
				one.Name += "!"
			} else if one.Skipped != nil {
				one.Name += "?"
			}
			cases = append(cases, one.Name)
		}
		if got := strings.Join(cases, " "); got != c.cases || log != c.log {
			t.Errorf("%q gave %q and the log %q", c.printed, got, log)
		}
	}
}
