package wire

import "github.com/quarrylabs/quarry/internal/membership/cluster"

// FromMembers converts a list of members to the wire.
func FromMembers(m cluster.Members) *MemberList {
	convert := func(members []cluster.Member) (listed []*ListedMember) {
		for _, member := range members {
			listed = append(listed, &ListedMember{
				Name: member.Name, Address: member.Address, Id: member.ID, State: string(member.State), Zone: member.Zone,
				Absent: member.Absent,
			})
		}
		return listed
	}
	return &MemberList{
		Revision: m.Revision, Schedulers: convert(m.Schedulers), Caches: convert(m.Caches),
		Witnesses: m.Witnesses, Retired: m.Retired, Spread: m.Spread,
	}
}

// ToMembers converts a list of members from the wire. Nil gives an empty list of revision 0.
func ToMembers(list *MemberList) cluster.Members {
	convert := func(listed []*ListedMember) (members []cluster.Member) {
		for _, member := range listed {
			members = append(members, cluster.Member{
				Name: member.GetName(), Address: member.GetAddress(), ID: member.GetId(),
				State: cluster.MemberState(member.GetState()), Zone: member.GetZone(), Absent: member.GetAbsent(),
			})
		}
		return members
	}
	return cluster.Members{
		Revision: list.GetRevision(), Schedulers: convert(list.GetSchedulers()), Caches: convert(list.GetCaches()),
		Witnesses: list.GetWitnesses(), Retired: list.GetRetired(), Spread: list.GetSpread(),
	}
}
