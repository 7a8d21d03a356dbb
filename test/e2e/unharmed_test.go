package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestAClientThatIsKilledWhileItWritesLeavesNoHalfOutput(t *testing.T) {
	w := onShared(t)
	const files = 1000
	// Each version of the tree has names and bytes of its own.
	version := func(name string) (id, sum string) {
		script := fmt.Sprintf("mkdir -p out; for i in $(seq %d); do echo %s $i >out/%[2]s$i; done", files, name)
		id = w.Build(w.WriteRecipe("build.json", only(shell(script, nil)))).ID
		w.Wait(id, "-o", name)
		return id, sumOfTree(w, name+"/out")
	}
	oldID, oldSum := version("old")
	newID, newSum := version("new")

	for _, signal := range []syscall.Signal{syscall.SIGKILL, syscall.SIGINT} {
		dir := fmt.Sprint("result", int(signal))
		harness.Await(t, "a signal to arrive while the client writes", func() bool {
			w.Wait(oldID, "-o", dir)
			client := w.Start("wait", newID, "-o", dir)
			for written := []string(nil); len(written) == 0 && !client.Exited(); {
				written, _ = filepath.Glob(w.Path(dir + "/.quarry-*/new/out/*"))
			}
			client.Signal(signal)
			client.Wait()
			if _, err := os.Stat(w.Path(dir + "/out")); os.IsNotExist(err) { // between its two renames
				return true
			}
			sum := sumOfTree(w, dir+"/out")
			if sum != oldSum && sum != newSum {
				t.Fatalf("after %v the output is neither the old one nor the new: %s", signal, w.Shell("ls "+dir+"/out | wc -l"))
			}
			return sum == oldSum
		})
		w.Wait(newID, "-o", dir)
		equal(t, "the output of the next command", sumOfTree(w, dir+"/out"), newSum)
	}
}

func sumOfTree(w *harness.Workspace, dir string) string {
	return w.Shell("cd '" + dir + "' && find . -type f -exec sha256sum {} + | sort | sha256sum")
}

func TestARefusedChangeOfMembersChangesNothing(t *testing.T) {
	cluster, w := onOwn(t, "--builders=1")
	state := func() string {
		return w.Quarry("cluster", "members", "--json").Expect(t, 0).Stdout + sumOfTree(w, cluster.Dir+"/config")
	}
	before := state()
	refused := func(says, command string, more ...string) {
		t.Helper()
		w.Quarry(slices.Concat([]string{"cluster"}, strings.Fields(command), more)...).Expect(t, 2, says)
		equal(t, "the members and their files after "+command, state(), before)
	}
	refused("add another first", "drain cache-1")
	refused("add another first", "remove cache-1")
	refused("last working builder", "remove builder-1")
	refused("cache node", "remove-scheduler cache-1")
	refused("in the cluster already", "add-scheduler scheduler-1 127.0.0.1:1 --dir", cluster.Dir)

	dead := cluster.Role("scheduler")[0]
	dead.Kill(t)
	cluster.AwaitDown(t, dead)
	refused("without a majority", "remove-scheduler scheduler-2")
	refused("without a majority", "remove-scheduler scheduler-3")
	equal(t, "a later build", textOf(w, only(shell("echo fine >out", nil))), "fine\n")
}
