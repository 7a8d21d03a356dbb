package offline

// This file mends a compile that uses #import. GCC then takes two files for one if their bytes and the seconds of
// their times are equal, as those of all staged files are. See journal/bugs/translation-small-gaps.md.

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/ninja/command"
	"github.com/quarrylabs/quarry/internal/ninja/manifest"
)

// ListingOf returns a command that gives the shell's function "list" a depfile with all that GCC has read for a job.
func ListingOf(job *command.Job) string {
	var listings []string
	for _, call := range job.Calls {
		switch c := call.Compiler; {
		case c == nil || c.Clang || len(c.Sources) == 0: // Clang goes by inodes
		case c.Depfile != "" && len(c.Sources) == 1 && slices.Contains(c.Words, "-MD") && !slices.Contains(c.Words, "-MMD"):
			listings = append(listings, "list <"+command.Join(c.Depfile))
		default:
			listings = append(listings, c.Preprocessing()+" -M | list")
		}
	}
	return strings.Join(listings, " || ")
}

// importStart matches, for grep, each line on which the name of that directive can begin. Before the name is the
// directive's sign, a comment's end or a spliced line's start, and after any part of it there may be a splice.
const importStart = `((^|[[:cntrl:]])[:/]?|#|%:|\?\?=|\*/)[ [:cntrl:]]*(import($|[^a-z_])|(i|im|imp|impo|impor)[\?])`

var (
	splice          = regexp.MustCompile(`(\\|\?\?/)[ \t\f\v\x00]*(\r\n?|\n)`)
	importDirective = regexp.MustCompile(`(#|%:|\?\?=)([ \t\f\v\x00]|/\*([^*]|\*+[^*/])*\*+/)*import\b`)
)

// retime reads the depfile of the edge with an output. If a file in it may have an #import, it gives the built files
// their times, and prints why the compile must run again.
func retime(output string) error {
	importer, err := findImporter(os.Stdin)
	if err != nil || importer == "" {
		return err
	}
	var plan Plan
	if err := readJSON(filepath.Join(PartsDir, PlanFile), &plan); err != nil {
		return err
	}
	edge := slices.IndexFunc(plan.Edges, func(e Edge) bool { return slices.Contains(e.Outputs, output) })
	past, err := plan.historyOf(edge)
	if err != nil {
		return err
	}
	times, dated := past.fixedClock(), history{}
	for path, change := range past {
		if !change.plain && !change.Removed {
			dated[path] = Change{Path: path, Time: new(times.timeOf(change)), plain: true}
		}
	}
	fmt.Printf("quarry: %s has an #import, so this compile runs again with the times of built files\n", importer)
	return dated.replay(&times)
}

// findImporter returns one of a depfile's inputs, or "".
func findImporter(depfile io.Reader) (string, error) {
	text, err := io.ReadAll(depfile)
	if err != nil {
		return "", err
	}
	read, err := manifest.ParseDepfile(text)
	for _, name := range read.Inputs {
		text, err := os.ReadFile(name)
		if err != nil && !os.IsNotExist(err) { // an assembler's source may name a file that is not there
			return "", err
		} else if importDirective.Match(splice.ReplaceAll(text, nil)) {
			return name, nil
		}
	}
	return "", err
}
