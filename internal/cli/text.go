package cli

import (
	"fmt"

	"github.com/quarrylabs/quarry/internal/insight/timeline"
)

// count writes "1 step" and "2 steps".
func count(n int64, noun string) string {
	if n == 1 {
		return "1 " + noun
	}
	return fmt.Sprintf("%d %ss", n, noun)
}

func took(microseconds int64) string { return timeline.Took(microseconds) }

func seconds(microseconds int64) float64 { return float64(microseconds) / 1e6 }
