package client

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/membership/cluster"
	"github.com/quarrylabs/quarry/internal/wire"
)

func TestStatusNamesNoDeposedLeader(t *testing.T) {
	voters := []cluster.Member{{Name: "a"}, {Name: "b"}, {Name: "c"}}
	leads := func(name string, term uint64) statusAnswer {
		return statusAnswer{from: name, status: &wire.ClusterStatus{Leader: name, Term: term}}
	}
	follows := func(name, leader string) statusAnswer {
		return statusAnswer{from: name, status: &wire.ClusterStatus{Follows: leader}}
	}
	for name, c := range map[string]struct {
		heard hearing
		want  string
	}{
		"the deposed answers last":  {hearing{leads("b", 2), follows("c", "b"), leads("a", 1)}, "b"},
		"the deposed answers first": {hearing{leads("a", 1), leads("b", 2)}, "b"},
		"the others elect":          {hearing{leads("a", 1), follows("b", ""), follows("c", "")}, ""},
		"one has restarted":         {hearing{leads("a", 1), follows("b", ""), follows("c", "a")}, "a"},
		"one has no vote":           {hearing{leads("a", 1), follows("b", ""), follows("d", "")}, "a"},
	} {
		if got := c.heard.best(voters).GetLeader(); got != c.want {
			t.Errorf("%s: got %q, want %q", name, got, c.want)
		}
	}
}
