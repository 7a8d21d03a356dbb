package fakerepo

import (
	"fmt"
	"os"
	"os/exec"
	"slices"
	"strings"
)

// Track makes c a Git repository, in which each Switch is a commit.
func (c *Checkout) Track() error {
	if err := git(c.dir, "init", "--initial-branch=main"); err != nil {
		return err
	}
	c.tracked = true
	return c.commitFiles()
}

// GitClone makes another checkout of a tracked one, as an engineer has it: its files and its index are its own.
// It shares only c's objects, so c must stay where it is.
func (c *Checkout) GitClone(dir string) (*Checkout, error) {
	return &Checkout{repo: c.repo, dir: dir, commit: c.commit, tracked: true}, git(".", "clone", "--shared", c.dir, dir)
}

func (c *Checkout) commitFiles() error {
	if err := git(c.dir, "add", "--all"); err != nil {
		return err
	}
	return git(c.dir, "commit", "--allow-empty", "--message=Change some files")
}

// git ignores the user's settings, and any repository that the environment names.
func git(dir string, args ...string) error {
	settings := []string{"-c", "user.name=fakerepo", "-c", "user.email=", "-c", "gc.auto=0", "-c", "maintenance.auto=false"}
	// An engineer's Git has ended before the build begins, so this one gives way to the clients that are being timed.
	command := exec.Command("nice", slices.Concat([]string{"-n19", "git"}, settings, args)...)
	command.Dir = dir
	command.Env = slices.DeleteFunc(os.Environ(), func(variable string) bool { return strings.HasPrefix(variable, "GIT_") })
	command.Env = append(command.Env, "GIT_CONFIG_GLOBAL="+os.DevNull, "GIT_CONFIG_NOSYSTEM=1")
	if out, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("git %s in %s: %w\n%s", args[0], dir, err, out)
	}
	return nil
}
