package e2e_test

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

// buildRandom makes outputs that cannot be made again, and so many that every set of owners has some.
func buildRandom(w *harness.Workspace) harness.Build {
	const script = "mkdir out; for i in $(seq 200); do head -c 16 /dev/urandom >out/$i; done"
	return w.Build(w.WriteRecipe("random.json", only(shell(script, nil))))
}

func loseDisks(t *testing.T, nodes ...*harness.Node) {
	t.Helper()
	for _, node := range nodes {
		node.Kill(t)
		node.Wipe(t)
	}
}

func inZone(farm *harness.Cluster, zone string) []*harness.Node {
	return slices.DeleteFunc(slices.Clone(farm.Nodes), func(node *harness.Node) bool { return node.Zone != zone })
}

func awaitBearing(t *testing.T, w *harness.Workspace, zone bool) {
	t.Helper()
	harness.Await(t, fmt.Sprint("bears_zone_loss to be ", zone), func() bool { return w.Status().BearsZoneLoss == zone })
}

func TestAZoneIsLostWithItsDisksAndComesBack(t *testing.T) {
	farm, w := onOwn(t, "--zones=3", "--caches=9", "--builders=3")
	status := w.Status()
	for _, role := range []string{"scheduler", "cache", "builder"} {
		for i, node := range farm.Role(role) {
			equal(t, node.Name+" in nodes.json", node.Zone, fmt.Sprint("zone-", i%3+1))
			equal(t, node.Name+" in status", status.Node(node.Name).Zone, node.Zone)
		}
	}
	awaitBearing(t, w, true)
	old, load := buildRandom(w), startSteadyLoad(t, w)
	for _, zone := range []string{"zone-1", "zone-2"} {
		loseDisks(t, inZone(farm, zone)...)
		awaitBearing(t, w, false)
		load.awaitMore()
		w.Wait(old.ID, "-o", zone)
		w.Quarry("cat", harness.Digest("never stored")).Expect(t, 1)
		for _, node := range inZone(farm, zone) {
			node.Restart(t)
		}
		awaitBearing(t, w, true)
	}
	load.check()
}

func TestAClusterGainsZonesUnderLoadAndRemovesALostOne(t *testing.T) {
	farm, w := onOwn(t, "--caches=9", "--builders=2")
	contains(t, "status", w.Quarry("status").Expect(t, 0).Stdout, "not of a zone: its nodes have no zones")
	original := withFrozenFile(t, w)
	old, load, caches := buildRandom(w), startSteadyLoad(t, original), farm.Names("cache")
	setZone := func(args ...string) harness.Result {
		return w.Quarry(append([]string{"cluster", "set-zone", "--dir", farm.Dir}, args...)...)
	}
	setZone("a", "builder-1").Expect(t, 2, "a setting in its file")
	setZone("cache-1", "cache-2").Expect(t, 2, "name the zone first")
	setZone("no good", "cache-1").Expect(t, 2, "cannot name a zone")
	// The first zone has three of the five witnesses, and the last has none.
	for i, says := range []string{"cache-4 has no zone", "cache-7 has no zone", "bears the loss of any one zone"} {
		names := append([]string{fmt.Sprint("rack-", i), fmt.Sprint("scheduler-", i+1)}, caches[3*i:3*i+3]...)
		contains(t, "set-zone", setZone(names...).Expect(t, 0).Stdout, says)
	}
	awaitBearing(t, w, true)
	loseDisks(t, append(farm.Role("cache")[:3], farm.Role("scheduler")[0])...)
	load.awaitMore()
	original.Wait(old.ID, "-o", "first")

	for _, name := range caches[:3] {
		equal(t, "remove", change(t, w, "remove", name), "removed")
	}
	loseDisks(t, farm.Role("cache")[3])
	load.awaitMore()
	original.Wait(old.ID, "-o", "second")
	load.check()
}

func TestUpGivesZonesToAClusterThatHadNone(t *testing.T) {
	farm, w := onOwn(t, "--caches=6", "--builders=2")
	old := buildRandom(w)
	for _, flags := range [][]string{{"--zones=3"}, nil} {
		farm.Process().Terminate().Expect(t, 0)
		farm.Resume(t, flags...)
		equal(t, "the nodes of zone-2", len(inZone(farm, "zone-2")), 4)
		file, err := os.ReadFile(filepath.Join(farm.Dir, "config", "cache-2.json"))
		harness.Check(t, err)
		contains(t, "the node's file", string(file), "\n  \"zone\": \"zone-2\"")
	}
	addCache(t, farm, w, "cache-7")
	equal(t, "the newcomer's zone", w.Status().Node("cache-7").Zone, "zone-1")
	awaitBearing(t, w, true)
	loseDisks(t, inZone(farm, "zone-2")...)
	w.Wait(old.ID, "-o", "out")
}

func TestInitSaysWhatItsLayoutBears(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	const schedulers, caches = "s1:1,s2:1,s3:1", "c1:1,c2:1,c3:1,c4:1"
	for i, c := range []struct {
		schedulers, caches, zones string
		code                      int
		says                      string
	}{
		{schedulers, caches, "3", 0, "bears the loss of any one zone"},
		{schedulers, "c1:1=a,c2:1=a,c3:1=b,c4:1=c", "a,b,c", 0, "bears the loss of any one zone"},
		{schedulers, caches, "a,b", 0, "fewer than 3 zones"},
		{"s1:1=a,s2:1=a,s3:1=b", caches, "a,b,c", 0, "a has 2 of the 3 voting schedulers"},
		{schedulers, "c1:1=a,c2:1=b,c3:1=c", "", 0, "scheduler-1 has no zone"},
		{schedulers, caches, "0", 2, "--zones"},
		{schedulers, caches, "a,,b", 2, "cannot be empty"},
		{schedulers, "c1:1=", "", 2, "no zone follows"},
		{schedulers, "c1:1=a/b", "", 2, "cannot name a zone"},
	} {
		w.Quarry("cluster", "init", "--dir", fmt.Sprint(i), "--schedulers", c.schedulers, "--caches", c.caches,
			"--zones", c.zones).Expect(t, c.code, c.says)
	}
	contains(t, "a builder's file", w.Read("1/config/builder-2.json"), "\n  \"zone\": \"b\"")
	edited := strings.Replace(w.Read("1/config/cache-1.json"), `"zone": "a"`, `"zone": "b"`, 1)
	w.Quarry("node", w.Write("edited.json", edited)).Expect(t, 2, "quarry cluster set-zone b cache-1")
}

// Four of nine nodes are paused, so some blobs are out of reach, and none can be proved missing.
func TestWhatSilentNodesHoldIsMadeAgainAndHoldsNoSlot(t *testing.T) {
	farm, w := onOwn(t, "--caches=9", "--builders=1", "--slots=1")
	use := func(name, script string) string {
		return w.WriteRecipe(name+".json", recipe{
			Steps: steps{
				"make": shell("mkdir out; for i in $(seq 200); do "+script+" >out/$i; done", nil),
				"use":  shell("cat in/* >out # "+name, inputs{"in": "make^out"}),
			},
			Outputs: names{"out": "use^out"},
		})
	}
	const same, other = "echo $i", "head -c 16 /dev/urandom"
	w.Build(use("first", same))
	w.Build(use("second", other))
	builder := farm.Role("builder")[0]
	loseDisks(t, builder)
	builder.Restart(t)
	farm.AwaitSynced(t)
	silent := farm.Role("cache")[5:]
	for _, node := range silent {
		node.Signal(t, syscall.SIGSTOP)
	}
	waiting := w.Detach(use("third", other))
	w.Build(use("fourth", same))
	for _, node := range silent {
		node.Signal(t, syscall.SIGCONT)
	}
	w.Wait(waiting)
	equal(t, "conflicts", w.JSON(0, "conflicts").Stdout, "")
}

// Three nodes are lost in turn, and nobody removes them. Some blobs were on just those.
func TestADeadCacheNodesCopiesAreReplacedUnaided(t *testing.T) {
	farm, w := onOwn(t, "--schedulers=1", "--caches=9", "--builders=1", "--repair-after=5s")
	old, caches := buildRandom(w), farm.Role("cache")
	for i, node := range caches[6:] {
		left := slices.Concat(caches[:6], caches[6+i:])
		harness.Await(t, "three copies of each output", func() bool { return fewestCopies(t, w, old, left) >= 3 })
		loseDisks(t, node)
		harness.Await(t, "its share to be handed over", func() bool {
			return strings.Contains(w.Status().Node(node.Name).Problem, "take over its share")
		})
	}
	w.Wait(old.ID, "-o", "out")
	for _, node := range caches[6:] {
		node.Restart(t)
	}
	farm.AwaitSynced(t)
}

// fewestCopies looks for the bytes of a build's files on the nodes' disks.
func fewestCopies(t *testing.T, w *harness.Workspace, build harness.Build, nodes []*harness.Node) int {
	t.Helper()
	w.Wait(build.ID, "-o", "copies")
	files, err := filepath.Glob(w.Path("copies/out/*"))
	harness.Check(t, err)
	copies := make([]int, len(files))
	for _, node := range nodes {
		packs, err := filepath.Glob(filepath.Join(node.Dir, "blobs-v*", "packs", "*"))
		harness.Check(t, err)
		var stored []byte
		for _, pack := range packs {
			data, err := os.ReadFile(pack)
			harness.Check(t, err)
			stored = append(stored, data...)
		}
		for i, file := range files {
			data, err := os.ReadFile(file)
			if harness.Check(t, err); bytes.Contains(stored, data) {
				copies[i]++
			}
		}
	}
	return slices.Min(copies)
}
