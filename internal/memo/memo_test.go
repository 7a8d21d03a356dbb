package memo_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

func key(i int) content.Digest { return content.Sum(fmt.Append(nil, i)) }

func TestTableKeepsWhatIsUsedWithinItsLimit(t *testing.T) {
	const limit, added = 1024, 20_000
	table := memo.New(limit, func(int) int64 { return 1 })
	for i := range added {
		table.Add(key(i), i)
		if got, ok := table.Get(key(0)); !ok || got != 0 {
			t.Fatalf("the value in use was forgotten after %d others", i)
		}
	}
	if got := table.Add(key(0), -1); got != 0 {
		t.Fatal("a second value replaced the first")
	}
	kept := 0
	for i := range added {
		if _, ok := table.Get(key(i)); ok {
			kept++
		}
	}
	if kept > limit {
		t.Fatalf("%d values are kept", kept)
	}
}

func TestHeavyValuesStayWithinTheLimit(t *testing.T) {
	const limit, weight, added = 1024, 128, 1000
	table := memo.New(limit, func(int) int64 { return weight })
	for i := range added {
		table.Add(key(i), i)
		if got := table.Add(key(0), -i); got != 0 {
			t.Fatalf("the value in use was forgotten after %d others", i)
		}
	}
	kept := 0
	for i := range added {
		if _, ok := table.Get(key(i)); ok {
			kept++
		}
	}
	if kept*weight > limit {
		t.Fatalf("%d values are kept", kept)
	}
}

func TestReplaceWithAnyWeight(t *testing.T) {
	table := memo.New(1024, func(weight int64) int64 { return weight })
	for _, weight := range []int64{1, 5000, 2, 6000, 7000, 3} {
		table.Replace(key(0), weight)
		if got, _ := table.Get(key(0)); got != weight {
			t.Fatalf("got %d after %d", got, weight)
		}
	}
}

func TestAScannedTableKeepsWhatEachPassUses(t *testing.T) {
	const limit, used, newInEach, passes = 64_000, 45_000, 3000, 30
	table := memo.NewScanned(limit, func(int) int64 { return 1 })
	misses, next := 0, used
	for range passes {
		for i := range used {
			if got, ok := table.Get(key(i)); !ok {
				misses++
				table.Add(key(i), i)
			} else if got != i {
				t.Fatalf("got %d for %d", got, i)
			}
		}
		for ; next%newInEach != newInEach-1; next++ {
			table.Replace(key(next), next)
		}
		if next++; table.Weight() > limit {
			t.Fatalf("the values weigh %d", table.Weight())
		}
	}
	if again := misses - used; again > passes*used/50 {
		t.Errorf("%d values were forgotten though each pass uses them", again)
	}
	for i := range 2 * limit { // what is no longer used goes
		table.Add(key(-1-i), 0)
	}
	if _, ok := table.Get(key(0)); ok || table.Weight() > limit {
		t.Errorf("the values weigh %d, and the first is kept: %t", table.Weight(), ok)
	}
}
