package bazel

import (
	"testing"
	"time"

	"github.com/quarrylabs/quarry/test/harness"
	"github.com/quarrylabs/quarry/test/remote"
)

func TestAnUploadIsNotMissingBesideASilentNodeAndADiskThatWasRolledBack(t *testing.T) {
	t.Parallel()
	const blob = "on two nodes"
	for name, upload := range map[string]func(*testing.T, *harness.Cluster){
		"a gateway's": func(t *testing.T, c *harness.Cluster) { open(t, c).put(blob) },
		"by put": func(t *testing.T, c *harness.Cluster) {
			w := c.Workspace(t)
			w.Write("blob", blob)
			w.Quarry("put", "blob").Expect(t, 0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := up(t, "--builders", "0", "--schedulers", "1")
			caches, gateway := c.Role("cache"), c.Role("gateway")[0]
			rolledBack, silent, absent := caches[0], caches[1], caches[2]
			restartAfter := func(script string) {
				rolledBack.Kill(t)
				c.Workspace(t).Shell("cd '" + rolledBack.Dir + "'; " + script)
				rolledBack.Restart(t)
			}
			c.AwaitSynced(t)
			restartAfter("cp -a blobs-v3 ../image")
			c.AwaitSynced(t)
			absent.Kill(t)
			upload(t, c)

			silent.Kill(t)
			gateway.Kill(t) // it must not answer from memory
			restartAfter("rm -r blobs-v3; mv ../image blobs-v3")
			absent.Restart(t)
			gateway.Restart(t)
			awaitListener(t, gateway.Listen[0])
			s, read, ended := open(t, c), "", make(chan error, 1)
			go func() {
				var err error
				read, err = s.download("blobs/"+remote.Path(remote.Digest(blob)), 0, 0)
				ended <- err
			}()
			select {
			case err := <-ended:
				t.Fatalf("the read was not held: %q, %v", read, err)
			case <-time.After(10 * time.Second): // past the wait before a presumption
			}
			silent.Restart(t)
			harness.Check(t, <-ended)
			equal(t, "the blob", read, blob)
		})
	}
}
