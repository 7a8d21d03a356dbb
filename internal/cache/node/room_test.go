package node

import "testing"

func TestAFillingDiskIsForeseenThroughItsDailySwing(t *testing.T) {
	for name, c := range map[string]struct {
		start, loss int64
		days        int32
	}{
		"steady": {1000, 0, 0}, "emptying": {1000, -50, 0}, "filling slowly": {2000, 50, 0},
		"filling": {2000, 300, 3}, "full tomorrow": {2000, 900, 1},
	} {
		var spare []int64
		for i := range int64(2 * roomSamplesPerDay) {
			spare = append(spare, c.start-i/roomSamplesPerDay*c.loss-i%roomSamplesPerDay*10)
		}
		if days := daysLeft(spare); days != c.days || daysLeft(spare[1:]) != 0 {
			t.Errorf("%s: got %d days, want %d", name, days, c.days)
		}
	}
}
