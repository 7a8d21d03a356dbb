// Package wire holds the protocol between nodes and the ledger's facts, version
// quarry.v1, with conversions to and from the types of content and step.
//
// A digest of the wrong length converts to the zero digest, which names nothing.
package wire

//go:generate buf generate

import (
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

func convertAll[From, To any](from []From, convert func(From) To) []To {
	if len(from) == 0 {
		return nil
	}
	to := make([]To, len(from))
	for i := range from {
		to[i] = convert(from[i])
	}
	return to
}

// ToDigest converts a digest.
func ToDigest(raw []byte) content.Digest {
	if len(raw) != len(content.Digest{}) {
		return content.Digest{}
	}
	return content.Digest(raw)
}

// FromDigests converts digests.
func FromDigests(digests []content.Digest) [][]byte {
	return convertAll(digests, func(digest content.Digest) []byte { return digest[:] })
}

// ToDigests converts digests.
func ToDigests(raw [][]byte) []content.Digest { return convertAll(raw, ToDigest) }

// FromRef converts a Ref. The zero Ref is absent.
func FromRef(ref content.Ref) *Ref {
	if ref == (content.Ref{}) {
		return nil
	}
	return &Ref{Digest: ref.Digest[:], Size: ref.Size}
}

// ToRef converts a Ref.
func ToRef(ref *Ref) content.Ref {
	return content.Ref{Digest: ToDigest(ref.GetDigest()), Size: ref.GetSize()}
}

// FromRefs converts Refs.
func FromRefs(refs []content.Ref) []*Ref { return convertAll(refs, FromRef) }

// ToRefs converts Refs.
func ToRefs(refs []*Ref) []content.Ref { return convertAll(refs, ToRef) }

// fromNodes converts a list in three allocations, since each step's inputs pass through it several times.
func fromNodes[T any](list []T, parts func(*T) (name string, node *content.Node)) []*NamedNode {
	if len(list) == 0 {
		return nil
	}
	size := 0
	for i := range list {
		name, _ := parts(&list[i])
		size += len(name) + len(content.Digest{})
	}
	text, nodes, converted := make([]byte, 0, size), make([]NamedNode, len(list)), make([]*NamedNode, len(list))
	targets := map[string][]byte{} // each once, since a list may have one link under any number of names
	for i := range list {
		name, node := parts(&list[i])
		from, n := len(text), &nodes[i]
		text = append(append(text, name...), node.Digest[:]...)
		n.Name, n.Digest = slices.Clip(text[from:from+len(name)]), slices.Clip(text[from+len(name):])
		n.Size, n.Kind, n.Executable, converted[i] = node.Size, uint32(node.Kind), node.Executable, n
		if n.Target = targets[node.Target]; n.Target == nil && node.Target != "" {
			n.Target = []byte(node.Target)
			targets[node.Target] = n.Target
		}
	}
	return converted
}

func toNode(node *NamedNode) content.Node {
	return content.Node{
		Ref:  content.Ref{Digest: ToDigest(node.GetDigest()), Size: node.GetSize()},
		Kind: content.Kind(node.GetKind()), Executable: node.GetExecutable(), Target: string(node.GetTarget()),
	}
}

// FromOutputs converts outputs.
func FromOutputs(outputs []content.Entry) []*NamedNode {
	return fromNodes(outputs, func(e *content.Entry) (string, *content.Node) { return e.Name, &e.Node })
}

// ToOutputs converts outputs.
func ToOutputs(outputs []*NamedNode) []content.Entry {
	return convertAll(outputs, func(n *NamedNode) content.Entry { return content.Entry{Name: string(n.GetName()), Node: toNode(n)} })
}

// FromMounts converts inputs.
func FromMounts(mounts []content.Mount) []*NamedNode {
	return fromNodes(mounts, func(m *content.Mount) (string, *content.Node) { return m.Path, &m.Node })
}

// ToMounts converts inputs.
func ToMounts(mounts []*NamedNode) []content.Mount {
	return convertAll(mounts, func(n *NamedNode) content.Mount { return content.Mount{Path: string(n.GetName()), Node: toNode(n)} })
}

// FromReceipts converts receipts.
func FromReceipts(receipts []content.Receipt) []*Receipt {
	return convertAll(receipts, func(r content.Receipt) *Receipt {
		return &Receipt{
			Node: r.Node, Incarnation: r.Incarnation, Period: new(uint32(r.Period)), Tally: r.Tally,
			Backdate: uint32(r.Backdate),
		}
	})
}

// ToReceipts converts receipts.
func ToReceipts(receipts []*Receipt) []content.Receipt {
	return convertAll(receipts, func(r *Receipt) content.Receipt {
		return content.Receipt{
			Node: r.GetNode(), Incarnation: r.GetIncarnation(), Period: content.Period(r.GetPeriod()), Tally: r.GetTally(),
			Backdate: content.Period(r.GetBackdate()),
		}
	})
}

// FromNames converts the names of steps.
func FromNames(names []string) [][]byte {
	return convertAll(names, func(name string) []byte { return []byte(name) })
}

// ToNames converts the names of steps.
func ToNames(names [][]byte) []string {
	return convertAll(names, func(name []byte) string { return string(name) })
}

// FromFailure converts a failure, or nil.
func FromFailure(f *step.Failure) *Failure {
	if f == nil {
		return nil
	}
	var fetch []byte
	if f.Fetch != (content.Digest{}) {
		fetch = f.Fetch[:]
	}
	return &Failure{
		Name: string(f.Name), Message: []byte(f.Message), Step: []byte(f.Step), Id: f.ID[:], Observed: f.Observed,
		Chain: FromNames(f.Chain), Log: FromRef(f.Log), Builder: f.Builder, FailedRuns: uint32(f.FailedRuns),
		Reports: FromRef(f.Reports), Fetch: fetch, FailedAttempts: FromFailedAttempts(f.FailedAttempts),
	}
}

// ToFailure converts a failure, or nil.
func ToFailure(f *Failure) *step.Failure {
	if f == nil {
		return nil
	}
	return &step.Failure{
		Name: step.FailureName(f.GetName()), Message: string(f.GetMessage()), Step: string(f.GetStep()), ID: ToDigest(f.GetId()),
		Chain: ToNames(f.GetChain()), Observed: f.GetObserved(), Log: ToRef(f.GetLog()), Builder: f.GetBuilder(),
		FailedRuns: int(f.GetFailedRuns()), Reports: ToRef(f.GetReports()), Fetch: ToDigest(f.GetFetch()),
		FailedAttempts: ToFailedAttempts(f.GetFailedAttempts()),
	}
}

// ToFailures returns all of a result's failures, in order.
func ToFailures(r *BuildResult) (failures []*step.Failure) {
	if r.GetFailure() != nil {
		failures = append(failures, ToFailure(r.GetFailure()))
	}
	for _, later := range r.GetLaterFailures() {
		failures = append(failures, ToFailure(later))
	}
	return failures
}

// FromEntry converts a trace entry, or nil. Its index stays in the ledger.
func FromEntry(e *step.Entry) *TraceEntry {
	if e == nil {
		return nil
	}
	return &TraceEntry{
		Id: e.ID[:], Outputs: FromOutputs(e.Outputs), Log: FromRef(e.Log), Observed: FromRef(e.Observed),
		Builder: e.Builder, Started: e.Started.UnixMicro(), Recorded: e.Recorded.UnixMicro(), Ticks: int64(e.Ticks),
		FailedRuns: uint32(e.FailedRuns), Reports: FromRef(e.Reports), Unreproducible: e.Unreproducible,
		Backdate: uint32(e.Backdate), FailedAttempts: FromFailedAttempts(e.FailedAttempts),
	}
}

// ToEntry converts a trace entry, or nil.
func ToEntry(e *TraceEntry) *step.Entry {
	if e == nil {
		return nil
	}
	return &step.Entry{
		ID: ToDigest(e.GetId()), Outputs: ToOutputs(e.GetOutputs()), Log: ToRef(e.GetLog()), Observed: ToRef(e.GetObserved()),
		Builder: e.GetBuilder(), Started: time.UnixMicro(e.GetStarted()), Recorded: time.UnixMicro(e.GetRecorded()),
		Ticks: step.Ticks(e.GetTicks()), FailedRuns: int(e.GetFailedRuns()),
		Reports: ToRef(e.GetReports()), Unreproducible: e.GetUnreproducible(), Backdate: content.Period(e.GetBackdate()),
		FailedAttempts: ToFailedAttempts(e.GetFailedAttempts()),
	}
}
