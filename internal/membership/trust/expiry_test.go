package trust

import (
	"testing"
	"testing/synctest"
	"time"
)

func TestANodeRefusesABuilderWhoseCredentialExpiredLongAgo(t *testing.T) {
	defer func(clock func() time.Time) { wallClock = clock }(wallClock)
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		authority.Lifetime = day.String()
		scheduler, builder := newMachines(t, authority, RoleScheduler, 1)[0], newMachines(t, authority, RoleBuilder, 1)[0]
		for range 10 {
			time.Sleep(day / 2)
			scheduler.renewAt(scheduler, authority)
		}
		if builder.call(scheduler) == nil {
			t.Error("the expired builder was let in")
		}
	})
}

// onOneDay runs a test with a scheduler, whose authority's credentials last a day.
func onOneDay(t *testing.T, test func(*Authority, *machine)) {
	defer func(clock func() time.Time) { wallClock = clock }(wallClock)
	synctest.Test(t, func(t *testing.T) {
		authority, err := NewAuthority()
		if err != nil {
			t.Fatal(err)
		}
		authority.Lifetime = day.String()
		test(authority, newMachines(t, authority, RoleScheduler, 1)[0])
	})
}

func TestAClockThatAnAdminAndTheOnlySchedulerShareShutsNobodyOut(t *testing.T) {
	onOneDay(t, func(authority *Authority, scheduler *machine) {
		admin := newMachines(scheduler.T, authority, RoleAdmin, 1)[0]
		admin.offset, scheduler.offset = 700*day, 700*day
		admin.renewAt(scheduler, authority)
		scheduler.renewAt(scheduler, authority)
		scheduler.must(admin.call(scheduler))
		scheduler.offset += day / 2
		scheduler.renewAt(scheduler, authority) // so its own file has the admin's date as proven
		scheduler.restart()
		for _, role := range []Role{RoleUser, RoleBuilder, RoleGateway} {
			if err := newMachines(scheduler.T, authority, role, 1)[0].call(scheduler); err != nil {
				scheduler.Error(err)
			}
		}
	})
}

func TestABuilderExpiresOnlyByTheTimeInWhichItCouldHaveRenewed(t *testing.T) {
	onOneDay(t, func(authority *Authority, scheduler *machine) {
		builder := newMachines(scheduler.T, authority, RoleBuilder, 1)[0]
		time.Sleep(5 * day)
		scheduler.restart() // it was stopped for that long
		scheduler.renewAt(scheduler, authority)
		scheduler.must(newMachines(scheduler.T, authority, RoleAdmin, 1)[0].call(scheduler))
		builder.restart()
		builder.renewAt(scheduler, authority)
		time.Sleep(day + time.Minute)
		if builder.call(scheduler) == nil {
			scheduler.Error("the stop has lengthened the life of a later credential")
		}
	})
}
