package execute

import (
	"fmt"
	"testing"

	"pgregory.net/rapid"
)

func TestAGuardedOverlayRenamesDirectoriesAsCopiesDo(t *testing.T) {
	r := guarded.newRig(t, 1<<30)
	paths := rapid.SampledFrom([]string{"a", "b", "c", "a/a", "a/b", "b/a", "c/a", "a/a/f"})
	inputs := func() files { return files{"t/a/a/f": "one", "t/a/g": "two", "t/b/a/h": "three"} }
	rapid.Check(t, func(c *rapid.T) {
		script := `chdir "t";`
		for range 12 {
			one, other := paths.Draw(c, "one"), paths.Draw(c, "other")
			rename := fmt.Sprintf("rename %q, %q;", one, other)
			script += rapid.SampledFrom([]string{
				rename, rename, fmt.Sprintf("mkdir %q;", one),
				fmt.Sprintf(`unlink map "%s/$_", qw(a b f g h); rmdir %q;`, one, one),
			}).Draw(c, "call")
		}
		command := shell("perl -e '"+script+"'; find t | sort >listing; mv listing t", "t")
		if r.output(command, r.mounts(overlaid(inputs()))...) != r.output(command, r.mounts(inputs())...) {
			c.Fatal("the outputs differ after", script)
		}
	})
}
