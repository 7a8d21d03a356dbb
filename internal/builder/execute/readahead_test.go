package execute

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
)

// programs returns so many files of about 1 MiB.
func (r *rig) programs(count int, version string) []content.Mount {
	parts := files{}
	for i := range count {
		parts[fmt.Sprintf("area%d/program%d", i%4, i)] = fmt.Sprint(version, i, strings.Repeat("x", 1<<20))
	}
	return r.mounts(parts)
}

// With the builder's packs emptied and the store without the files, only the kernel can have their bytes.
func TestAStepFindsInTheKernelWhatWasReadAheadForIt(t *testing.T) {
	for _, m := range []mode{guarded, unguarded} {
		t.Run(string(m), func(t *testing.T) {
			r := m.newRig(t, 1<<30)
			booked := r.programs(10, "a")
			if err := r.prefetch(booked...); err != nil {
				t.Fatal(err)
			}
			packs, _ := filepath.Glob(r.config.Dir + "/blobs/pack*")
			for _, pack := range packs {
				if err := os.Truncate(pack, 0); err != nil {
					t.Fatal(err)
				}
			}
			var refs []content.Ref
			for _, mount := range booked {
				refs = append(refs, mount.Node.Ref)
			}
			inputs := append(r.mounts(files{"last": "late"}), booked...)
			if got, want := r.text(shell("cat area*/* | tr -d x | wc -c >out", "out"), inputs...), "20\n"; got != want {
				t.Errorf("got %q, want %q", got, want)
			}
			refetched := 0
			for _, ref := range refs {
				if r.blobs.Peek(ref, make([]byte, 1), 0) {
					refetched++
				}
			}
			if len(packs) == 0 || refetched == len(refs) { // a machine that is short of memory may drop some
				t.Errorf("it asked the builder for %d of its files, which lay in %d packs", refetched, len(packs))
			}
		})
	}
}

func TestAViewThatWasBeingReadAheadShowsTheNextTree(t *testing.T) {
	r := newRig(t, 1<<30)
	common := r.programs(12, "a")
	for round := range 8 {
		own := func(text string) []content.Mount {
			return append(r.mounts(files{"area0/own": fmt.Sprint(text, round)}), common...)
		}
		ctx, cancel := context.WithCancel(t.Context())
		_ = r.Prefetch(ctx, own("guessed"), nil, func() { time.AfterFunc(time.Duration(round)*time.Millisecond, cancel) })
		cancel()
		if got, want := r.text(shell("cp area0/own out", "out"), own("real")...), fmt.Sprint("real", round); got != want {
			t.Errorf("got %q, want %q", got, want)
		}
	}
}

// The step comes at any time from the end of the fetch on.
func TestAStepTakesOverTheViewThatIsBeingReadAhead(t *testing.T) {
	r := newRig(t, 1<<30)
	if r.views == nil {
		t.Skip("it takes /dev/fuse")
	}
	for round := range 6 {
		common := r.programs(24, fmt.Sprint(round))
		own := func(text string) []content.Mount { return append(r.mounts(files{"area0/own": text}), common...) }
		guessed, fetched, ran, ended := own("guessed"), make(chan bool), make(chan bool), make(chan error)
		go func() {
			ended <- r.Prefetch(t.Context(), guessed, nil, func() {
				if close(fetched); round == 0 {
					<-ran
				}
			})
		}()
		<-fetched
		time.Sleep(time.Duration(round) * time.Millisecond)
		if got := r.text(shell("cat area*/* | tr -d x0-9 >out", "out"), own("real")...); got != "real" {
			t.Errorf("got %q", got)
		}
		close(ran)
		if err := <-ended; round == 0 && !errors.Is(err, context.Canceled) {
			t.Errorf("it went on to fill a view after its step had come, and gave %v", err)
		}
	}
}

// Its step reads 330 MB that were prefetched.
func BenchmarkPackaging(b *testing.B) {
	for _, ahead := range []bool{false, true} {
		b.Run(fmt.Sprint("ahead=", ahead), func(b *testing.B) {
			r := newRig(b, 10<<30)
			var reading, running time.Duration
			for round := range b.N {
				inputs := r.programs(330, fmt.Sprint(round, "-"))
				var began time.Time
				ctx, cancel := context.WithCancel(b.Context())
				err := r.Prefetch(ctx, inputs, nil, func() {
					if began = time.Now(); !ahead {
						cancel()
					}
				})
				if cancel(); began.IsZero() {
					b.Fatal(err)
				}
				ready := time.Now()
				r.output(shell("cat area*/* >/dev/null; : >out", "out"), inputs...)
				reading, running = reading+ready.Sub(began), running+time.Since(ready)
			}
			b.ReportMetric(reading.Seconds()/float64(b.N), "s-ahead")
			b.ReportMetric(running.Seconds()/float64(b.N), "s-step")
		})
	}
}
