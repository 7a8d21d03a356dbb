package bucket

import "testing"

func TestANodeThatBeginsPastTheQuotaGetsAnAnchor(t *testing.T) {
	b := serve(t)
	ref, data := randomBlob(100)
	check(t, write(t, open(t, b.settings), ref, data))
	begin := func() *Store {
		b.change(func() { b.trouble = answering("PUT", 400, errorOf("XMinioAdminBucketQuotaExceeded")) })
		defer b.change(func() { b.trouble = nil })
		s := open(t, b.settings)
		check(t, s.Moor(t.Context(), ""))
		return s
	}
	first := begin()
	run(t, first)
	await(t, "it takes writes", first.Healthy)
	if second := begin(); first.Anchor() == "" || second.Anchor() != first.Anchor() {
		t.Errorf("the anchors are %q and %q", first.Anchor(), second.Anchor())
	}
}
