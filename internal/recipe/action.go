package recipe

import (
	"fmt"
	"path"
	"strings"

	"github.com/quarrylabs/quarry/internal/step"
)

// CheckAction is CheckCommand for a command that has an Action.
func CheckAction(c *step.Command) error {
	if c.Workspace != nil || c.Seals || c.Unreproducible || len(c.Outputs)+len(c.Reports) > 0 {
		return errNotCanonical
	}
	if err := CheckPath(c.Action.Dir); err != nil {
		return fmt.Errorf("bad working directory %q: %w", c.Action.Dir, err)
	}
	for _, output := range c.Action.Paths {
		descent := output // it may first go up, as far as the inputs' root
		for strings.HasPrefix(descent, "../") {
			descent = descent[len("../"):]
		}
		if descent == ".." {
			descent = "."
		}
		for _, spelling := range []string{descent, path.Join(c.Action.Dir, output)} {
			if err := CheckPath(spelling); err != nil {
				return fmt.Errorf("bad output path %q: %w", output, err)
			}
		}
	}
	plain := *c
	plain.Action = nil
	return CheckCommand(&plain)
}
