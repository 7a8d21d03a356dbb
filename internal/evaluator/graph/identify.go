package graph

import (
	"encoding/binary"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
)

// An identity is a hash of the whole merged tree, which costs far more than a visit. After an edit to a core header,
// free slots take 30,000 wants as they come, and the longest step must not come last. So steps that need a new identity
// wait until the walk is over. They are then identified in batches that grow, the longest remaining path first, each
// batch on several processors: see unidentified.go.
// Only a light step whose duration is unknown gains nothing by that, and is identified at once.
const (
	firstBatch      = 64
	maxUnidentified = 1 << 16 // past which the walk waits instead
	// Steps that are near each other tend to be alike, so the last merge says what the next will cost.
	mergedBytesPerWork = 128
	heavyWork          = 192
	maxStepWork        = WorkPerTurn / 256
	workPerWorker      = 2048
	maxWorkers         = 16
	// identifiedBytesPerTurn is for each worker.
	identifiedBytesPerTurn = 2 * mergedBytesPerTurn
)

// An identifier finds identities. Each is a function of the step's command, image and inputs alone.
type identifier struct {
	*ground
	nodes  *nodes
	merger *merger
}

// An identification finds the resolution of a step with a command. It touches nothing of the graph.
type identification struct {
	remaining time.Duration
	serial    int
	edited    bool
	node      *node
	page      *Page
	inputs    []*content.Node
	image     content.Digest

	resolution *resolution
	isNew      bool
	madeBytes  int64
	err        error
}

// identify returns nil if n is put off or the build has failed.
func (d *identifier) identify(n *node, page *Page, inputs []*content.Node) *resolution {
	index, light := int(n.at.index), d.identifyWork(n, page) < heavyWork
	if n.large || light && d.memo.durations.last(n.in, n.name) == 0 {
		job := identification{node: n, page: page, inputs: inputs, image: d.turn.image}
		job.run(d.mount(page, index, inputs), d.merger.mergeLimit(), d.working)
		if job.isNew {
			d.turn.budget -= mergeWork
		}
		return d.conclude(&job)
	}
	if light && page.visits[index].Load() == nil { // often only the page is new
		key := memoKey(page.Command(index), d.turn.image, d.mount(page, index, inputs))
		if r, _ := d.memo.resolutions.Get(key); r != nil {
			return r
		}
	}
	d.noteUnidentified(n, page, inputs)
	d.turn.unidentified.add(&identification{
		remaining: d.nodes.pathToEnd(n), edited: d.isEdited(n),
		node: n, page: page, inputs: slices.Clone(inputs), image: d.turn.image,
	})
	return nil
}

func (d *identifier) identifyWork(n *node, page *Page) int {
	return min(resolveWork+mergeWork+page.Inputs(int(n.at.index))+int(d.merger.last/mergedBytesPerWork), maxStepWork)
}

func (j *identification) run(mounts []content.Mount, limit int, working *WorkingSet) {
	command, resolutions := j.page.Command(int(j.node.at.index)), working.memo.resolutions
	key := memoKey(command, j.image, mounts)
	if j.resolution, _ = resolutions.Get(key); j.resolution != nil {
		return
	}
	var tree content.Node
	if tree, j.madeBytes, j.err = content.MergeRoot(limit, mounts, working.Directory); j.err == nil {
		made := &resolution{id: step.Identify(command, tree.Digest, step.System(j.image, mounts)), image: j.image}
		made.light = isLight(mounts)
		j.resolution = resolutions.Add(key, made)
		j.isNew = j.resolution == made
	}
}

func (d *identifier) conclude(job *identification) *resolution {
	if d.merger.last = job.madeBytes; job.isNew {
		d.charged += resolutionBytes
	}
	if !d.merger.acceptMerge(job.node, job.madeBytes, job.err) {
		return nil
	}
	return job.resolution
}

// identifyBatch says whether it was as large as it might be.
func (rs *resolver) identifyBatch() (full bool) {
	u, work := &rs.turn.unidentified, 0
	var jobs []*identification
	for size := max(firstBatch, 2*u.batch); u.Len() > 0 && !full; {
		job := u.take()
		if visit := job.page.visits[job.node.at.index].Load(); visit.had(job.inputs) && visit.resolution.image == job.image {
			rs.resolveAs(job.node, job.page, visit, nil) // another build has come to it meanwhile
			work += resolveWork + mergeWork
			full = work >= WorkPerTurn
			continue
		}
		work += rs.identifier.identifyWork(job.node, job.page)
		jobs = append(jobs, job)
		full = len(jobs) == size || work >= WorkPerTurn
	}
	u.batch, rs.turn.budget = len(jobs), rs.turn.budget-work
	done := rs.identifier.runJobs(jobs, min(1+work/workPerWorker, maxWorkers))
	for _, job := range jobs[done:] {
		u.putBack(job)
	}
	for _, job := range jobs[:done] {
		if n := job.node; errors.Is(job.err, content.ErrMergeTooLarge) {
			n.large, rs.nodes.agenda = true, append(rs.nodes.agenda, waiter{node: n, reference: wholeNode})
		} else if r := rs.identifier.conclude(job); r != nil {
			rs.resolveAs(n, job.page, job.page.noteVisit(n.at.index, r, job.inputs), nil)
		}
	}
	return full || done < len(jobs)
}

// runJobs returns how many it has run. What a merge costs is known only afterwards, so each worker stops once it
// has done a turn's worth.
func (d *identifier) runJobs(jobs []*identification, workers int) (done int) {
	// Helpers take only those of evaluation's processors that no graph uses. The rest are for the scheduler's loops.
	helpers := min(int32(workers-1), max(int32(d.memo.Processors)-d.memo.atWork.Load(), 0))
	d.memo.atWork.Add(helpers)
	defer d.memo.atWork.Add(-helpers)
	var taken atomic.Int64
	inParallel(1+int(helpers), func() {
		var mounts []content.Mount
		for bytes := int64(0); bytes < identifiedBytesPerTurn; {
			i := int(taken.Add(1)) - 1
			if i >= len(jobs) {
				return
			}
			job := jobs[i]
			mounts = job.page.AppendMounts(mounts[:0], int(job.node.at.index), job.inputs)
			job.run(mounts, d.merger.smallLimit(), d.working)
			if bytes += job.madeBytes; errors.Is(job.err, content.ErrMergeTooLarge) {
				bytes += mergedBytesPerTurn
			}
		}
	})
	return min(int(taken.Load()), len(jobs))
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
func (g *ground) mount(page *Page, index int, inputs []*content.Node) []content.Mount {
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
