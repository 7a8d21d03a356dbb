package evaluator

import (
	"encoding/binary"
	"errors"
	"slices"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// resolveCommand finds the identity of a step whose inputs are all known, and
// then either its entry or the way to one.
func (g *graph) resolveCommand(n *node, mounts []content.Mount) {
	command := n.step.Command
	platform, _ := command.Placement()
	image := g.request.Images[platform] // zero, which no builder has, until the platform has one
	key := g.memoKey(command, image, mounts)
	id, known := g.library.identities.Get(key)
	if !known {
		tree, _, ok := g.merge(n, mounts)
		if !ok {
			return
		}
		id = g.library.identities.Add(key, step.Identify(command, tree.Digest, image))
	}
	if entry := g.policy.hit(id, n.step.Name); entry != nil {
		g.completeCommand(n, entry)
		return
	}
	first, wanted := g.resolved[id]
	g.resolved[id], n.twin = n, first
	if !wanted {
		task := &step.Task{ID: id, Name: n.step.Name, Command: command, Image: image, Inputs: slices.Clone(mounts)}
		g.needs.wants = append(g.needs.wants, step.Want{Task: task, Remaining: g.pathToEnd(n)})
	}
}

func (g *graph) completeCommand(n *node, entry *step.Entry) {
	if entry.Index > g.request.AcceptedIndex || g.request.Check {
		g.progress.Ran++
	} else {
		g.progress.Cached++
	}
	g.complete(n, entry)
}

// answer wakes every node that resolved to the answer's identity. After an
// answer with neither an entry nor a failure, the graph must be restarted.
func (g *graph) answer(answer step.Answer) {
	n := g.resolved[answer.ID]
	delete(g.resolved, answer.ID)
	for n != nil {
		next := n.twin
		if answer.Entry != nil {
			g.completeCommand(n, answer.Entry)
		} else if answer.Failure != nil && next == nil {
			g.fail(n, answer.Failure)
		}
		n = next
	}
}

// resolveMerge finishes a step that has no command.
func (g *graph) resolveMerge(n *node, mounts []content.Mount) {
	key := g.memoKey("", content.Digest{}, mounts)
	m, known := g.library.merges.Get(key)
	if !known {
		tree, made, ok := g.merge(n, mounts)
		if !ok {
			return
		}
		m = g.library.merges.Add(key, newMerge(tree, made))
		g.ownBytes += m.bytes
	}
	if !g.spend(n, m.bytes) {
		return
	}
	if _, queued := g.storing[m]; !queued && !g.library.isStored(m) {
		g.storing[m] = struct{}{}
		g.needs.store = append(g.needs.store, m)
		for _, directory := range m.made {
			g.fetched.addDirectory(g.library.directories.Add(directory.Digest, directory))
		}
	}
	g.complete(n, &m.result)
}

// A few small directories can merge into huge ones, so a turn's merging is bounded.
const (
	smallMergeEntries  = 128 << 10
	mergedBytesPerTurn = 4 << 20
	// A merge that misses a directory is done again, so little of such work may pile up.
	missesPerFetch = 128 << 10
)

// merge returns false if n is put off or the build has failed.
func (g *graph) merge(n *node, mounts []content.Mount) (content.Node, []*content.Directory, bool) {
	room := max(g.mergeRoom, smallMergeEntries)
	tree, made, err := content.MergeWithin(room, mounts, g.directory)
	if errors.Is(err, content.ErrMergeTooLarge) && room < content.MaxMergeEntries {
		// n comes first in the next turn, by when the scheduler has granted the memory.
		g.mergeRoom, g.merged = min(4*room, content.MaxMergeEntries), mergedBytesPerTurn
		g.agenda = append(g.agenda, waiter{node: n})
		return content.Node{}, nil, false
	}
	if g.mergeRoom > 0 {
		g.mergeRoom, g.merged = 0, mergedBytesPerTurn
	}
	if err == nil {
		for _, directory := range made {
			g.merged += directory.Size
		}
		return tree, made, true
	}
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		wanted := make([]content.Node, len(missing.Refs))
		for i, ref := range missing.Refs {
			wanted[i] = content.Node{Ref: ref, Kind: content.KindDirectory}
		}
		g.stall(waiter{node: n}, wanted...)
		if g.misses += len(wanted); g.misses >= missesPerFetch {
			g.merged = mergedBytesPerTurn
		}
	} else if errors.Is(err, content.ErrMergeTooLarge) {
		g.fail(n, step.Fail(step.LimitExceeded, "%v", err))
	} else {
		g.fail(n, step.Fail(step.InputConflict, "%v", err))
	}
	return content.Node{}, nil, false
}

// memoKey covers all that an identity depends on, without the cost of merging.
func (g *graph) memoKey(command step.EncodedCommand, image content.Digest, mounts []content.Mount) content.Digest {
	var scratch [1024]byte
	text := append(scratch[:0], image[:]...)
	text = append(binary.AppendUvarint(text, uint64(len(command))), command...)
	for i := range mounts {
		path, node := mounts[i].Path, &mounts[i].Node
		text = append(binary.AppendUvarint(text, uint64(len(path))), path...)
		text = append(binary.AppendVarint(text, node.Size), node.Digest[:]...)
		text = append(binary.AppendUvarint(text, uint64(len(node.Target))), node.Target...)
		if text = append(text, byte(node.Kind)); node.Executable {
			text[len(text)-1] |= 0x80
		}
	}
	return content.Sum(text)
}

const (
	assumedDuration = time.Second
	// What a generator will add is unknown, and nothing of it can start before the generator ends.
	assumedGeneratedPath = time.Minute
)

// pathToEnd estimates the time from n's start to the build's end, along the
// nodes that first needed it.
func (g *graph) pathToEnd(n *node) time.Duration {
	var path []*node
	for ; n != nil && n.remaining == 0; n = n.parent {
		path = append(path, n)
	}
	remaining := time.Nanosecond
	if n != nil {
		remaining = n.remaining
	}
	for _, n := range slices.Backward(path) {
		if n.step != nil && n.step.Command != "" {
			remaining += assumedDuration
		}
		if n.generator {
			remaining += assumedGeneratedPath
		}
		n.remaining = remaining
	}
	return remaining
}

// awaitsAnswer says whether any node waits for a wanted identity. After a
// restart, some identities may be wanted with no node left to wake.
func (g *graph) awaitsAnswer() bool {
	for _, n := range g.resolved {
		if n != nil {
			return true
		}
	}
	return false
}
