package execute

import "testing"

// Its step makes 2,000 small files on a volume, copies them, and removes both.
func BenchmarkSmallFilesOnDisk(b *testing.B) {
	r := newRig(b, 1<<30)
	r.useDisk()
	const script = `mkdir a; perl -e 'for (1..2000) { open F, ">a/$_"; print F "x" x 9000 }'; cp -r a b; rm -r a b; : >out`
	for b.Loop() {
		r.output(shell(script, "out"))
	}
}
