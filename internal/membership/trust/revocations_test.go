package trust

import (
	"testing"
	"time"
)

func TestRevocationsOnlyRise(t *testing.T) {
	held := Revocations{"ada": 2}
	merged, changed := held.Merged(Revocations{"ada": 1, "bob": 1})
	if !changed || len(held) != 1 || merged["ada"] != 2 || merged["bob"] != 1 {
		t.Errorf("%v became %v", held, merged)
	}
	ada := Identity{"ada", RoleUser}
	if merged.Check(Grant{Identity: ada, Generation: 1}) == nil || merged.Check(Grant{Identity: ada, Generation: 2}) != nil {
		t.Error("only generations before the count must be void")
	}
}

func TestAGenerationRisesWhateverTheClockSays(t *testing.T) {
	r := Revocations{"ada": 1} // as the fourth version counted
	for i, second := range []int64{1_800_000_000, 1_800_000_000, 5, -5, 4_000_000_000, 1_800_000_001} {
		last := r["ada"]
		if r["ada"] = r.Next("ada", time.Unix(second, 0)); r["ada"] <= last || r.Times("ada") != uint64(i+2) {
			t.Fatalf("at %d, generation %d follows %d, and counts %d", second, r["ada"], last, r.Times("ada"))
		}
	}
}
