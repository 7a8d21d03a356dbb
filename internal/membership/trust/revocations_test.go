package trust

import "testing"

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
