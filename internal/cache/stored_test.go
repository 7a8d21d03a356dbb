package cache

import (
	"testing"

	"github.com/quarrylabs/quarry/internal/wire"
)

func TestCopiesCountOnceAndASilentNodeAsTheMean(t *testing.T) {
	for _, c := range []struct {
		nodes  int
		bucket bool
		bytes  []int64
		want   int64
	}{
		{6, false, []int64{10, 20, 30, 30, 20, 10}, 40},
		{6, false, []int64{10, 20, 30, 20}, 40},
		{3, false, []int64{30, 0, 30}, 30}, // one has lost its disk
		{3, true, []int64{10, 0, 30}, 40},
	} {
		var answers []*wire.AddedResponse
		for _, bytes := range c.bytes {
			answers = append(answers, &wire.AddedResponse{Users: [][]byte{{'a'}}, Bytes: []int64{bytes}, Bucket: c.bucket})
		}
		if got := countOnce(answers, c.nodes)["a"]; got != c.want {
			t.Errorf("%+v gave %d", c, got)
		}
	}
}
