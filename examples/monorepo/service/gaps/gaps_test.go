package gaps

import "testing"

func TestWidest(t *testing.T) {
	if got := Widest([]int{2, 3, 7, 9}); got != 4 {
		t.Errorf("got %d, want 4", got)
	}
}
