package blobs

import "testing"

func TestOnlySeveralSlowWritesMakePagesDear(t *testing.T) {
	var c Cache
	for _, cost := range []float64{0.4, 6, 0.4, 0.4} {
		if c.noteWrite(cost); c.PagesAreDear() {
			t.Fatal("one slow write was enough")
		}
	}
	for range 4 {
		c.noteWrite(6)
	}
	if !c.PagesAreDear() {
		t.Error("four more were not")
	}
}
