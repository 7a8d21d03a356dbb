package verdict

import "testing"

func allFacts(yield func(Facts) bool) {
	for n := range 128 * 4 * 5 {
		bit := func(i int) bool { return n>>i&1 == 1 }
		yield(Facts{bit(0), bit(1), bit(2), bit(3), bit(4), Doubt(n >> 7 % 4), Trial(n >> 9), bit(5), bit(6)})
	}
}

func TestInvariantsHoldForAllFacts(t *testing.T) {
	for f := range allFacts {
		v, willing := Of(f), f
		willing.Redo = false
		for name, broken := range map[string]bool{
			"it runs only when ninja would":  v == Run && !f.Due && (!f.Redo || Of(willing) != Stale),
			"what is due is not passed over": f.Due && !f.Shared && v != Run && v != Try,
			"only a trial ends a doubt":      v == Keep && !f.Action && f.Doubt != None && f.Trial != Equal,
			"a swap needs room and a result": v == Swap && (f.Trial != Different || !f.Swappable),
			"a change is never only listed":  v == Unverified && f.Doubt == Changed,
			"nothing is tried twice":         (v == Try || v == Send) && f.Trial != NotYet,
			"an action is never tried":       f.Action && v != Run && v != Keep,
		} {
			if broken {
				t.Errorf("%s, but %+v gives verdict %d", name, f, v)
			}
		}
	}
}
