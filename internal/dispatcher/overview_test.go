package dispatcher_test

import (
	"fmt"
	"testing"
	"time"
)

func (f *farm) wantQueues(want string) {
	f.t.Helper()
	snapshot := f.Queues()
	got := fmt.Sprintf("%d running, %d waiting", snapshot.GetRunning(), snapshot.GetWaiting())
	for _, q := range snapshot.GetQueues() {
		got += fmt.Sprintf("; %s %d/%d for %v", q.GetUser(), q.GetRunning(), q.GetWaiting(), time.Duration(q.GetLongestWait())*time.Microsecond)
	}
	if got != want {
		f.t.Fatalf("got %q, want %q", got, want)
	}
}

func TestQueuesFollowSharedLostAndDroppedSteps(t *testing.T) {
	f := newFarm(t)
	b := f.addBuilder("b", 1)
	f.submit("1", "ada", wants("first")...)
	f.pass(2 * time.Second)
	f.Want("1", wants("shared"))
	f.pass(time.Second)
	f.submit("2", "bob", wants("shared", "own")...)
	f.pass(time.Second)
	f.wantQueues("1 running, 2 waiting; ada 1/1 for 2s; bob 0/2 for 1s")
	f.kill(b)
	f.wantQueues("0 running, 3 waiting; ada 0/2 for 5s; bob 0/2 for 2s")
	f.DropBuild("1")
	f.wantQueues("0 running, 2 waiting; bob 0/2 for 2s")
	f.DropBuild("2")
	f.wantQueues("0 running, 0 waiting")
}
