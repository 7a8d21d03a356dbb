package state

import "testing"

// Release 0.8 wrote the file. It has a generator, and the edge "date +%N >out", which that release listed because it
// differs from run to run. Never change it: it stands for build directories that users have.
func TestTheSeventhVersionsStateOpensAndVouchesForLess(t *testing.T) {
	saved := stored{Kept: newKept("")}
	check(t, read("testdata/da274770", &saved))
	if made := saved.Kept.Generator; made == nil || len(made.Wrote) != 1 || made.Command != 0 {
		t.Errorf("the generator should keep its file, and be in doubt: %+v", made)
	}
	if r := saved.Kept.Records["out"]; r == nil || len(r.Found) == 0 || len(r.Wrote) != 1 || r.Basis.Read == 0 {
		t.Errorf("the edge should keep its lists, and have a basis that no try has: %+v", r)
	}
}
