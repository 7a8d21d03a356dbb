package cluster

import (
	"testing"
	"time"
)

func TestRetention(t *testing.T) {
	for text, want := range map[Retention]time.Duration{
		"": 0, "30d": 30 * day, "36h": 36 * time.Hour, "1m30s": 90 * time.Second,
		"7": 0, "0": 0, "0d": 0, "-1d": 0, "-1h": 0, "4s": 0, "d": 0, "1.5d": 0, "65535d": 0, "213504d": 0, "a week": 0,
	} {
		if got, err := text.Duration(); got != want || (err != nil) != (want == 0 && text != "") {
			t.Errorf("%q gives %v (%v), want %v", text, got, err, want)
		}
	}
}
