package e2e_test

import (
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestARevocationAndAnotherEditOfTheDefinitionKeepEachOthersChange(t *testing.T) {
	c, admin := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	path := filepath.Join(c.Dir, cluster.AuthorityFile)
	var revoke *harness.Process
	harness.Check(t, cluster.EditFile(path, func(definition *cluster.Definition) error {
		revoke = admin.Start("cluster", "revoke", "ada")
		harness.Await(t, "the revocation", func() bool { return cluster.HasField(c.Role("cache")[0].Dir+"/revoked.json", "revoked") })
		time.Sleep(300 * time.Millisecond) // for a command that does not wait its turn
		definition.SchedulersSign = false
		return nil
	}))
	revoke.Wait().Expect(t, 0)
	definition, err := cluster.ReadFile[cluster.Definition](path)
	harness.Check(t, err)
	equal(t, "the revocations", definition.Revoked.Times("ada"), 1)
	equal(t, "the setting that the other edit turned off", definition.SchedulersSign, false)
}

func TestANodeRefusesTheListsOfALaterRelease(t *testing.T) {
	c, _ := onOwn(t, "--schedulers=1", "--caches=1", "--builders=1")
	c.Dismiss(t)
	const later = `{"version": 2, "entries": ["ada"]}`
	for _, node := range c.Nodes {
		for _, name := range []string{"revoked.json", "members.json", ".quarry-" + node.Role} {
			dir := harness.NewWorkspace(t)
			dir.Write(".quarry-"+node.Role, "")
			dir.Write(name, later)
			p := dir.Start(append(node.Argv[1:], "--dir", dir.Dir)...)
			harness.Await(t, node.Name+" to refuse "+name+", or to start", func() bool { return p.Exited() || strings.Contains(p.Stderr(), "msg=starting") })
			p.Terminate().Expect(t, 2, name, "a later release")
			equal(t, node.Name+"'s "+name, dir.Read(name), later)
		}
	}
}

func TestACopyOfHardLinksIsNotRunAtTheOriginalsExpense(t *testing.T) {
	c, w := onOwn(t, small()...)
	if cluster.Identify(c.Config()) == "" {
		t.Skip("this file system cannot tell a copy")
	}
	built := w.Build(w.WriteRecipe("build.json", only(shell(random, nil))))
	c.Process().Terminate()
	w.Shell("cp -al '" + c.Dir + "' copy")
	for _, args := range [][]string{
		{"up", "--dir=copy"},
		{"node", "copy/config/scheduler-1.json", "--dir=copy/data/scheduler-1"},
		{"node", "copy/config/cache-1.json", "--dir=copy/data/cache-1"},
	} {
		p := w.Start(args...)
		harness.Await(t, "a refusal, or a start", func() bool { return p.Exited() || p.Stdout() != "" || strings.Contains(p.Stderr(), "msg=starting") })
		if ended := p.Terminate(); ended.Code == 0 || !strings.Contains(ended.Stderr, "hard links") {
			t.Errorf("%s exited with %d, and said %q", args, ended.Code, ended.Stderr)
		}
	}

	// The original runs beside the copy, and the copy once it is all that is left.
	c.Resume(t)
	sameOutputs(t, w.Wait(built.ID).Outputs, built.Outputs)
	c.Process().Terminate()
	w.Shell("cp -al '" + c.Dir + "' moved && rm -r copy '" + c.Dir + "'")
	moved := harness.UpIn(t, w.Path("moved"))
	sameOutputs(t, w.With(moved.Config()).Wait(built.ID).Outputs, built.Outputs)
}

func TestAJoinThatCannotWriteItsFileKeepsTheToken(t *testing.T) {
	_, admin := onOwn(t, "--schedulers=1", "--caches=1", "--builders=0")
	token, machine := tokenFor(t, admin, "ada", "user"), harness.NewWorkspace(t)
	said := machine.Shell("ulimit -f 0; ! '" + harness.Program(t) + "' join '" + token + "' -o home/client.json 2>&1")
	contains(t, "the refusal", said, "file too large")
	equal(t, "what it left", machine.Shell("ls -A home"), "")
	machine.Quarry("join", token, "-o", "home/client.json").Expect(t, 0)
}
