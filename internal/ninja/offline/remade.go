package offline

// This file has GNU make say which rules it has followed. A makefile may compute them, so its text does not tell.

import (
	"errors"
	"os"
	"strings"
)

const (
	// Make reads the files that this variable names before any other.
	makefilesVariable = "MAKEFILES"

	listenerFile = PartsDir + "/listener.mk"
	remadeFile   = PartsDir + "/remade" // a line for each rule: the target, and then its prerequisites

	// Make expands an exported variable for each command. Makefiles find themselves by the start of the list.
	listener = "MAKEFILE_LIST :=\n" +
		"export QUARRY_LISTENS = $(if $^,$(file >>" + remadeFile + ",$(abspath $@ $^)))\n"
)

// listen runs a command, and adds the ignored files that make has taken for targets. It leaves nothing among the parts.
func (d doubts) listen(run func() error) error {
	if len(d.ignored) == 0 {
		return run()
	}
	err := errors.Join(os.WriteFile(listenerFile, []byte(listener), 0o644), os.WriteFile(remadeFile, nil, 0o644),
		os.Setenv(makefilesVariable, strings.TrimSpace(listenerFile+" "+os.Getenv(makefilesVariable))))
	if err != nil {
		return err
	}
	failure := run()
	rules, err := os.ReadFile(remadeFile)
	for rule := range strings.Lines(string(rules)) {
		if files := strings.Fields(rule); len(files) > 1 && d.ignored[files[0]] {
			d.Sources[files[0]] = files[1:]
		}
	}
	return errors.Join(failure, err, os.Remove(listenerFile), os.Remove(remadeFile))
}
