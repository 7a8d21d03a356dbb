// Package raftnode adds to etcd's Raft what a group needs whose members may forget,
// and whose configuration is kept outside the log.
package raftnode

import (
	"math"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"
)

// A Node is one member's Raft.
type Node struct{ *raft.RawNode }

// New starts a follower of nobody.
func New(config raft.Config) (Node, error) {
	config.Logger = raftLogger{}
	node, err := raft.NewRawNode(&config)
	return Node{node}, err
}

// Term returns the present term.
func (n Node) Term() uint64 { return n.BasicStatus().GetTerm() }

// Leader returns the member that this one follows or is, or 0.
func (n Node) Leader() uint64 { return n.BasicStatus().Lead }

// Receive ignores Raft's errors, which concern only proposals and unknown members.
func (n Node) Receive(m *raftpb.Message) { _ = n.Step(m) }

// RaiseTerm moves to a later term, as a follower of nobody.
func (n Node) RaiseTerm(term uint64) {
	if status := n.BasicStatus(); term > status.GetTerm() {
		n.Receive(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: new(status.ID), Term: new(term)})
	}
}

// Progress returns a leader's view of a follower, which is zero on other nodes.
func (n Node) Progress(id uint64) (progress tracker.Progress) {
	n.WithProgress(func(member uint64, _ raft.ProgressType, its tracker.Progress) {
		if member == id {
			progress = its
		}
	})
	return progress
}

// Add gives a member its place in the configuration, in memory. It has no effect on one that has that place.
func (n Node) Add(id uint64, votes bool) {
	kind := raftpb.ConfChangeAddLearnerNode
	if votes {
		kind = raftpb.ConfChangeAddNode
	}
	n.ApplyConfChange(&raftpb.ConfChange{Type: &kind, NodeId: &id})
}

// Remove takes a member out of the configuration, in memory.
func (n Node) Remove(id uint64) {
	n.ApplyConfChange(&raftpb.ConfChange{Type: raftpb.ConfChangeRemoveNode.Enum(), NodeId: &id})
}

// ResetProgress makes the leader forget what a follower has acknowledged, by removing
// and adding it. A stand-in keeps the quorum from shrinking in between.
func (n Node) ResetProgress(id uint64, votes bool) {
	const standIn = math.MaxUint32
	n.Add(standIn, true)
	n.Remove(id)
	n.Add(id, votes)
	n.Remove(standIn)
}
