package e2e_test

import (
	"crypto/rand"
	"os"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// slowHeader holds up the first build of a command that runs edges, and leaves the user time for an edit.
func slowHeader(ending string) string {
	return "add_custom_command(OUTPUT slow.h COMMAND sleep 3 COMMAND " + ending + " slow.h " + rand.Text() + ")\n" +
		"add_executable(slow a.c slow.h)\n"
}

func TestAllBuildsOfQuarryTestHaveTheSourcesOfTheFirst(t *testing.T) {
	const git = "git -c user.name=a -c user.email=a@b "
	for name, c := range map[string]struct {
		test, edit string
		code       int
	}{
		"a file that mends the test": {"grep good ../project/data", "echo good >data", 1},
		"a new edge":                 {"app", "echo 'add_executable(more a.c)' >>CMakeLists.txt", 0},
		"git's answers": {
			`sh -c "git -C ../project describe --tags | grep v1"`, git + "commit --allow-empty -qm 2; git tag v2", 0,
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := suiteCase{
				cmake: slowHeader("touch") + "add_test(NAME a COMMAND " + c.test + ")", files: names{"data": "bad"},
				prepare: "git init -q; git add .; " + git + "commit -qm 1; git tag v1",
			}.write(t)
			command := w.Start("test", "p/build.json", "--events", "events")
			harness.Await(t, "the slow edge has started", func() bool {
				events, _ := os.ReadFile(w.Path("events"))
				return strings.Contains(string(events), `"slow.h"`)
			})
			w.Shell("cd p; " + c.edit)
			command.Wait().Expect(t, c.code)
		})
	}
}

func TestAllBuildsOfCompdbHaveTheSourcesOfTheFirst(t *testing.T) {
	w := suiteCase{cmake: slowHeader("false")}.write(t)
	command := w.Start("compdb", "p/build.json", "--label", "case="+w.Salt)
	harness.Await(t, "the first build is accepted", func() bool {
		return w.Quarry("builds", "--label", "case="+w.Salt, "--json").Expect(t, 0).Stdout != ""
	})
	w.Shell("echo 'add_executable(more a.c)' >>p/CMakeLists.txt")
	command.Wait().Expect(t, 0, "2 compiles")
}
