//go:build linux && !portable

package cli

import (
	"cmp"
	"fmt"
	"io"
	"os"
	"strings"

	"golang.org/x/term"

	"github.com/quarrylabs/quarry/internal/lazy"
	"github.com/quarrylabs/quarry/internal/ninja"
	"github.com/quarrylabs/quarry/internal/safe"
)

// colour matches the escapes with which compilers colour their messages.
var colour = lazy.Regexp("\x1b\\[[0-9;]*[mK]")

// A ninjaReporter shows edges as ninja does: on standard output, unless that is for JSON.
type ninjaReporter struct {
	watcher
	verbose, quiet bool

	lines     io.Writer
	colourful bool
}

func (r *ninjaReporter) attach(lines io.Writer) {
	file, isFile := lines.(*os.File)
	if r.colourful = isFile && term.IsTerminal(int(file.Fd())); r.json {
		r.lines = lines
	} else {
		r.lines = r.out
	}
}

func (r *ninjaReporter) Note(text string) {
	_ = r.flush() // r.out keeps the error
	r.notef("quarry: %s", text)
}

func (r *ninjaReporter) Lap(phase string) { r.clock.lap(phase) }

func (r *ninjaReporter) Edge(event ninja.Event) {
	edge := event.Edge
	status := edge.Command()
	if !r.verbose {
		status = cmp.Or(edge.Description(), status)
	}
	if !r.quiet && (event.Ran || event.Output != "" && !event.Failed || r.verbose && !edge.Console()) {
		r.print(fmt.Sprintf("[%d/%d] %s", event.Done, event.Total, status))
	}
	if event.Failed {
		var outputs []string
		for _, output := range edge.Outputs {
			outputs = append(outputs, output.Path)
		}
		r.print("FAILED: " + cmp.Or(strings.Join(outputs, " "), edge.Name()) + "\n" + edge.Command())
	}
	if event.Output != "" {
		r.print(strings.TrimSuffix(event.Output, "\n"))
	}
	_ = r.flush() // r.out keeps the error
}

// print writes a line. Of the escapes in it, only colours reach a terminal.
func (r *ninjaReporter) print(text string) {
	r.erase()
	var line strings.Builder
	for _, escape := range colour().FindAllString(text, -1) {
		var before string
		before, text, _ = strings.Cut(text, escape)
		if line.WriteString(safe.Text(before)); r.colourful {
			line.WriteString(escape)
		}
	}
	_, _ = io.WriteString(r.lines, line.String()+safe.Text(text)+"\n")
}
