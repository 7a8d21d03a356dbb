package upgrade_test

import (
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/internal/sandbox"
	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

// fromRunbook returns the first group of a pattern's first match below a heading.
func fromRunbook(t *testing.T, heading, pattern string) string {
	text, err := os.ReadFile(harness.SourcePath(t, "docs/runbook.md"))
	harness.Check(t, err)
	match := regexp.MustCompile("(?s)\n## " + heading + "\n.*?" + pattern).FindSubmatch(text)
	if match == nil {
		t.Fatalf("the runbook has no %q under %q", pattern, heading)
	}
	return string(match[1])
}

const block = "```sh\n(.*?)```"

// startScript finds quarry on its PATH, and the workspace's own programs before that.
func startScript(t *testing.T, w *harness.Workspace, script string, env ...string) *harness.Process {
	path := fmt.Sprintf("PATH=%s:%s:%s", w.Path("bin"), filepath.Dir(harness.Program(t)), os.Getenv("PATH"))
	return w.StartProgram(append(env, path, "QUARRY_CONFIG="+w.Config, "HOME="+w.Home()), "sh", "-ec", script)
}

// Each machine is a directory. Its systemctl leaves a restart to the test, and waits for that.
var machines = map[string]string{
	"ssh":       `cd "$1" && exec sh -c "$(printf %s "$2" | sed 's| /opt/quarry| opt|')"`,
	"sudo":      `exec "$@"`,
	"systemctl": `touch "$1-$2"; while [ -e "$1-$2" ]; do sleep 0.1; done`,
}

func TestTheRunbooksUpgradeAsWritten(t *testing.T) {
	testkit.Need(t, "jq")
	t.Parallel()
	inBoth(t, upgradeByTheRunbook)
}

func upgradeByTheRunbook(t *testing.T, r releases) {
	old, next := r.old, r.next
	f := found(t, r, "--schedulers=3", "--caches=3", "--builders=3", "--slots=2", "--gateways=1")
	w := f.admin
	for name, script := range machines {
		w.Write("bin/"+name, "#!/bin/sh\n"+script)
	}
	const install = "mkdir -p %[1]s/bin; ln -s '%s' %[1]s/bin/quarry"
	w.Shell(fmt.Sprintf(install+"; tar -czf next.tar.gz next; chmod +x bin/*", "next", f.programs[next]))
	for _, node := range f.Nodes {
		w.Shell(fmt.Sprintf(install, node.Name+"/opt", f.programs[old]))
		node.Argv[0] = w.Path(node.Name + "/opt/bin/quarry")
		node.Restart(t)
	}
	f.AwaitSynced(t)
	w.WriteRecipe("build.json", harness.Only(harness.Shell("touch out", nil)))
	defer f.load()()

	script := startScript(t, w, fromRunbook(t, "Upgrading", block), "archive=next.tar.gz")
	for _, role := range []string{"scheduler", "cache", "gateway", "builder"} {
		for _, node := range f.Role(role) {
			request := w.Path(node.Name + "/restart-quarry-" + role)
			harness.Await(t, node.Name+"'s turn", func() bool {
				if script.Exited() {
					t.Fatalf("the script has ended: %+v", script.Wait())
				}
				_, err := os.Stat(request)
				return err == nil
			})
			f.stop(node)
			node.Restart(t)
			harness.Check(t, os.Remove(request))
		}
	}
	script.Wait().Expect(t, 0)
	f.awaitRise()
}

func TestTheRunbooksScalingGroupAsWritten(t *testing.T) {
	if err := sandbox.CanGuard(); err != nil {
		t.Skip("a group's builders are guarded:", err)
	}
	const heading = "A scaling group"
	c := harness.Up(t, "--schedulers=1", "--caches=1", "--builders=0")
	w := c.Workspace(t)
	token := startScript(t, w, fromRunbook(t, heading, "`(quarry cluster token .*?)`")).Wait().Expect(t, 0).Stdout
	series := fromRunbook(t, heading, `(quarry_\w+{.*?})`)
	awaitWanted := func(builders int) {
		line := fmt.Sprintf("\n%s %d\n", series, builders)
		harness.Await(t, line, func() bool {
			response, err := http.Get("http://" + c.Leader(t).Monitor + "/metrics")
			harness.Check(t, err)
			defer response.Body.Close()
			metrics, _ := io.ReadAll(response.Body)
			return strings.Contains(string(metrics), line)
		})
	}
	boot := func() *harness.Process {
		return startScript(t, harness.NewWorkspace(t), fromRunbook(t, heading, block), "TOKEN="+strings.TrimSpace(token))
	}

	gate := harness.NewGate(t)
	id := w.Detach(w.WriteRecipe("build.json", harness.Only(harness.Shell(gate.Then("touch out"), nil))))
	awaitWanted(1)
	first := boot()
	gate.AwaitArrival()
	second := boot()
	harness.Await(t, "a second builder", func() bool { return len(w.Status().Nodes) == len(c.Nodes)+2 })
	first.Signal(syscall.SIGTERM)
	gate.Open()
	w.Wait(id)
	first.Wait().Expect(t, 0)
	awaitWanted(0)
	second.Terminate().Expect(t, 0)
}
