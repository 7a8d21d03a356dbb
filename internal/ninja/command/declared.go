package command

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"slices"
	"strings"
	"unicode/utf8"
)

// DeclarationsFile, at the top of the sources, lists the edges that a project vouches for.
const DeclarationsFile = "quarry-hermetic.json"

// A Declaration says that what some edges write follows from their command, the files that they read, and Env.
type Declaration struct {
	// An edge is meant if it has this rule and an output that matches this pattern. One of them may be left out.
	Rule    string `json:"rule"`
	Outputs string `json:"outputs"`

	Env    []string `json:"env"`    // the variables that they get
	Inputs []string `json:"inputs"` // files and directories that they may read without the manifest saying so
}

// Declarations are those of one project.
type Declarations []Declaration

// ReadDeclarations returns none if the source directory has no DeclarationsFile.
func ReadDeclarations(source string) (all Declarations, _ error) {
	name := path.Join(source, DeclarationsFile)
	data, err := os.ReadFile(name)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(data, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&all); err != nil {
		return nil, fmt.Errorf("%s: %w", name, err)
	}
	for i, d := range all {
		if _, err := path.Match(d.Outputs, ""); err != nil || d.Rule == "" && d.Outputs == "" {
			return nil, fmt.Errorf(`%s: entry %d needs a "rule", or a valid pattern as "outputs"`, name, i+1)
		}
		for k, input := range d.Inputs {
			if !path.IsAbs(input) {
				d.Inputs[k] = source + "/" + input
			}
		}
	}
	return all, nil
}

// Find returns the first declaration for an edge. It is nil if there is none, or if no recipe could hold the value of one of its variables.
func (all Declarations) Find(rule string, outputs []string) *Declaration {
	for i, d := range all {
		matches := func(output string) bool {
			matched, _ := path.Match(d.Outputs, output) // the pattern has been checked
			return matched
		}
		if (d.Rule == "" || d.Rule == rule) && (d.Outputs == "" || slices.ContainsFunc(outputs, matches)) {
			if slices.ContainsFunc(d.Env, func(name string) bool { return !utf8.ValidString(os.Getenv(name)) }) {
				return nil
			}
			return &all[i]
		}
	}
	return nil
}

// Job returns the job for a command that d vouches for, which reads at least the given files.
func (d *Declaration) Job(text string, reads []string) *Job {
	j := &Job{Text: text, Reads: reads, Copies: true, Opaque: true}
	for word := range Words(text) {
		j.Calls = append(j.Calls, Call{Words: []string{word}, Tool: Declared})
	}
	return j
}

// Words yields what may be the words of any line for the shell.
func Words(text string) func(func(string) bool) {
	return strings.FieldsFuncSeq(text, func(r rune) bool { return strings.ContainsRune(" \t\n'\"&|;<>()`=", r) })
}
