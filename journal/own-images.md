# A step's own image

## The problem

A step's identity held the builder's whole system. One new text file under `/usr` therefore lost every hit, and idled the builders that differed from the majority.
`image` names a directory that replaces the system. Three parts had to learn of it: the sealed recipe, the identity, and the dispatcher, whose pools are one for each system.

## Where the image lives

| option | for | against |
| --- | --- | --- |
| A field of the sealed step, of the task and of the lease | Typed. | Every place that follows, retains, prefetches, weighs, restores or explains inputs needs a second path. A search found about 30 uses of a step's inputs outside ninja. One that is forgotten loses an image to collection. |
| Part of the merged tree, under a reserved name, as `workspace.root` is | No new format. | The name is taken from users, and every step pays for one more level of merging. A generator's local paths could reach it. |
| **An input at the path `/`**, which no ordinary input can have | It is followed, retained and prefetched by the code that exists. Only merging passes over it. | The path is a convention, like that of layers. |

The third was built. The identity takes `step.System(image, inputs)` where it took the image: the hash of the directory and of the builder's stamp, which holds its behaviour and limits.
A workspace step's families take the same value, so it depends on its whole image, as it did on the whole system.

One trap: a page remembers a workspace step's families from its last visit, and used them again if the builder's image was the same. With an own image that would have served the results of another toolchain. The memory is now keyed by `System`.

A sealed blob states the lowest format that can hold it: 2 only if a step in it has an image. Raising the number for all would have changed every recipe's digest, and made a repeated `--key` a refusal after the upgrade. The decoder refuses a higher number than is needed, so equal recipes still have equal bytes.

## Defaults

The first idea was to add the default to each step as it is parsed. That cannot work: the top-level `image` may follow the steps in the file, and parsed sections are shared between files through the sealing memory.
So the default joins a step as its page is encoded, and is part of the page's key in that memory. If a step makes the image, the steps that it needs must be known first. Only then does linking run before encoding, and not beside it.

## Running anywhere

| option | why not |
| --- | --- |
| Leave the step in its build's pool | Builders with other files stay idle. Worse, builds pinned to different systems now share one identity, so one build's new start would answer a want that it still needs. |
| Choose a pool when the want arrives | A slot that comes free in another pool stays idle while the step waits. |
| A pool of its own, with each builder in two pools | Two queues would compete for one slot, with no fair share between them. |
| **A claim in every pool that could run it** | Chosen. Queues were indexes already, which skip a step that no longer waits. Each pool's fair share covers both kinds of step. |

With one pool for each platform, which is the usual case, nothing changes. Its costs with several are unmeasured: one more claim for each pool, and a walk over all waiting steps when a pool gets a larger builder.
Only the pool that considered a step last counts it, so an audit in another pool does not give way to it.

Reading found one way to strand a step, before any test had run: a new start closed the build's claims in a pool that had just lost its last builder, and nothing then parked the step. `TestStepsWithAnImageAllEnd` draws such orders of events.
