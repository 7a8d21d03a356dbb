package recipe

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// The rules here hold for every recipe. Sealing applies them to what a user
// wrote, and decoding and builders to what may have been forged.

var (
	errEmpty         = errors.New("it is empty")
	errNUL           = errors.New("it holds a NUL character")
	errCaret         = errors.New(`it holds a "^"`)
	errSlash         = errors.New(`it holds a "/"`)
	errEquals        = errors.New(`it holds a "="`)
	errDots          = errors.New(`"." and ".." cannot name a file`)
	errLooksLocal    = errors.New(`it begins with "./" or "../", as only a local path does`)
	errAbsolute      = errors.New("it is absolute, and must be relative to the working directory")
	errLeaves        = errors.New("it leaves the working directory")
	errUnclean       = errors.New("it is not in its shortest form")
	errPathTooLong   = fmt.Errorf("it is longer than %d bytes", MaxPathBytes)
	errNameTooLong   = fmt.Errorf("a name in it is longer than %d bytes", MaxNameBytes)
	errNotCanonical  = errors.New("the command is not in canonical form")
	errProgramAbsent = errors.New("it names no program")
)

// IsLocal reports whether a reference starts at a local path.
func IsLocal(reference string) bool {
	return strings.HasPrefix(reference, "./") || strings.HasPrefix(reference, "../")
}

// IsEntryName reports whether name can stand for one member of a directory.
func IsEntryName(name string) bool {
	return name != "" && name != "." && name != ".." && !holds(name, '/') && !holds(name, 0)
}

func holds(text string, b byte) bool { return strings.IndexByte(text, b) >= 0 }

// CheckStepName says why name cannot be a step's, or returns nil.
func CheckStepName(name string) error {
	switch {
	case name == "":
		return errEmpty
	case holds(name, '^'):
		return errCaret
	case IsLocal(name):
		return errLooksLocal
	}
	return nil
}

// CheckOutputName says why name cannot be an output's, or returns nil. A name
// that passes is safe to use as the name of a file.
func CheckOutputName(name string) error {
	switch {
	case name == "." || name == "..":
		return errDots
	case len(name) > MaxNameBytes:
		return errNameTooLong
	case holds(name, '^'):
		return errCaret
	case holds(name, '/'):
		return errSlash
	}
	return CheckWord(name)
}

// CheckWord refuses empty text, and text that cannot be handed to the kernel.
func CheckWord(text string) error {
	if text == "" {
		return errEmpty
	}
	return CheckArgument(text)
}

// CheckArgument says why text cannot be an argument or a variable's value, or returns nil.
func CheckArgument(text string) error {
	if holds(text, 0) {
		return errNUL
	}
	return nil
}

// CheckVariableName says why name cannot be in an environment, or returns nil.
func CheckVariableName(name string) error {
	if holds(name, '=') {
		return errEquals
	}
	return CheckWord(name)
}

// CheckPath returns nil for "." and for a clean path that stays inside the working directory.
func CheckPath(path string) error {
	switch err := CheckWord(path); {
	case err != nil || path == ".":
		return err
	case path[0] == '/':
		return errAbsolute
	case len(path) > MaxPathBytes:
		return errPathTooLong
	}
	for name := range strings.SplitSeq(path, "/") {
		switch {
		case name == "..":
			return errLeaves
		case name == "" || name == ".":
			return errUnclean
		case len(name) > MaxNameBytes:
			return errNameTooLong
		}
	}
	return nil
}

// FindNested returns the index of an output that lies inside another, and that
// other's. Two outputs at one path are not nested. The paths must be clean.
func FindNested(outputs []step.Output) (inner, outer int, found bool) {
	if len(outputs) < 2 {
		return 0, 0, false
	}
	byPath := make(map[string]int, len(outputs))
	for i := range outputs {
		byPath[outputs[i].Path] = i
	}
	for inner := range outputs {
		for parent := outputs[inner].Path; parent != "."; {
			if slash := strings.LastIndexByte(parent, '/'); slash >= 0 {
				parent = parent[:slash]
			} else {
				parent = "."
			}
			if outer, found := byPath[parent]; found {
				return inner, outer, true
			}
		}
	}
	return 0, 0, false
}

// CheckCommand returns nil if sealing could have made c.
func CheckCommand(c *step.Command) error {
	if c.CPUs < 1 || c.CPUs > MaxCPUs || c.Timeout <= 0 || CheckWord(c.Platform) != nil {
		return errors.New("the command has a bad platform, timeout or number of cpus")
	}
	if c.Action != nil {
		return errNotCanonical
	} else if c.Fetch != nil {
		return checkFetch(c)
	}
	if !c.Seals && (len(c.Run) == 0 || c.Run[0] == "") {
		return fmt.Errorf("bad command: %w", errProgramAbsent)
	}
	for _, word := range c.Run {
		if err := CheckArgument(word); err != nil {
			return fmt.Errorf("bad argument %q: %w", word, err)
		}
	}
	for i, variable := range c.Env {
		if err := errors.Join(CheckVariableName(variable.Name), CheckArgument(variable.Value)); err != nil {
			return fmt.Errorf("bad variable %q: %w", variable.Name, err)
		}
		if i > 0 && c.Env[i-1].Name >= variable.Name {
			return errNotCanonical
		}
	}
	if err := checkReports(c.Reports); err != nil {
		return err
	}
	if c.Workspace == nil {
		return checkOutputs(c.Outputs)
	} else if slices.ContainsFunc(c.Outputs, BarredFromWorkspace) {
		return errNotCanonical
	}
	return errors.Join(CheckWorkspace(c.Workspace), checkOutputs(c.Outputs))
}

// BarredFromWorkspace reports whether a workspace step cannot declare an output.
func BarredFromWorkspace(o step.Output) bool { return !o.Recipe || o.Name == step.WorkspaceOutput }

func checkOutputs(outputs []step.Output) error {
	for i, output := range outputs {
		if err := errors.Join(CheckOutputName(output.Name), CheckPath(output.Path)); err != nil {
			return fmt.Errorf("bad output %q at %q: %w", output.Name, output.Path, err)
		}
		if i > 0 && outputs[i-1].Name >= output.Name {
			return errNotCanonical
		}
	}
	if inner, outer, found := FindNested(outputs); found {
		return fmt.Errorf("output %q is inside output %q", outputs[inner].Name, outputs[outer].Name)
	}
	return nil
}

func checkReports(reports []step.Report) error {
	for i, report := range reports {
		if err := errors.Join(CheckOutputName(report.Name), CheckPath(report.Path)); err != nil {
			return fmt.Errorf("bad report %q at %q: %w", report.Name, report.Path, err)
		}
		if i > 0 && reports[i-1].Name >= report.Name {
			return errNotCanonical
		}
	}
	return nil
}
