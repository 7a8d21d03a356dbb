package leader

import (
	"testing"
	"time"
)

func TestOneLivingSchedulerLosesWorkAtATime(t *testing.T) {
	for overloaded, spacing := range map[bool]time.Duration{false: time.Second, true: 10 * time.Second} {
		var b budget
		if overloaded {
			b.noteOverload(0)
		}
		first := b.spend("a", 0) && b.spend("a", TickInterval)
		if !first || b.spend("b", spacing-TickInterval) || !b.spend("b", spacing) {
			t.Errorf("overloaded is %v: %+v", overloaded, b)
		}
	}
}

func TestAnOverloadExplainsOnlyTroubleThatCameLater(t *testing.T) {
	var b budget
	b.noteOverload(time.Second)
	b.noteOverload(3 * time.Second)
	if b.explains(0, 4*time.Second) || !b.explains(2*time.Second, 4*time.Second) ||
		b.explains(2*time.Second, 12*time.Second) {
		t.Errorf("%+v", b)
	}
}

func TestASchedulerWhoseBuildsFindNoRoomDoesNotKeepTheBudget(t *testing.T) {
	var b budget
	for now := time.Duration(0); b.spend("a", now) && !b.spend("b", now); now += TickInterval {
		if now > moveSpacing {
			t.Fatal("the other has had no turn")
		}
	}
}
