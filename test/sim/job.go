package sim

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/quarrylabs/quarry/internal/builder/leases"
	"github.com/quarrylabs/quarry/internal/content"
	"github.com/quarrylabs/quarry/internal/step"
	"github.com/quarrylabs/quarry/internal/wire"
	"github.com/quarrylabs/quarry/test/model"
	"github.com/quarrylabs/quarry/test/sim/kernel"
)

const (
	builderPatience = 30 * time.Second
	stalePause      = 20 * time.Millisecond
)

var errDiskFull = errors.New("the disk is full")

// A job is one lease on its builder.
type job struct {
	*store
	builder *builderLife
	lease   *wire.Lease
	outputs map[string]*model.Value
	reports *model.Value // nil if it declares none
	upload  *content.Upload
	took    time.Duration // if it is timed
	running bool          // its process is

	directories map[content.Ref]*content.Directory // of its inputs
	seen        model.Observation                  // of a workspace step
}

func startJob(l *builderLife, lease *wire.Lease) *job {
	j := &job{builder: l, lease: lease}
	j.perform(func() error {
		tree, err := j.stage()
		if err != nil {
			return err
		}
		if err := j.execute(tree); err != nil {
			return err
		}
		l.table.Vacate(leases.NameOf(lease.GetName()))
		l.speak(false)
		return j.storeOutputs()
	})
	return j
}

func (j *job) reupload() {
	j.perform(func() error {
		j.task.Sleep(stalePause)
		return j.storeOutputs()
	})
}

func (j *job) settle() { j.Suggest(context.Background(), j.upload) }

// perform does some work in a task, and reports how it ended.
func (j *job) perform(work func() error) {
	l := j.builder
	j.store = l.cluster.newStore(builderPatience, l.Go(func(*kernel.Task) {
		err := work()
		l.table.Finish(leases.NameOf(j.lease.GetName()), j.report(err))
		l.speak(false)
		if errors.Is(err, errDiskFull) && l.Chance(2) {
			l.After(0, func() { l.setProblem(err.Error()) })
		}
	}))
}

// stage fetches the inputs, a level at a time, and returns their merged tree.
func (j *job) stage() (content.Digest, error) {
	blobs, mounts := j.builder.blobs, wire.ToMounts(j.lease.GetInputs())
	directories := map[content.Ref]*content.Directory{}
	j.directories = directories
	var level []content.Node
	for _, mount := range mounts {
		level = append(level, mount.Node)
	}
	for len(level) > 0 {
		var wanted []content.Ref
		for _, node := range level {
			if blobs[node.Ref] == nil && node.Kind != content.KindLink {
				wanted = append(wanted, node.Ref)
			}
		}
		ctx := j.builder.table.Reading(context.Background())
		if err := j.Fetch(ctx, wanted, func(ref content.Ref, data []byte) error { blobs[ref] = data; return nil }); err != nil {
			return content.Digest{}, err
		}
		var next []content.Node
		for _, node := range level {
			if node.Kind == content.KindDirectory && directories[node.Ref] == nil {
				directory, err := content.DecodeDirectory(blobs[node.Ref])
				j.cluster.must(err)
				directories[node.Ref] = directory
				for _, entry := range directory.Entries {
					next = append(next, entry.Node)
				}
			}
		}
		level = next
	}
	tree, _, err := content.Merge(mounts, j.directory)
	j.cluster.must(err)
	j.task.Sleep(j.builder.self.diskTime())
	if j.builder.self.disk == full {
		err = errDiskFull
	}
	return tree.Digest, err
}

func (j *job) directory(ref content.Ref) *content.Directory { return j.directories[ref] }

func (j *job) execute(tree content.Digest) error {
	c, self, command := j.cluster, j.builder.self, step.EncodedCommand(j.lease.GetCommand())
	id := wire.ToDigest(j.lease.GetId())
	c.Notef("%s runs %s (%.8s, rerun: %t)", self.Name, j.lease.GetStepName(), id.Hex(), j.lease.GetRerun())
	c.checker.stepStarts(j.lease, tree, j.builder.image)
	j.running = true
	j.task.Sleep(j.runTime())
	err := j.mishap()
	if j.running = false; err != nil {
		return err
	}
	if command == c.workload.poison.Command() {
		self.kill()
		c.Schedule(c.Within(time.Second), self.start)
		j.task.WaitFor(func() bool { return false })
	}
	if command.HasWorkspace() {
		inputs := wire.ToMounts(j.lease.GetInputs())
		j.seen = c.workload.project.Program(command).Observe(inputs, j.directory, j.builder.image)
		j.outputs = j.seen.Outputs
	} else {
		j.outputs = c.workload.run(command, tree)
	}
	if j.outputs == nil {
		return step.Fail(step.StepFailed, "the program failed")
	}
	if command.HasReports() {
		j.reports = model.Directory(map[string]*model.Value{"junit": model.File(fmt.Sprint(c.Random.Uint64()))})
	}
	c.checker.stepMade(cmp.Or(wire.ToDigest(j.lease.GetAgainst()), id), j.outputs)
	return nil
}

func (j *job) storeOutputs() (err error) {
	var values []*model.Value
	for _, output := range model.Entries(j.outputs) {
		values = append(values, j.outputs[output.Name])
	}
	if j.seen.Record != nil {
		values = append(values, j.seen.Record)
	}
	if j.reports != nil {
		values = append(values, j.reports)
	}
	bundle, roots := bundleOf(values...)
	upload := j.Upload
	if j.lease.GetRerun() {
		upload = j.UploadThoroughly
	}
	j.upload, err = upload(context.Background(), bundle, roots)
	return err
}

func (j *job) report(err error) *wire.Report {
	if err == nil {
		success := &wire.Success{
			Outputs: wire.FromOutputs(model.Entries(j.outputs)), Receipts: wire.FromReceipts(j.upload.Receipts), Started: j.builder.Wall().UnixMicro(),
		}
		success.Unreproducible = step.EncodedCommand(j.lease.GetCommand()).Unreproducible()
		if j.reports != nil {
			success.Reports = wire.FromRef(j.reports.Ref)
		}
		if j.cluster.shape.heavy {
			success.InputFiles, success.InputBytes = 1000, 300<<20
			success.Timing = &wire.Timing{Stage: j.task.Within(time.Second).Microseconds(), Run: j.cluster.workload.spread.Microseconds()}
		}
		if j.took > 0 {
			success.Timing = &wire.Timing{Run: j.took.Microseconds()}
		}
		if seen := &j.seen; seen.Record != nil {
			success.Observed, success.Family, success.Fingerprint = wire.FromRef(seen.Record.Ref), seen.Family[:], seen.Fingerprint[:]
		}
		return &wire.Report{Outcome: &wire.Report_Success{Success: success}}
	}
	if failure, ok := errors.AsType[*step.Failure](err); ok {
		report := &wire.Report{Outcome: &wire.Report_Failure{Failure: wire.FromFailure(failure)}}
		if errors.Is(err, errOutOfMemory) {
			j.cluster.checker.tally[tallyOutOfMemory]++
			report.OutOfMemory, report.PeakMemory = true, builderMemory-hungryMemory
		}
		return report
	}
	j.cluster.Notef("%s hands back %s: %v", j.builder.Name, j.lease.GetStepName(), err)
	report := leases.Fault(wire.Fault_CAUSE_BUILDER, err.Error())
	if missing, ok := errors.AsType[*content.MissingError](err); ok {
		report.GetFault().Cause, report.GetFault().Missing = wire.Fault_CAUSE_INPUTS_MISSING, wire.FromRefs(missing.Refs)
	} else if errors.Is(err, content.ErrUnavailable) {
		report.GetFault().Cause = wire.Fault_CAUSE_CACHE_UNAVAILABLE
	}
	return report
}

// bundleOf returns values, with all that is below them, ready to upload.
func bundleOf(values ...*model.Value) (bundle *content.Bundle, roots []content.Ref) {
	bundle = &content.Bundle{}
	for _, root := range values {
		roots = append(roots, root.Ref)
		for _, value := range root.Closure() {
			blob := content.BytesBlob(value.Data)
			if value.Kind == content.KindDirectory || value.Kind == content.KindRecipe {
				blob.Below = func() (refs []content.Ref) {
					for _, child := range value.Below() {
						refs = append(refs, child.Ref)
					}
					return refs
				}
			}
			bundle.Add(blob)
		}
	}
	return bundle, roots
}
