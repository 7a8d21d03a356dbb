package e2e_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestGetWritesWhereTheKernelWouldAndReplacesNothing(t *testing.T) {
	w := onShared(t)
	outputs := w.Build(w.WriteRecipe("build.json", only(shell("mkdir out; echo fetched >out/file", nil)))).Outputs
	tree := outputs["out"].Digest
	w.Shell("mkdir -p notes disk/out; echo precious >notes/mine; ln -s disk/out out")

	w.Quarry("get", tree, "-o", "later/../notes").Expect(t, 2, "already exists")
	w.Quarry("get", tree, "-o", w.Write("plain", "precious")+"/").Expect(t, 2, "already exists")
	w.Quarry("get", tree, "-o", "out/../notes").Expect(t, 0)
	w.Quarry("get", tree, "-o", "headers/").Expect(t, 0)
	equal(t, "the files", w.Shell("grep -r . notes plain disk headers"),
		"notes/mine:precious\nplain:precious\ndisk/notes/file:fetched\nheaders/file:fetched\n")
}

func TestGetWritesALink(t *testing.T) {
	w := onShared(t)
	link := w.Build(w.WriteRecipe("build.json", only(shell("ln -s ../target out", nil)))).Outputs["out"]
	w.Quarry("get", link.Digest, "-o", "link", "--as=link").Expect(t, 0)
	equal(t, "the link", w.Shell("readlink link"), "../target\n")
}

// unshared runs a script in which $0 is quarry, under unshare with those flags.
func unshared(t *testing.T, w *harness.Workspace, flags, script string) string {
	t.Helper()
	w.Write("mounts.sh", script)
	return w.Shell(`QUARRY_CONFIG='` + w.Config + `' XDG_CACHE_HOME=$PWD/cache unshare ` + flags + ` sh -ec '. ./mounts.sh' '` + harness.Program(t) + `'`)
}

func TestAnOutputThatHoldsAMountIsNotReplaced(t *testing.T) {
	w := onShared(t)
	w.Build(w.WriteRecipe("build.json", only(shell("mkdir -p out/deep/home", nil))), "-o", "result")
	w.Write("home/thesis", "precious")
	said := unshared(t, w, "-rm", `mount --bind home result/out/deep/home; "$0" build build.json -o result 2>&1 || ls result/out/deep/home`)
	equal(t, "the mounted file", w.Read("home/thesis"), "precious")
	contains(t, "the refusal", said, "result/out/deep/home: unmount it first\nthesis\n")
}

func TestAnOutputThatHoldsAMountedFileIsNotReplaced(t *testing.T) {
	w := onShared(t)
	w.Build(w.WriteRecipe("build.json", only(shell("mkdir out; touch out/settings", nil))), "-o", "result")
	w.Write("mine", "precious")
	said := unshared(t, w, "-rm", `mount --bind mine result/out/settings; "$0" build build.json -o result 2>&1 || cat result/out/settings`)
	contains(t, "the refusal", said, "result/out/settings: unmount it first\nprecious")
}

func TestNoOutputIsReplacedIfOneHoldsAReadOnlyDirectory(t *testing.T) {
	w := onShared(t)
	for _, text := range []string{"old", "new"} {
		s := shell("mkdir -p b/c; echo "+text+" | tee a >b/c/f", nil)
		s.Outputs = names{"a": "a", "b": "b"}
		w.WriteRecipe(text+".json", recipe{Steps: steps{"s": s}, Outputs: names{"a": "s^a", "b": "s^b"}})
	}
	w.Build("old.json", "-o", "result")
	for _, dir := range []string{"result/b", "result/b/c"} {
		said := unshared(t, w, "--map-user=1000", `chmod a-w `+dir+`; "$0" build new.json -o result 2>&1 || cat result/a result/b/c/f
			chmod -R u+w result; ls -A result`)
		contains(t, "the refusal", said, dir+": make it writable, or remove it\nold\nold\na\nb\n")
	}
}

func TestNoOutputReplacesADirectoryOfSources(t *testing.T) {
	w := onShared(t)
	w.Write("app/main.c", "precious")
	w.Shell("ln -s . here; ln -s app link; ln -s app/main.c file")
	for _, source := range []string{"./app", "./app/main.c", "./link/main.c", "./link", "./file", "./"} {
		file := w.WriteRecipe("build.json", recipe{Steps: steps{"s": shell("touch out", inputs{"in": source})}, Outputs: names{"app": "s^out"}})
		refusal := "holds sources of this build" // which comes before anything is built
		if source == "./" {
			refusal = "may be or hold sources of this build"
		}
		for _, dir := range []string{".", "here"} {
			w.Quarry("build", file, "-o", dir).Expect(t, 2, refusal)
		}
	}
	w.Quarry("build", w.WriteRecipe("app/build.json", recipe{Outputs: names{"app": "../build.json"}}), "-o", ".").Expect(t, 2, "holds sources")
	equal(t, "the source", w.Read("app/main.c"), "precious")
	w.Quarry("build", w.WriteRecipe("build.json", recipe{Outputs: names{"main.c": "./link/main.c"}}), "-o", "app").Expect(t, 2, "holds sources")
	for range 2 { // an earlier output is no source, though it lies in one
		w.Build(w.WriteRecipe("app/build.json", recipe{Outputs: names{"copy": "./"}}), "-o", "app/out")
		w.Build(w.WriteRecipe("app/build.json", only(shell("touch out", inputs{"in": "./main.c"}))), "-o", "app/files")
		w.Build(w.WriteRecipe("app/files/build.json", only(shell("touch out", inputs{"in": "./"}))), "-o", "app/files")
	}
}

func needRoot(t *testing.T) {
	t.Helper()
	if os.Geteuid() != 0 {
		t.Skip("only root can do this")
	}
}

func TestASourceOnAnotherDiskWithEqualTimesIsHashedAgain(t *testing.T) {
	needRoot(t)
	testkit.Need(t, "mke2fs", "debugfs", "/usr/bin/unshare")
	w := onShared(t)
	w.Write("tree/build.json", `{"steps": {}, "outputs": {"data": "./data"}}`)
	equal(t, "the first lines", unshared(t, w, "-m", `mkdir sources
		for commit in 1 2; do
			seq $commit 20000 | head -c 90000 >tree/data
			mke2fs -q -F -t ext4 -d tree image 8M >&2
			for time in mtime ctime; do debugfs -w -R "set_inode_field /data $time 20200101000000" image >&2; done
			mount -o loop,ro image sources
			"$0" build sources/build.json -o out >&2
			umount sources
			head -n 1 out/data
		done`), "1\n2\n")
}

func TestUpOverwritesNoFileOfTheUsers(t *testing.T) {
	takeTurn(t)
	for _, name := range []string{"client.json", "nodes.json", "targets.json", "local.json", "permit.json", "config/builder-1.json", "logs/cache-1.log"} {
		w := harness.NewWorkspace(t)
		w.Write(name, `{"version": 1}`)
		up := w.Start(append([]string{"up", "--dir=."}, small()...)...)
		harness.Await(t, "up to end, or be ready", func() bool { return up.Exited() || up.Stdout() != "" })
		equal(t, name, w.Read(name), `{"version": 1}`)
		up.Terminate().Expect(t, 2, name, "would be overwritten")
	}
}

// Each name is tried that a node has really made, so that none can be added without a guard.
func TestANodeDestroysNoFileOfTheOperators(t *testing.T) {
	c, w := onOwn(t, small()...)
	w.Build(w.WriteRecipe("build.json", only(shell("touch out", nil))))
	c.Dismiss(t)
	for _, node := range c.Nodes {
		names := []string{
			"incoming/mine", "outgoing/mine", "damaged/mine", "creating/mine", "checkpoint-examined/mine", "checkpoint-passed/mine",
			"scratch-notes/mine", "scratch-2024/mine", "members.json", "revoked.json",
		}
		made, err := os.ReadDir(node.Dir)
		harness.Check(t, err)
		for _, entry := range made {
			if entry.IsDir() {
				names = append(names, entry.Name()+"/mine")
			} else if !strings.HasPrefix(entry.Name(), ".quarry-") {
				names = append(names, entry.Name())
			}
		}
		for _, name := range names {
			if strings.HasPrefix(name, "scratch-quarry-") {
				continue
			}
			srv := harness.NewWorkspace(t)
			srv.Write(name, "only copy")
			p := srv.Start(append(node.Argv[1:], "--dir", srv.Dir)...)
			harness.Await(t, node.Name+" to refuse "+name+", or to make its own files", func() bool {
				own, _ := filepath.Glob(srv.Path(map[string]string{"scheduler": "store/*.log", "cache": "witness/witness", "builder": "scratch-*/blobs"}[node.Role]))
				return p.Exited() || len(own) > 0
			})
			if ended := p.Terminate(); ended.Code != 0 {
				ended.Expect(t, 2, strings.TrimSuffix(name, "/mine"), "did not make it")
			}
			equal(t, node.Name+"'s "+name, srv.Read(name), "only copy")
		}
	}
}

// A copy of the disk's image is what a loss of power leaves. Syncing a directory commits the renames, and no file's data.
func TestOutputsAreWholeAfterTheClientLosesPower(t *testing.T) {
	needRoot(t)
	testkit.Need(t, "mke2fs", "/usr/bin/unshare")
	w := onShared(t)
	recipe := w.WriteRecipe("build.json", only(shell("mkdir out; echo small >out/small; seq 1000000 | tee out/large >out/twin", nil)))
	tree := w.Build(recipe, "-o", "sound").Outputs["out"].Digest
	equal(t, "the differences", unshared(t, w, "-m", `mkdir disk
		mke2fs -q -F -t ext4 image 64M >&2
		mount -o loop image disk
		"$0" build build.json -o disk/result >&2
		"$0" get `+tree+` -o disk/got >&2
		sync disk disk/result
		cp image crashed
		umount disk
		mount -o loop crashed disk
		diff -rq sound disk/result || true
		diff -rq sound/out disk/got || true`), "")
}

func recipeNamedLikeItsSource(w *harness.Workspace) string {
	w.Write("app/main.c", "precious")
	return w.WriteRecipe("build.json", recipe{Steps: steps{"s": shell("touch out", inputs{"in": "./app"})}, Outputs: names{"app": "s^out"}})
}

func TestWaitReplacesNoSourceOfADetachedBuild(t *testing.T) {
	w := onShared(t)
	id := w.Detach(recipeNamedLikeItsSource(w))
	w.Quarry("wait", id, "-o", ".").Expect(t, 2, "sources of this build")
	equal(t, "the source", w.Read("app/main.c"), "precious")
	for range 2 {
		w.Wait(id, "-o", "out")
	}
}

func TestWaitWritesWithoutARecordOfEarlierOutputs(t *testing.T) {
	w := onShared(t)
	id := w.Detach(recipeNamedLikeItsSource(w))
	w.Shell(fmt.Sprintf("mkdir -p '%s/.cache/quarry/written-1'", w.Home()))
	for range 2 {
		w.Wait(id, "-o", "out")
	}
	w.Quarry("wait", id, "-o", ".").Expect(t, 2, "sources of this build", "written-1: is a directory")
	equal(t, "the source", w.Read("app/main.c"), "precious")
}

func TestWaitReplacesNoSourceOfAnyBuild(t *testing.T) {
	w := onShared(t)
	file := recipeNamedLikeItsSource(w)
	ids := []string{w.Build(file).ID, w.Build(file).ID}
	w.Write("app/main.c", "edited since")
	for _, id := range ids {
		w.Quarry("wait", id, "-o", ".").Expect(t, 2, "sources of this build")
	}
	equal(t, "the source", w.Read("app/main.c"), "edited since")
}

func TestWaitReplacesNoSourceOfCheckoutsThatShareAKey(t *testing.T) {
	w := onShared(t)
	var builds []*harness.Process
	for i := range 6 {
		w.Write(fmt.Sprint(i, "/app/main.c"), "precious")
		w.WriteRecipe(fmt.Sprint(i, "/build.json"), recipe{Steps: steps{"s": shell("touch out", inputs{"in": "./app"})}, Outputs: names{"app": "s^out"}})
	}
	for i := range 6 {
		builds = append(builds, w.Start("build", fmt.Sprint(i, "/build.json"), "--detach", "--key", w.Salt))
	}
	for i, build := range builds {
		id := strings.TrimSpace(build.Wait().Expect(t, 0).Stdout)
		w.Write(fmt.Sprint(i, "/app/main.c"), "edited since")
		w.Quarry("wait", id, "-o", fmt.Sprint(i)).Expect(t, 2, "sources of this build")
	}
}

func TestWaitReplacesNoSourceOfARenamedCheckout(t *testing.T) {
	w := onShared(t)
	w.Write("first/app/main.c", "precious")
	id := w.Detach(w.WriteRecipe("first/build.json", recipe{Steps: steps{"s": shell("touch out", inputs{"in": "./app"})}, Outputs: names{"app": "s^out"}}))
	w.Wait(id, "-o", "first/out")
	w.Shell("mv first second")
	w.Quarry("wait", id, "-o", "second").Expect(t, 2, "sources of this build")
	equal(t, "the source", w.Read("second/app/main.c"), "precious")
}

func TestWaitReplacesNoSourceElsewhereInTheNotedCheckout(t *testing.T) {
	for name, script := range map[string]string{"a checkout inside it": "cp -r app build.json inner", "moved sources": "mv app inner"} {
		t.Run(name, func(t *testing.T) {
			w := onShared(t)
			id := w.Detach(recipeNamedLikeItsSource(w))
			w.Shell("mkdir inner; " + script)
			w.Write("inner/app/new.c", "unsaved")
			w.Quarry("wait", id, "-o", "inner").Expect(t, 2, "sources of this build")
			equal(t, "the new source", w.Read("inner/app/new.c"), "unsaved")
		})
	}
}

func TestWaitReplacesNoEditedSourceOfAnotherUsersBuild(t *testing.T) {
	w := onShared(t)
	other := harness.NewWorkspace(t).With(w.Config)
	id := other.Build(recipeNamedLikeItsSource(other)).ID
	w.Write("app/main.c", "edited since")
	w.Quarry("wait", id, "-o", ".").Expect(t, 2, "sources of this build")
	equal(t, "the source", w.Read("app/main.c"), "edited since")
}

func TestWaitReplacesAnEarlierOutputOnlyIfItIsUnchanged(t *testing.T) {
	w := onShared(t)
	version := func(text string) string {
		s := shell("mkdir -p tree/empty; echo "+text+" | tee file >tree/file; chmod +x file; ln -s "+text+" link", nil)
		s.Outputs = names{"tree": "tree", "file": "file", "link": "link"}
		outputs := names{"tree": "s^tree", "file": "s^file", "link": "s^link", "recipe": "g^out"}
		g := shell(`touch f; echo '{"steps": {}, "outputs": {"`+text+`": "./f"}}' >out`, nil)
		g.Outputs, g.Recipes = nil, names{"out": "out"}
		return w.WriteRecipe(text+".json", recipe{Steps: steps{"s": s, "g": g}, Outputs: outputs})
	}
	old, id := version("old"), w.Detach(version("new"))
	for i, edit := range []string{
		"echo mine >tree/file", "echo mine >tree/empty/added", "mkdir tree/.git", "mkfifo tree/pipe",
		"echo mine >>file", "ln -sf mine link", "echo mine >recipe",
	} {
		dir := fmt.Sprint("out", i)
		w.Build(old, "-o", dir)
		w.Shell("cd " + dir + "; " + edit)
		before := sumOfTree(w, dir)
		w.Quarry("wait", id, "-o", dir).Expect(t, 2, "earlier")
		equal(t, "the files after "+edit, sumOfTree(w, dir), before)
	}
	w.Build(old, "-o", "out")
	w.Shell("ln -s out alias")
	w.Wait(id, "-o", "alias")
	equal(t, "the outputs", w.Shell("cat out/file out/tree/file; readlink out/link"), "new\nnew\nnew\n")
}

func TestASourceThatEqualsItsOutputStaysASource(t *testing.T) {
	w := onShared(t)
	w.Write("app", "precious")
	same := w.Detach(w.WriteRecipe("same.json", recipe{Outputs: names{"app": "./app"}}))
	other := w.Detach(w.WriteRecipe("other.json", recipe{Outputs: names{"app": "./same.json"}}))
	w.Wait(same, "-o", ".")
	w.Quarry("wait", other, "-o", ".").Expect(t, 2, "sources of this build")
	equal(t, "the source", w.Read("app"), "precious")
}

func TestBuildReplacesNothingOfTheUsersInsideASourceDirectory(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", only(shell("touch out", inputs{"in": "./src"})))
	for _, path := range []string{"src/out", "src/deep/out/main.c"} {
		w.Write(path, "precious")
		dir, _, _ := strings.Cut(path, "/out")
		w.Quarry("build", file, "-o", dir).Expect(t, 2, "sources of this build")
		equal(t, "the source", w.Read(path), "precious")
	}
}

func TestNoOutputReplacesALinkOnTheWayToASource(t *testing.T) {
	for name, c := range map[string]struct{ source, file string }{
		"the source":         {"./app", "build.json"},
		"above the source":   {"./app/main.c", "build.json"},
		"behind a link":      {"./far/main.c", "build.json"},
		"above the recipe":   {"./main.c", "app/build.json"},
		"before a step back": {"./app/../real/main.c", "build.json"},
	} {
		t.Run(name, func(t *testing.T) {
			w := onShared(t)
			w.Write("real/main.c", "precious")
			w.Shell("ln -s real app; ln -s app far")
			w.WriteRecipe(c.file, recipe{Steps: steps{"s": shell("touch out", inputs{"in": c.source})}, Outputs: names{"app": "s^out"}})
			w.Quarry("build", c.file, "-o", ".").Expect(t, 2, "sources of this build")
			w.Quarry("wait", w.Detach(c.file), "-o", ".").Expect(t, 2, "sources of this build")
			equal(t, "the source", w.Read("app/main.c"), "precious")
			for range 2 {
				w.Build(c.file, "-o", "out")
			}
		})
	}
}
