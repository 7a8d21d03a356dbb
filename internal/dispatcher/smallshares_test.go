package dispatcher_test

import (
	"fmt"
	"math"
	"testing"
	"time"

	"github.com/quarrylabs/quarry/internal/wire"
)

// Each user's steps have one home, or all homes. A cell's part of a share is then often less than a slot.
func TestUsersShareASmallDividedFarmWithinATenth(t *testing.T) {
	const everywhere, window = -1, 10 * time.Second
	for _, slots := range [][][]int{{{1}, {1}, {1}}, {{2}, {2}}, {{2}, {2}, {2}}, {{1}, {3}}, {{4}, {1}, {1}}, {{4}, {4}, {4}}} {
		for _, homes := range [][]int{{0, 1}, {0, 0, 1}, {0, 1, 2}, {0, everywhere}, {0, 1, everywhere}, {1, 1, 1, 0}} {
			t.Run(fmt.Sprint(slots, homes), func(t *testing.T) {
				t.Parallel()
				r := newRegion(t, 0, slots...)
				r.takes = func(string) time.Duration { return 2*time.Second + tick*time.Duration(r.random.IntN(2)) }
				for user, home := range homes {
					for _, c := range r.cells {
						if home == everywhere || home%len(r.cells) == c.number {
							name := fmt.Sprint("u", user)
							r.submit(c, name, name, wire.Normal, stepsNamed(fmt.Sprint(name, "-", c.number, "-"), 700)...)
						}
					}
				}
				r.pass(5 * time.Second)
				worst := 0.0
				for range 2 {
					held, all := make([]int, len(homes)), 0
					for range window / tick {
						r.pass(tick)
						for user := range homes {
							held[user] += r.runningWith(fmt.Sprint("u", user))
						}
						all += r.runningWith("")
					}
					for _, own := range held {
						worst = max(worst, math.Abs(float64(own*len(homes))/float64(all)-1))
					}
					t.Log(held)
				}
				if worst > 0.1 {
					t.Errorf("a user is %.2f of a share away from it", worst)
				}
			})
		}
	}
}
