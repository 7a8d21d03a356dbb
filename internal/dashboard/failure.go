package dashboard

import (
	"context"
	"errors"
	"strings"

	"github.com/quarrylabs/quarry/internal/client"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/safe"
	"github.com/quarrylabs/quarry/internal/step"
)

const (
	excerptLines = 8
	excerptBytes = 2 << 10
)

// errorLine matches how compilers, linkers and test runners report errors, and not a flag or a file with "error" in its name.
var errorLine = lazy.Regexp(`(^|\s)(?i:error|fatal|panic)(\[\w+\]| [A-Z]+\d+)?:|undefined reference|^(--- )?FAIL(ED)?\b|^Traceback \(`)

// A logExcerpt is a few lines of a log. Its zero value is none.
type logExcerpt struct {
	Line int // from 1
	Text string
}

func firstError(log string) logExcerpt {
	number, offset := 0, 0
	for line := range strings.Lines(log) {
		if number++; errorLine().MatchString(line) {
			lines := strings.SplitAfterN(log[offset:min(offset+excerptBytes, len(log))], "\n", excerptLines+1)
			return logExcerpt{number, strings.ToValidUTF8(strings.Join(first(excerptLines, lines).Rows, ""), "")}
		}
		offset += len(line)
	}
	return logExcerpt{}
}

func loadFirstError(ctx context.Context, farm *client.Client, log content.Ref) (found logExcerpt, err error) {
	err = farm.Store().Fetch(ctx, []content.Ref{log}, func(_ content.Ref, data []byte) error {
		found = firstError(safe.Plain(string(data)))
		return nil
	})
	return found, err
}

type failureView struct {
	*step.Failure
	Build      string
	Place      int    // among its build's
	Reason     string // the message's first line, such as the exit code
	Output     string // the rest, which is the end of the log
	FirstError logExcerpt
	Pending    bool // the cache has yet to give the log, so the page must ask again
}

// failure returns nil for nil.
func (d *Dashboard) failure(build string, failure *step.Failure) *failureView {
	if failure == nil {
		return nil
	}
	view := &failureView{Failure: failure, Build: build}
	view.Reason, view.Output, _ = strings.Cut(safe.Plain(failure.Message), "\n")
	if failure.Log.Size > 0 {
		var err error
		view.FirstError, err = d.ask.firstError(failure.Log) // without the cache, the page still has the end of the log
		view.Pending = errors.Is(err, errNoAnswer) || errors.Is(err, errWorking)
	}
	return view
}

// Resolved says whether a step with a command failed, so that it has a page.
func (f *failureView) Resolved() bool { return f.ID != step.ID{} }

// Conflicts says whether the failure left a conflict.
func (f *failureView) Conflicts() bool { return f.Name == step.Nondeterministic }
