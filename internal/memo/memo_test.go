package memo_test

import (
	"fmt"
	"testing"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/memo"
)

func TestTableKeepsWhatIsUsedWithinItsLimit(t *testing.T) {
	const limit, added = 1024, 20_000
	key := func(i int) content.Digest { return content.Sum(fmt.Append(nil, i)) }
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
