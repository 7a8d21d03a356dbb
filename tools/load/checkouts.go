package main

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/fakerepo"
)

// keptCheckout returns the checkout of a commit in --checkouts-in, and makes it if no earlier run has. It is new to its
// client all the same, since that has a new home. One that somebody has changed misses the gate on outputs.
func (m *monorepo) keptCheckout(commit fakerepo.Commit) (*fakerepo.Checkout, error) {
	tool, err := os.ReadFile(m.tool)
	if err != nil {
		return nil, err
	}
	name := sha256.Sum256(fmt.Appendf(tool, "%#v %v", m.repo.Options, commit))
	dir := filepath.Join(m.checkoutsDir, fmt.Sprintf("%x", name[:12]))
	if _, err := os.Stat(dir); err == nil {
		return m.repo.Found(dir, commit), nil
	}
	checkout, err := m.base.Clone(m.newPath("checkout"), []fakerepo.Commit{commit})
	if err == nil {
		err = checkout.Switch(commit)
	}
	if err == nil {
		err = os.MkdirAll(m.checkoutsDir, 0o755)
	}
	if err == nil {
		err = checkout.Move(dir)
	}
	return checkout, err
}

// pageIn brings the files back into memory, where those of a new checkout are. It stops at a deadline.
func (m *monorepo) pageIn(c *fakerepo.Checkout, deadline time.Time) error {
	for i := 0; i < len(m.repo.Files) && time.Now().Before(deadline); i++ {
		fd, err := unix.Open(c.Path(m.repo.Files[i].Path), unix.O_RDONLY|unix.O_CLOEXEC, 0)
		if err == nil {
			err = errors.Join(unix.Fadvise(fd, 0, 0, unix.FADV_WILLNEED), unix.Close(fd))
		}
		if err != nil {
			return &os.PathError{Op: "page in", Path: c.Path(m.repo.Files[i].Path), Err: err}
		}
	}
	return nil
}
