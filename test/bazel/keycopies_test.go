package bazel

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/testkit"
	"github.com/quarrylabs/quarry/test/harness"
)

func TestNoFileWithTheUsersKeyIsUploaded(t *testing.T) {
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Quarry("bazelrc", "--dir", "certs").Expect(t, 0)
	w.Shell("c='" + w.Config + `'; (cat "$c"; echo) >edited; (head -c 9000000 /dev/zero; cat "$c") >archive`)
	for _, name := range []string{"certs/key.pem", "edited", "archive"} {
		file := w.Write("build.json", `{"steps": {}, "outputs": {"out": "./`+name+`"}}`)
		w.Quarry("build", file).Expect(t, 2, "your credential", name)
		w.Quarry("put", name).Expect(t, 2, "your credential", name)
		w.Quarry("cat", harness.Digest(w.Read(name))).Expect(t, 1)
	}
	w.Quarry("put", "certs/certificate.pem").Expect(t, 0)
}

func TestNoKeyIsUploadedThatIsCompressed(t *testing.T) {
	testkit.KnownBug(t, "keys-that-go-unseen", "exited with 0")
	t.Parallel()
	w := up(t, "--builders", "0", "--schedulers", "1", "--caches", "1").Workspace(t)
	w.Shell("gzip <'" + w.Config + "' >backup.gz")
	w.Quarry("put", "backup.gz").Expect(t, 2, "your credential")
}
