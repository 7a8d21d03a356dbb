// Package git asks the user's own git about checkouts. No other part of the client knows git's rules.
//
// Every path that it takes or returns is absolute and clean, and its parents are no links.
package git

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"os/exec"
	"path"
	"slices"
	"strings"
)

// An UnreadableError reports a checkout about which git gave no answer.
type UnreadableError struct {
	Top string
	Err error
}

func (e *UnreadableError) Error() string {
	return fmt.Sprintf("cannot read the git checkout %s: %v", e.Top, e.Err)
}

func (e *UnreadableError) Unwrap() error { return e.Err }

// errNone is how some commands say that they have found nothing.
var errNone = errors.New("exit status 1")

// foreignVariables would have git read another repository, as in a hook, or read paths in another way.
var foreignVariables = []string{
	"GIT_DIR", "GIT_WORK_TREE", "GIT_INDEX_FILE", "GIT_COMMON_DIR", "GIT_OBJECT_DIRECTORY", "GIT_PREFIX",
	"GIT_LITERAL_PATHSPECS", "GIT_GLOB_PATHSPECS", "GIT_NOGLOB_PATHSPECS", "GIT_ICASE_PATHSPECS",
}

// run returns what git prints at the top of the checkout.
//
// Git finds the repository itself, because with --git-dir it would obey the settings of one that another user owns.
func (c *Checkout) run(ctx context.Context, input string, arguments ...string) (string, error) {
	return c.runOn(ctx, "", input, arguments...)
}

// runOn is run with a scratch index in place of the checkout's, unless that is "".
func (c *Checkout) runOn(ctx context.Context, index, input string, arguments ...string) (string, error) {
	own := []string{"--work-tree=.", "--no-optional-locks", "-c", "core.fsmonitor="}
	if index != "" { // writing it must leave nothing in the repository, and run nothing of the user's
		own = append(own, "-c", "core.splitIndex=false", "-c", "index.sparse=false", "-c", "core.hooksPath=/dev/null")
	}
	command := exec.CommandContext(ctx, "git", append(own, arguments...)...)
	var output, messages bytes.Buffer
	command.Dir = cmp.Or(c.spelled, c.Top) // which is also its $PWD
	command.Stdin, command.Stdout, command.Stderr = strings.NewReader(input), &output, &messages
	command.Env = append(slices.DeleteFunc(command.Environ(), func(variable string) bool {
		name, _, _ := strings.Cut(variable, "=")
		return slices.Contains(foreignVariables, name)
	}), "LC_ALL=C", "GIT_CEILING_DIRECTORIES="+path.Dir(c.Top))
	if c.repository != "" {
		command.Env = append(command.Env, "GIT_DIR="+c.repository)
	}
	if index != "" {
		command.Env = append(command.Env, "GIT_INDEX_FILE="+index)
	}
	err := command.Run()
	err = c.judge(ctx, arguments[0], err, strings.TrimSpace(messages.String()))
	if err != nil && !errors.Is(err, errNone) {
		return "", err
	}
	return output.String(), err
}

// judge takes the outcome of one of git's commands, and what it has printed on its standard error.
func (c *Checkout) judge(ctx context.Context, command string, err error, message string) error {
	exit, exited := errors.AsType[*exec.ExitError](err)
	switch {
	case ctx.Err() != nil:
		return ctx.Err()
	case err != nil && !exited:
		return &UnreadableError{c.Top, err}
	case exited && exit.ExitCode() == 1 && !strings.Contains(message, "error:") && !lacksPermission(message):
		return &UnreadableError{c.Top, fmt.Errorf("git %s: %w", command, errNone)}
	case exited || lacksPermission(message):
		return &UnreadableError{c.Top, fmt.Errorf("git %s: %s", command, cmp.Or(message, fmt.Sprint(err)))}
	}
	return nil
}

// records splits what git prints with -z.
func records(output string) []string {
	fields := strings.Split(output, "\x00")
	return fields[:len(fields)-1]
}

// joinRecords writes what git reads with -z.
func joinRecords(fields []string) string { return strings.Join(fields, "\x00") + "\x00" }

// lacksPermission reports whether git has gone on without a file of rules that it may not read. The default ones in
// the home do not count: git warns of those whenever a user has kept another's $HOME, whether they exist or not.
func lacksPermission(messages string) bool {
	for line := range strings.Lines(messages) {
		isDenied := strings.Contains(line, "unable to access") && strings.Contains(line, "Permission denied")
		if isDenied && !strings.Contains(line, "/.config/git/") {
			return true
		}
	}
	return false
}
