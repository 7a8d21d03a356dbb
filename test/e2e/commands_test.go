package e2e_test

import (
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestStepsAndTrace(t *testing.T) {
	w := onShared(t)
	start := time.Now().Truncate(time.Second)
	file := w.WriteRecipe("build.json", only(shell(random, nil)))
	build := w.Build(file)
	ran, cached := w.Steps(build.ID)[0], w.Steps(w.Build(file).ID)[0]
	sameOutputs(t, ran.Outputs, build.Outputs)
	equal(t, "the builder's role", w.Status().Node(ran.Builder).Role, "builder")
	if ran.Started.Before(start) || ran.Recorded.Before(ran.Started) || ran.Recorded.After(time.Now()) {
		t.Errorf("a build that began at %v has the step %+v", start, ran)
	}
	if cached.Builder != ran.Builder || !cached.Started.Equal(ran.Started) || !cached.Recorded.Equal(ran.Recorded) {
		t.Errorf("%+v does not tell of the run %+v", cached, ran)
	}
	entry := harness.Decode[harness.Entry](t, w.JSON(0, "trace", ran.ID))
	equal(t, "id", entry.ID, ran.ID)
	sameOutputs(t, entry.Outputs, build.Outputs)
	contains(t, "the whole trace", w.JSON(0, "trace", "--all").Stdout, ran.ID)
	for _, args := range [][]string{{"steps", build.ID}, {"trace", ran.ID}, {"wait", build.ID}, {"status"}} {
		if text := w.Quarry(args...).Expect(t, 0).Stdout; text == "" || strings.HasPrefix(text, "{") {
			t.Errorf("%q printed %q for a person", args, text)
		}
	}
}

func TestAbsentThingsAndBadUsage(t *testing.T) {
	w := onShared(t)
	absent := harness.Digest(w.Salt)
	equal(t, "output", w.Quarry("cat", absent).Expect(t, 1).Stdout, "")
	w.JSON(1, "trace", absent)
	for _, args := range [][]string{
		{"wait", "unknown"}, {"cancel", "unknown"}, {"steps", "unknown"},
		{"cat", "sha256:short"}, {"trace", "nonsense"}, {"trace"}, {"build"}, {"status", "--nonsense"}, {"nonsense"},
	} {
		w.Quarry(args...).Expect(t, 2)
	}
	w.With("").Quarry("status").Expect(t, 2, "QUARRY_CONFIG")
	w.With("absent.json").Quarry("status").Expect(t, 2, "absent.json")
	w.With(w.Write("new.json", `{"version": 99}`)).Quarry("status").Expect(t, 2, "version")
}

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	for _, command := range []string{
		"up", "build", "wait", "cancel", "steps", "trace", "conflicts", "cat", "status", "node", "demo",
		"cluster", "cluster init", "cluster add-builder", "cluster add-user",
	} {
		contains(t, command, w.Quarry(append(strings.Fields(command), "--help")...).Expect(t, 0).Stdout, "Examples:")
	}
}

func TestKeyNamesOneBuildOfOneUser(t *testing.T) {
	w := onShared(t)
	file := w.WriteRecipe("build.json", only(shell("echo 1 >out", nil)))
	other := w.WriteRecipe("other.json", only(shell("echo 2 >out", nil)))
	key := "--key=" + w.Salt
	first := w.Build(file, key)
	equal(t, "id", w.Build(file, key).ID, first.ID)
	w.Quarry("build", other, key).Expect(t, 2, "key")
	if w.Build(other, key, "--user=Zoë O'Neil").ID == first.ID || w.Build(file).ID == first.ID {
		t.Error("another user's key, or no key, gave the same build")
	}
}

func TestOverload(t *testing.T) {
	_, w := onOwn(t, small("--max-builds=1")...)
	gate := harness.NewGate(t)
	slow := w.WriteRecipe("slow.json", only(shell(gate.Then("touch out"), nil)))
	quick := w.WriteRecipe("quick.json", only(shell("echo 1 >out", nil)))
	id := w.Detach(slow, "--key=slow")

	refusal := harness.Decode[harness.Build](t, w.JSON(75, "build", quick, "--no-retry", "--key=refused"))
	if refusal.State != "refused" || refusal.RetryAfterS < 1 || refusal.ID != "" {
		t.Errorf("got the refusal %+v", refusal)
	}
	equal(t, "an accepted key, repeated under overload", w.Detach(slow, "--key=slow", "--no-retry"), id)

	patient := w.Start("build", quick)
	gate.Open()
	patient.Wait().Expect(t, 0)
	w.Build(slow, "--key=refused", "--no-retry")
}

func TestRightsOfUsers(t *testing.T) {
	admin := onShared(t)
	user := func(name string) *harness.Workspace {
		added := admin.Quarry("cluster", "add-user", "--dir", harness.Shared(t).Dir, name+admin.Salt).Expect(t, 0)
		return admin.With(strings.TrimSpace(added.Stdout))
	}
	ada, bob := user("ada"), user("bob")
	file := ada.WriteRecipe("build.json", only(shell(harness.NewGate(t).Then("touch out"), nil)))
	ada.Quarry("build", file, "--user=bob").Expect(t, 77)

	first, second := ada.Detach(file), ada.Detach(file, "--user=ada"+admin.Salt)
	bob.Quarry("cancel", first).Expect(t, 77)
	ada.Cancel(first)
	admin.Cancel(second)
	bob.WaitFails("cancelled", second)
}

func TestAnotherClustersCredentialIsRefused(t *testing.T) {
	w := onShared(t)
	addresses := func(role string) string {
		var list []string
		for _, node := range harness.Shared(t).Role(role) {
			list = append(list, node.Listen[0])
		}
		return strings.Join(list, ",")
	}
	w.Quarry("cluster", "init", "--dir=other", "--schedulers", addresses("scheduler"), "--caches", addresses("cache")).Expect(t, 0)
	stranger := w.With("other/client.json")
	file := w.WriteRecipe("build.json", only(shell("touch out", nil)))
	for _, args := range [][]string{{"status"}, {"build", file}, {"wait", "id"}, {"cat", harness.Digest("x")}, {"conflicts"}} {
		stranger.Quarry(args...).Expect(t, 77, "credential")
	}
}

func TestLocalBuildKeepsItsData(t *testing.T) {
	takeTurn(t)
	w := harness.NewWorkspace(t)
	file := w.WriteRecipe("build.json", only(shell(random, nil)))
	first := w.Build("--local", file, "-o", "result")
	equal(t, "digest", harness.Digest(w.Read("result/out")), first.Outputs["out"].Digest)
	sameOutputs(t, w.Build("--local", file).Outputs, first.Outputs)
}

func TestWaitDoesNotGiveItsOwnTimeAsTheBuilds(t *testing.T) {
	w := onShared(t)
	id := w.Build(w.WriteRecipe("build.json", only(shell("touch out", nil)))).ID
	contains(t, "the note", w.Quarry("wait", id).Expect(t, 0).Stderr, "succeeded: 1 step")
}
