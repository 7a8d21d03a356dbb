package e2e_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// A smallDisk is a tmpfs over a node's directory, which only that node sees.
type smallDisk struct {
	node    *harness.Node
	process *harness.Process
}

// moveToSmallDisk restarts a node with a copy of its data on a small disk.
func moveToSmallDisk(t *testing.T, cluster *harness.Cluster, node *harness.Node, full bool) smallDisk {
	t.Helper()
	node.Kill(t)
	cluster.AwaitDown(t, node)
	script := `cd "$0"; mount -t tmpfs -o size=300m disk "$0"; cp -a . "$0"; `
	if full {
		script += `cat /dev/zero >"$0/filler" || true; `
	}
	node.Argv = append([]string{"unshare", "-rm", "sh", "-ec", script + `exec "$@"`, node.Dir}, node.Argv...)
	return startOnSmallDisk(t, node)
}

func startOnSmallDisk(t *testing.T, node *harness.Node) smallDisk {
	t.Helper()
	disk := smallDisk{node, node.Restart(t)}
	harness.Await(t, node.Name+" to start on its small disk", func() bool {
		name, _ := os.ReadFile(fmt.Sprintf("/proc/%d/comm", node.PID))
		return strings.HasPrefix(string(name), "quarry") || disk.process.Exited()
	})
	return disk
}

func (d smallDisk) filler() string {
	return fmt.Sprintf("/proc/%d/root%s/filler", d.node.PID, d.node.Dir)
}

func (d smallDisk) fill(w *harness.Workspace) {
	w.Shell(fmt.Sprintf("cat /dev/zero >>'%s' || true", d.filler()))
}

func (d smallDisk) stopsCleanly(t *testing.T, phrases ...string) {
	t.Helper()
	if log := d.process.Terminate().Expect(t, 0, phrases...).Stderr; strings.Contains(log, "panic") {
		t.Errorf("%s panicked:\n%s", d.node.Name, log)
	}
}

// bulky returns a recipe that runs nothing, and each build of which adds 6 MB to the ledger.
func bulky(w *harness.Workspace) string {
	r := recipe{Outputs: names{}}
	w.Write("file", w.Salt)
	for i := range 20_000 {
		r.Outputs[fmt.Sprintf("%0250d", i)] = "./file"
	}
	return w.WriteRecipe("bulky.json", r)
}

// A write to a full disk blocks, so this is also the leader whose disk hangs.
func TestSchedulersDiskFillsUp(t *testing.T) {
	for _, victim := range []string{"leader", "follower"} {
		t.Run(victim, func(t *testing.T) {
			cluster, w := onOwn(t, "--caches=1", "--builders=1")
			var disks []smallDisk
			for _, node := range cluster.Role("scheduler") {
				disks = append(disks, moveToSmallDisk(t, cluster, node, false))
				cluster.AwaitSynced(t)
			}
			leader, file := cluster.Leader(t), bulky(w)
			var disk smallDisk
			for _, candidate := range disks {
				if (candidate.node == leader) == (victim == "leader") {
					disk = candidate
				}
			}
			harness.Await(t, "the full disk to stop its scheduler", func() bool {
				disk.fill(w)
				w.Build(file)
				status := w.Status()
				return !status.Node(disk.node.Name).Synced && status.Leader != disk.node.Name
			})
			build := randomFiles(w)
			harness.Check(t, os.Remove(disk.filler()))
			cluster.AwaitSynced(t)
			sameOutputs(t, w.Wait(build.ID).Outputs, build.Outputs)
			disk.stopsCleanly(t, "waiting for disk space")
		})
	}
}

func TestNodeStartsOnAFullDisk(t *testing.T) {
	for _, role := range []string{"scheduler", "cache"} {
		t.Run(role, func(t *testing.T) {
			cluster, w := onOwn(t, "--builders=1")
			node := cluster.Role(role)[0]
			stopped := moveToSmallDisk(t, cluster, node, true)
			build := randomFiles(w)
			stopped.stopsCleanly(t)

			disk := startOnSmallDisk(t, node)
			equal(t, "a build meanwhile", textOf(w, only(shell("echo new >out", nil))), "new\n")
			harness.Check(t, os.Remove(disk.filler()))
			cluster.AwaitSynced(t)
			sameOutputs(t, w.Wait(build.ID).Outputs, build.Outputs)
			disk.stopsCleanly(t)
		})
	}
}

func TestCachesDiskFillsUp(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--builders=1")
	caches := cluster.Role("cache")
	disk := moveToSmallDisk(t, cluster, caches[0], false)
	cluster.AwaitSynced(t)
	disk.fill(w)
	build := randomFiles(w)
	harness.Await(t, "the full node to admit that it is behind", func() bool { return !w.Status().Node(caches[0].Name).Synced })
	harness.Check(t, os.Remove(disk.filler()))
	cluster.AwaitSynced(t)
	caches[1].Kill(t)
	caches[2].Kill(t)
	for _, output := range build.Outputs {
		w.Cat(output)
	}
	disk.stopsCleanly(t)
}

// copiesOf calls visit with each file under a node's directory that holds the text, and the text's place.
func copiesOf(t *testing.T, node *harness.Node, text string, visit func(path string, offset int)) {
	t.Helper()
	packs, err := filepath.Glob(filepath.Join(node.Dir, "blobs-v*", "packs", "*"))
	harness.Check(t, err)
	for _, path := range packs {
		data, err := os.ReadFile(path)
		harness.Check(t, err)
		if offset := bytes.Index(data, []byte(text)); offset >= 0 {
			visit(path, offset)
		}
	}
}

func awaitCopy(t *testing.T, node *harness.Node, text string) {
	t.Helper()
	harness.Await(t, "a good copy on "+node.Name, func() (found bool) {
		copiesOf(t, node, text, func(string, int) { found = true })
		return found
	})
}

func spoil(t *testing.T, node *harness.Node, text string) {
	t.Helper()
	copiesOf(t, node, text, func(path string, offset int) {
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		harness.Check(t, err)
		defer file.Close()
		_, err = file.WriteAt([]byte("?"), int64(offset))
		harness.Check(t, err)
	})
}

func TestRotIsMendedWithoutAReader(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=1", "--builders=1")
	text := textOf(w, only(shell("echo $SALT$SALT >out", nil)))
	victim := cluster.Role("cache")[0]
	awaitCopy(t, victim, text)
	spoil(t, victim, text)
	awaitCopy(t, victim, text)
}

func TestBytesLostOnEveryCacheAreRebuilt(t *testing.T) {
	for _, loss := range []string{"flipped", "wiped"} {
		t.Run(loss, func(t *testing.T) {
			cluster, w := onOwn(t, "--schedulers=1", "--builders=1")
			file := w.WriteRecipe("build.json", recipe{
				Steps:   steps{"make": shell("echo $SALT$SALT >out", nil), "use": shell("cat in in >out", inputs{"in": "make^out"})},
				Outputs: names{"make": "make^out", "use": "use^out"},
			})
			text := w.Cat(w.Build(file + "^make").Outputs["make"])
			caches, builder := cluster.Role("cache"), cluster.Role("builder")[0]
			for _, node := range caches {
				awaitCopy(t, node, text)
			}
			for _, node := range append(caches, builder) {
				node.Kill(t)
				cluster.AwaitDown(t, node)
				if spoil(t, node, text); loss == "wiped" || node == builder {
					node.Wipe(t)
				}
			}
			for _, node := range append(caches, builder) {
				node.Restart(t)
			}
			equal(t, "text", w.Cat(w.Build(file + "^use").Outputs["use"]), text+text)
			cluster.AwaitSynced(t)
		})
	}
}

func TestWipedSchedulersCatchUpPastTheLog(t *testing.T) {
	cluster, w := onOwn(t, "--caches=1", "--builders=1")
	first, file := randomFiles(w), bulky(w)
	for range 16 { // The log keeps 64 MiB at most.
		w.Build(file)
	}
	var restarted []*harness.Process
	for _, node := range cluster.Role("scheduler") {
		node.Kill(t)
		cluster.AwaitDown(t, node)
		node.Wipe(t)
		restarted = append(restarted, node.Restart(t))
		cluster.AwaitSynced(t)
	}
	sameOutputs(t, w.Wait(first.ID).Outputs, first.Outputs)
	sameOutputs(t, w.Build("random.json").Outputs, first.Outputs)
	for _, process := range restarted {
		process.Terminate().Expect(t, 0, "fetching the ledger")
	}
}

func TestLoneSchedulerCrashes(t *testing.T) {
	cluster, w := onOwn(t, small()...)
	gate := harness.NewGate(t)
	id := w.Detach(gated(w, gate))
	gate.AwaitArrival()
	lone := cluster.Leader(t)
	lone.Kill(t)
	lone.Restart(t)
	gate.Open()
	checkGated(t, w, w.Wait(id))
}

func TestFiveSchedulersLoseTwoLeaders(t *testing.T) {
	cluster, w := onOwn(t, "--schedulers=5", "--builders=1")
	gate := harness.NewGate(t)
	id := w.Detach(gated(w, gate))
	gate.AwaitArrival()
	wiped := cluster.Leader(t)
	wiped.Kill(t)
	wiped.Wipe(t)
	paused := cluster.Leader(t)
	paused.Signal(t, syscall.SIGSTOP)
	gate.Open()
	checkGated(t, w, w.Wait(id))
	wiped.Restart(t)
	paused.Signal(t, syscall.SIGCONT)
	cluster.AwaitSynced(t)
}
