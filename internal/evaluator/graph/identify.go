package graph

import (
	"encoding/binary"
	"errors"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// An identity is a hash of the whole merged tree, so one with hundreds of inputs, or in a large directory, is costly
// however little is new in it. A turn gathers those, and computes them at its end on several processors.
const (
	heavyInputs      = 128
	heavyMergedBytes = 16 << 10 // of the last merge: steps that are near each other tend to be alike
	heavyWork        = WorkPerTurn / 256
	maxWorkers       = 16
)

// An identification finds the resolution of a step with a command. It touches nothing of the graph.
type identification struct {
	node   *node
	page   *Page
	inputs []*content.Node
	image  content.Digest

	resolution *resolution
	isNew      bool
	madeBytes  int64
	err        error
}

// identify returns nil if n is put off or the build has failed.
func (g *Graph) identify(n *node, page *Page, inputs []*content.Node) *resolution {
	job := identification{node: n, page: page, inputs: inputs, image: g.turn.image}
	if n.large || page.Inputs(int(n.at.index)) < heavyInputs && g.merging.last < heavyMergedBytes {
		job.run(g.mount(page, int(n.at.index), inputs), g.merging.limit(), g.working)
		return g.conclude(&job)
	}
	job.inputs = slices.Clone(inputs)
	g.turn.heavy, g.turn.budget = append(g.turn.heavy, job), g.turn.budget-heavyWork
	return nil
}

func (j *identification) run(mounts []content.Mount, limit int, working *WorkingSet) {
	command, resolutions := j.page.Command(int(j.node.at.index)), working.memo.resolutions
	key := memoKey(command, j.image, mounts)
	if j.resolution, _ = resolutions.Get(key); j.resolution != nil {
		return
	}
	var tree content.Node
	if tree, j.madeBytes, j.err = content.MergeRoot(limit, mounts, working.Directory); j.err == nil {
		made := &resolution{id: step.Identify(command, tree.Digest, j.image), image: j.image}
		j.resolution = resolutions.Add(key, made)
		j.isNew = j.resolution == made
	}
}

func (g *Graph) conclude(job *identification) *resolution {
	if g.merging.last = job.madeBytes; job.isNew {
		g.usage.bytes += resolutionBytes
		g.turn.budget -= mergeWork
	}
	if !g.acceptMerge(job.node, job.madeBytes, job.err) {
		return nil
	}
	return job.resolution
}

func (g *Graph) identifyHeavy() {
	jobs := g.turn.heavy
	var taken atomic.Int64
	work := func() {
		var mounts []content.Mount
		for i := taken.Add(1) - 1; i < int64(len(jobs)); i = taken.Add(1) - 1 {
			job := &jobs[i]
			mounts = job.page.AppendMounts(mounts[:0], int(job.node.at.index), job.inputs)
			job.run(mounts, smallMergeEntries, g.working)
		}
	}
	inParallel(min(len(jobs), runtime.GOMAXPROCS(0), maxWorkers), work)
	for i := range jobs {
		job := &jobs[i]
		if n := job.node; errors.Is(job.err, content.ErrMergeTooLarge) {
			n.large, g.agenda = true, append(g.agenda, waiter{node: n, reference: wholeNode})
		} else if r := g.conclude(job); r != nil {
			g.resolveAs(n, job.page, job.page.noteVisit(n.at.index, r, job.inputs), nil)
		}
	}
	g.turn.heavy = jobs[:0]
}

// inParallel passes a worker's panic on to the caller, who may contain it.
func inParallel(workers int, work func()) {
	var group sync.WaitGroup
	var cause atomic.Pointer[any]
	for range workers - 1 {
		group.Go(func() {
			defer func() {
				if recovered := recover(); recovered != nil {
					cause.Store(&recovered)
				}
			}()
			work()
		})
	}
	work()
	if group.Wait(); cause.Load() != nil {
		panic(*cause.Load())
	}
}

// mount pairs a step's inputs with their paths. The result lasts until the next call.
func (g *Graph) mount(page *Page, index int, inputs []*content.Node) []content.Mount {
	t := &g.turn
	t.mounts = page.AppendMounts(t.mounts[:0], index, inputs)
	t.budget -= resolveWork + len(t.mounts)
	return t.mounts
}

// memoKey covers all that an identity depends on, without the cost of merging.
func memoKey(command step.EncodedCommand, image content.Digest, mounts []content.Mount) content.Digest {
	const chunkBytes = 768
	var scratch [1024]byte
	text := append(scratch[:0], image[:]...)
	text = append(binary.AppendUvarint(text, uint64(len(command))), command...)
	chunks := byte(0)
	for i := range mounts {
		if len(text) > chunkBytes { // a chain of hashes, so that no long text is allocated
			sum := content.Sum(append(text, chunks))
			text, chunks = append(text[:0], sum[:]...), 1
		}
		path, node := mounts[i].Path, &mounts[i].Node
		text = append(binary.AppendUvarint(text, uint64(len(path))), path...)
		text = append(binary.AppendVarint(text, node.Size), node.Digest[:]...)
		text = append(binary.AppendUvarint(text, uint64(len(node.Target))), node.Target...)
		if text = append(text, byte(node.Kind)); node.Executable {
			text[len(text)-1] |= 0x80
		}
	}
	return content.Sum(append(text, chunks))
}
