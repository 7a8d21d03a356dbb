package offline

import (
	"errors"
	"os"
	"strconv"
)

// RunTogether ends each message about what steps cannot hand on.
const RunTogether = "run these edges in one step with --together"

// GroupDir holds a Group's files, and ninja's logs, while it runs.
const GroupDir = PartsDir + "/together"

// GroupCommand runs a Group. One job at a time makes the order of its edges the same in each run.
const GroupCommand = "exec ninja -j1 -f " + GroupDir + "/build.ninja"

// A Group is edges that real ninja runs in one step.
type Group struct {
	Manifest string
	Scripts  []string // the edges' commands, each run from its ScriptFile
}

// ScriptFile returns the path of one of a Group's scripts.
func ScriptFile(index int) string { return GroupDir + "/" + strconv.Itoa(index) }

// around calls run while the group's files are in place. A nil group has none.
func (g *Group) around(run func() error) error {
	if g == nil {
		return run()
	}
	err := errors.Join(os.Mkdir(GroupDir, 0o755), os.WriteFile(GroupDir+"/build.ninja", []byte(g.Manifest), 0o644))
	for i, script := range g.Scripts {
		err = errors.Join(err, os.WriteFile(ScriptFile(i), []byte(script), 0o644))
	}
	if err == nil {
		err = run()
	}
	return errors.Join(err, os.RemoveAll(GroupDir))
}
