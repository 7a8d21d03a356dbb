package cluster

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

// inZones has a scheduler in each of a, b and c, and a cache node for each letter.
func inZones(letters string) Members {
	var caches []string
	for i := range letters {
		caches = append(caches, fmt.Sprint("c:", i+1))
	}
	m := NewMembers([]string{"s:1", "s:2", "s:3"}, caches)
	DealZones(m.Schedulers, []string{"a", "b", "c"})
	DealZones(m.Caches, strings.Split(letters, ""))
	return m
}

func edited(t rapid.TB, m Members, edit func(*Members)) Members {
	next, err := m.Next(func(m *Members) error { edit(m); return nil })
	if err != nil {
		t.Fatal(err)
	}
	return next
}

func TestNoZoneEndsWithHalfOfTheWitnesses(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		letters := strings.Split("abc"+rapid.StringMatching("[a-e]{0,9}").Draw(t, "others"), "")
		founded := inZones(strings.Join(rapid.Permutation(letters).Draw(t, "order"), ""))
		gained := founded.Explicit()
		gained.Revision, gained.Witnesses = 1, names(gained.Caches[:min(MaxWitnesses, len(letters))])
		for _, m := range []Members{founded.Explicit(), gained} {
			for len(m.SpareWitnesses())+len(m.SurplusWitnesses()) > 0 {
				spares, surplus := m.SpareWitnesses(), m.SurplusWitnesses()
				m = edited(t, m, func(m *Members) {
					if len(spares) > 0 && len(m.Witnesses) < m.WitnessLimit() {
						m.Witnesses = append(m.Witnesses, rapid.SampledFrom(spares).Draw(t, "spare"))
					} else {
						m.Witnesses = without(m.Witnesses, []string{rapid.SampledFrom(surplus).Draw(t, "surplus")})
					}
				})
				if len(m.Witnesses) < 3 || m.Revision > 20 {
					t.Fatalf("revision %d has the witnesses %v", m.Revision, m.Witnesses)
				}
			}
			if m.Spread = true; !m.Bearing().Zone {
				t.Fatal(m.Bearing().Text)
			}
		}
	})
}

func TestAListIsSpreadOnlyWhileItsZonesStay(t *testing.T) {
	spread := edited(t, inZones("aabbc"), func(m *Members) { m.Spread = true })
	for _, c := range []struct {
		what string
		edit func(*Members)
		want bool
	}{
		{"a node joins", func(m *Members) {
			m.Caches = append(m.Caches, Member{Name: "new", Address: "n:1", Zone: "d"})
		}, true},
		{"a node leaves", func(m *Members) { m.Caches[0].State = Leaving }, true},
		{"a scheduler moves", func(m *Members) { m.Schedulers[0].Zone = "d" }, true},
		{"a cache node moves", func(m *Members) { m.Caches[0].Zone = "b" }, false},
		{"the third zone leaves", func(m *Members) { m.Caches[4].State = Leaving }, false},
	} {
		if got := edited(t, spread, c.edit).Spread; got != c.want {
			t.Errorf("after %s, it is %t", c.what, got)
		}
	}
	third := func(m *Members) { m.Caches, m.Spread = slices.Clone(spread.Caches), true }
	if edited(t, inZones("aabb"), third).Spread {
		t.Error("a list is spread as soon as it has a third zone")
	}
}

func TestAListWithOtherZonesIsNoReturnToTheFounders(t *testing.T) {
	spread := edited(t, inZones("aabbcc"), func(m *Members) { m.Spread = true })
	for letters, want := range map[string]bool{"aabbcc": true, "abcabc": false} {
		if got := spread.ReturnsTo(inZones(letters)); got != want {
			t.Errorf("for %s it is %t", letters, got)
		}
	}
}
