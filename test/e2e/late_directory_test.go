package e2e_test

import (
	"os"
	"testing"

	"github.com/quarrylabs/quarry/test/harness"
)

func TestALostPinIsRenewedOnceItsContentArrives(t *testing.T) {
	old, w := onOwn(t, small()...)
	backup, kept := t.TempDir()+"/backup", old.Role("cache")[0].Dir
	w.Write("file", "text")
	digest := harness.Decode[struct{ Digest string }](t, w.JSON(0, "put", "file")).Digest
	w.Quarry("pin", "tool", put(t, w, "file")).Expect(t, 0)
	w.Quarry("cluster", "backup", backup).Expect(t, 0)
	old.Process().Terminate()

	c := harness.Up(t, "--schedulers=1", "--caches=3", "--builders=1", "--restore", backup)
	w = c.Workspace(t)
	equal(t, "lost, without its content", w.Pins()[0].Lost, true)
	late := c.Role("cache")[0]
	late.Kill(t)
	harness.Check(t, os.RemoveAll(late.Dir))
	harness.Check(t, os.Rename(kept, late.Dir))
	w.Quarry("cluster", "restore", backup, late.Argv[len(late.Argv)-1]).Expect(t, 0)
	c.AwaitDown(t, late)
	late.Restart(t)
	c.AwaitSynced(t)
	equal(t, "lost, once all are synced", w.Pins()[0].Lost, false)

	late.Kill(t)
	equal(t, "the file, without that disk", w.Quarry("cat", digest).Expect(t, 0).Stdout, "text")
}

func TestARestoreRefusesAListOfMembersThatHasChanged(t *testing.T) {
	c, w := onOwn(t, "--schedulers=1", "--caches=4", "--builders=1")
	w.Quarry("cluster", "remove", "cache-4").Expect(t, 0)
	w.Quarry("cluster", "update-files", "--dir", c.Dir).Expect(t, 0)
	w.Quarry("cluster", "backup", "backup").Expect(t, 0)
	w.Quarry("cluster", "init", "--dir=new", "--members", c.Config()).Expect(t, 0)
	w.Quarry("cluster", "restore", "backup", "new/config/scheduler-1.json", "--data=restored").
		Expect(t, 2, "in place of --members")
}
