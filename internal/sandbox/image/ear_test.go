package image

import (
	"errors"
	"fmt"
	"os"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

// listening returns the wires of a builder that scanned with no watches for files, and of one that was handed its snapshot.
func (m machine) listening() []*tripwire {
	on := footing{paths: m.options.Paths}
	var err error
	on.mounts, err = Mounts(on.paths)
	must(m.t, err)
	wires := make([]*tripwire, 2)
	for i := range wires {
		wires[i], err = newTripwire(on)
		must(m.t, err)
		m.t.Cleanup(wires[i].close)
	}
	wires[0].crowded = true
	_, err = scan(m.t.Context(), m.options, wires[0])
	must(m.t, err)
	wires[1].all.stamps = wires[0].all.stamps
	must(m.t, wires[1].set(on.paths[0])) // for trip to end
	for _, wire := range wires {
		if !wire.intactSince(time.Now()) {
			m.t.Fatal("the image does not settle")
		}
		if wire.all.ear.isDeaf() {
			m.t.Skip("fanotify may not mark this file system")
		}
	}
	return wires
}

func TestAnEarHearsAWriteThroughAnyName(t *testing.T) {
	link := func(m machine) { must(m.t, os.Link(m.root+"/usr/bin/cc", m.root+"/home/cc")) }
	for name, prepare := range map[string]func(machine) (change func()){
		"new": func(m machine) func() { return m.writeThroughANewName },
		"old": func(m machine) func() {
			link(m)
			return func() { m.write("home/cc", "two") }
		},
		"mode": func(m machine) func() {
			link(m)
			return func() { must(m.t, os.Chmod(m.root+"/home/cc", 0o500)) }
		},
		"removed": func(m machine) func() {
			link(m)
			file, err := os.OpenFile(m.root+"/home/cc", os.O_WRONLY, 0)
			must(m.t, err)
			m.t.Cleanup(func() { release(file) })
			must(m.t, os.Remove(file.Name()))
			return func() {
				_, err := file.WriteString("two")
				must(m.t, err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			m := newMachine(t)
			m.write("home/other", "")
			change := prepare(m)
			wires := m.listening()
			change()
			for i, wire := range wires {
				if wire.intactSince(time.Now()) || wire.all.sameSince(time.Now()) {
					t.Errorf("builder %d missed the change", i)
				}
			}
		})
	}
}

// onOwnDisk returns a machine on whose file system no other test can overflow the queue.
func onOwnDisk(t *testing.T) machine {
	dir, err := os.MkdirTemp("", "disk")
	must(t, err)
	t.Cleanup(func() { must(t, errors.Join(unix.Unmount(dir, unix.MNT_DETACH), os.Remove(dir))) })
	must(t, unix.Mount("none", dir, "tmpfs", 0, ""))
	t.Setenv("TMPDIR", dir)
	return newMachine(t)
}

func TestAnEarSparesTheComparisonUnlessEventsAreLost(t *testing.T) {
	if !inNamespace(t, 0) {
		return
	}
	var queue int
	setting, _ := os.ReadFile("/proc/sys/fs/fanotify/max_queued_events")
	if _, err := fmt.Sscan(string(setting), &queue); err != nil || queue > 1<<16 {
		t.Skip("the queue is too long to fill, or its length is unknown")
	}
	m := onOwnDisk(t)
	m.write("home/other", "")
	wire := m.listening()[0]
	m.write("home/other", "two")
	if !wire.intactSince(time.Now()) || !wire.all.compared.IsZero() {
		t.Fatal("a write to another file led to a comparison")
	}
	func() {
		wire.all.ear.mutex.Lock() // as if the builder were paused
		defer wire.all.ear.mutex.Unlock()
		for i := range queue + 1 {
			m.write(fmt.Sprint("home/", i), "")
		}
		m.writeThroughANewName()
	}()
	if wire.intactSince(time.Now()) {
		t.Error("the write was missed")
	}
}
