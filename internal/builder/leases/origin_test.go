package leases

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/quarrylabs/quarry/internal/wire"
)

// A new leader knows of a lease only what the builder tells it.
func TestALeaseIsRestatedAndReportedWithAllThatALeaderNeeds(t *testing.T) {
	want := &wire.Lease{
		Name: leaseName(1), Id: []byte("id"), Token: []byte("token"), Slots: 2, Image: image, Families: [][]byte{[]byte("family")},
		Rerun: true, Against: []byte("entry"), Audit: true, Tentative: true,
		Origin: &wire.Origin{Step: []byte("step"), Build: "first", Builds: []string{"first"}, Id: []byte("id")},
	}
	table := NewTable("default", 2, 1)
	table.SetImage(image)
	join := func(build string) {
		table.Receive(&wire.LeaderMessage{Joiners: []*wire.Joiners{{Name: leaseName(1), Builds: []string{build}}, {Name: leaseName(2)}}})
		want.Origin.Builds = append(want.Origin.Builds, build)
	}
	table.Receive(&wire.LeaderMessage{Leases: []*wire.Lease{proto.CloneOf(want)}})
	join("while it runs")
	table.Finish(Name{1, 1}, success())
	join("once it has ended")
	table.Connect()
	if got := table.Next().GetRunning()[0]; !proto.Equal(got, want) {
		t.Errorf("restated %v", got)
	}
	if got := table.Next().GetReports()[0]; !proto.Equal(got.GetLease(), want) || got.GetSuccess() == nil {
		t.Errorf("reported %v", got)
	}
}
