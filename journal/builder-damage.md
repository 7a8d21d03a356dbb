# Damage to a builder's cache

## The problem

Layers are hard links to cached files. If one is flipped, cut short or deleted, a step computes a wrong result, and the
trace keeps it for ever. The first version audited each layer every 100 ms to 4 s, so steps in between saw the damage.
The check must come after the run and before the report, and its cost may not grow with the inputs.

## Options

These were weighed by reasoning, and only the last was built.

| option | why not |
| --- | --- |
| `lstat` each input after each run | Right, but at 2 µs an entry it adds 80 ms to a configure step. It remains for a builder without inotify. |
| fs-verity, or the immutable flag | One needs the file system's support, the other root. Neither guards directories. |
| fanotify on the whole file system | Needs root, and hears all other builders. |
| An inotify watch on each file | Covers every link, but 26 builders with one 40,000-file tree would use a million watches. It misses deletions from layers. |
| An inotify watch on each directory that holds a link | Chosen. The check is one `read`. |

## Making every event mean damage

Sorting the builder's own events from others by name would be racy, and 40,000 of them overflow the queue. So the builder
causes none:

- A file is written with `O_TMPFILE` and linked when it is whole. That also closed a second hole: a file that was flipped
  during its download got the fixed time afterwards, and passed every audit.
- A directory's mask changes with its life: growing, frozen, and only writes while it is removed.
- A delta and an adopted output are links to the same files as layers, so their directories are watched too. An output is
  adopted only if its change time is the one from before it was hashed.

## A thousand builders on one machine

A user has 128 inotify instances by default, and the image watcher needs a new one after each change. Builders that took them
all would stop for good at the next upgrade. So each takes a permit, an abstract socket name, of which there are half as
many as instances. The rest examine their inputs after each run. One test does the same harms to both kinds.

## Rot

Nothing reports it, so only reading finds it. The pace is 4 MiB a second with 30 s between passes, so that a thousand idle
builders on one machine stay cheap. That leaves a window, which [the manual](../docs/builders.md#when-a-builder-has-trouble) states.

## Copies

Small inputs are copied into the step's own directory, where no watch can tell the step's writes from another's. A trial
flipped the files under running steps' directories about once a second, and set their size and time back: 36 of 141 builds
had wrong outputs. Flipping every file gave none, since that hits the watched cache too.

| option | why not |
| --- | --- |
| Always use an overlay | Every small step pays for it. |
| Run again whenever a copy has changed | A step that edits its input would run twice on a healthy builder. |
| Hand such a step back | It would meet the same on each builder, and end as `builder_lost`. |
| fanotify, for the writer's process id | Only root is told the id. |
| Run again, under an overlay, if a copy has changed and somebody has listed the directory | Chosen. The directory's name is random, and the builder never lists it, so its access time shows a visitor for one `lstat`. |

The same trial then gave no wrong output in 125 builds. A builder without inotify uses the same sign: after a visit it
hashes each input whose change time has moved, since the visitor may have set the other time back.

At first one visit counted for ever, so an hour after a `du` a step that moved its input ran twice, and on `noatime` it did so
with no visit at all. Now a berth is renamed after a visit, which makes the visitor's paths worthless, and only a visit during the step counts.

A file that the step has written is still open to a visitor until it is hashed. Running again after every visit would close
that, but then a `du` each minute would keep a long step from ever ending. One watched file, `alarm`, catches harm that is
done to every file while the cache is empty.
