package e2e_test

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/quarrylabs/quarry/internal/cache/bucket/buckettest"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestACopyOfAClusterCollectsNothingOfItsOriginals(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	original := harness.Up(t, bucketFlags(server, "farm", "--schedulers=1", "--builders=1")...)
	w := original.Workspace(t)
	kept := w.Build(w.WriteRecipe("kept.json", only(shell(random, nil)))).Outputs["out"]
	original.Process().Terminate()
	w.Shell("cp -a '" + original.Dir + "' copy")

	up, staging := w.Start("up", "--dir=copy", "--retention=5s"), w.With("copy/client.json")
	harness.Await(t, "the overrule", func() bool { return staging.Quarry("cluster", "overrule", "--force").Code == 0 })
	harness.Await(t, "up to be ready", func() bool { return up.Stdout() != "" })
	var own []string
	harness.Await(t, "the copy to collect something of its own", func() bool {
		text := fmt.Sprint("file ", len(own))
		staging.Quarry("put", staging.Write("file", text)).Expect(t, 0)
		own = append(own, strings.TrimPrefix(harness.Digest(text), "sha256:"))
		keys := strings.Join(server.Keys("farm/"), " ")
		return slices.ContainsFunc(own, func(name string) bool { return !strings.Contains(keys, name) })
	})
	up.Terminate()
	if len(objectsOf(server, kept.Digest)) == 0 {
		t.Error("the original's output is gone")
	}
}

func TestAnEmptyBucketDoesNotPassForTheClusters(t *testing.T) {
	takeTurn(t)
	server := buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(server, "farm", "--schedulers=1", "--builders=0")...)
	w, caches := cluster.Workspace(t), cluster.Role("cache")
	w.Quarry("put", w.Write("file", "text")).Expect(t, 0)
	objects := map[string][]byte{}
	for _, key := range server.Keys("farm/") {
		if !strings.HasSuffix(key, "/format") { // whose metadata could not be put back
			objects[key] = server.Get(key)
		}
		server.Delete(key)
	}
	harness.Await(t, "status to tell", func() bool {
		return strings.Contains(w.Status().Node(caches[0].Name).Problem, "cannot use its bucket")
	})
	caches[0].Kill(t)
	caches[0].Restart(t).Wait().Expect(t, 1, "or has lost its objects")
	// Without its directory, only its peers can tell it.
	caches[0].Wipe(t)
	caches[0].Restart(t).Wait().Expect(t, 1, "has another of the name")

	for key, data := range objects {
		server.Put(key, data)
	}
	caches[0].Restart(t)
	cluster.AwaitSynced(t)
	w.Quarry("cat", harness.Digest("text")).Expect(t, 0)
}

func TestStatusTellsOfACacheNodeWhoseWritesFail(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, "--schedulers=1", "--builders=0")
	w, node := cluster.Workspace(t), cluster.Role("cache")[0]
	harness.Check(t, unix.Prlimit(node.PID, unix.RLIMIT_NOFILE, &unix.Rlimit{}, nil))
	w.Shell("head -c 3000000 /dev/urandom >large")
	w.Quarry("put", "large").Expect(t, 0)
	harness.Await(t, "status to tell", func() bool {
		return strings.Contains(w.Status().Node(node.Name).Problem, "writes to its disk fail")
	})
}

func TestWipedNodesThatAreWrongAlikeServeNothing(t *testing.T) {
	takeTurn(t)
	cluster := harness.Up(t, bucketFlags(buckettest.Start(t), "farm", "--schedulers=3", "--builders=0")...)
	w, caches := cluster.Workspace(t), cluster.Role("cache")
	for _, node := range caches {
		node.Kill(t)
		cluster.AwaitDown(t, node)
	}
	for _, node := range caches[1:] {
		node.Wipe(t)
		swapBucket(t, filepath.Join(cluster.Dir, "config", node.Name+".json"))
		node.Restart(t)
		harness.Await(t, "the node to be up", func() bool { return w.Status().Node(node.Name).Up })
	}
	for range 10 { // past several of their questions to each other
		time.Sleep(500 * time.Millisecond)
		if node := w.Status().Node(caches[1].Name); node.Up {
			equal(t, "its problem", node.Problem, "it cannot use its bucket")
		}
	}
}

func TestANodeWhoseBucketIsOnAnotherServerStops(t *testing.T) {
	takeTurn(t)
	right, wrong := buckettest.Start(t), buckettest.Start(t)
	cluster := harness.Up(t, bucketFlags(right, "farm", "--schedulers=1", "--builders=0")...)
	node, files := cluster.Role("cache")[0], cluster.Workspace(t)
	files.Dir = cluster.Dir
	node.Kill(t)
	node.Wipe(t)
	setField(t, files, filepath.Join("config", node.Name+".json"), "bucket", wrong.Settings("farm"))
	node.Restart(t).Wait().Expect(t, 1, "has another of the name")
}
