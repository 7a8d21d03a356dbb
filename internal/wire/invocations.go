package wire

import "slices"

// InvocationsOf returns those of a user, or with no user all.
func (s *ClusterSnapshot) InvocationsOf(user string) []*InvocationLoad {
	return slices.DeleteFunc(slices.Clone(s.GetInvocations()), func(in *InvocationLoad) bool {
		return user != "" && string(in.GetUser()) != user
	})
}
