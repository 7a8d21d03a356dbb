# Running steps before their generator has ended

## The problem

In Day, configure takes 5 to 12 s of every build, ten times all the wait that Quarry adds. Nearly always it writes the last recipe again, with a few other digests.

## The choices

**The guess is a sealed recipe of its own.** The scheduler compares the generator's inputs with those of its last eight runs, takes the run with the fewest paths added or removed, and replaces the changed digests in that recipe's pages.

| option | |
| --- | --- |
| Answer the generator's identity with the guess, in a copy of the build's graph. | It would reach the steps behind the generated recipe too. But graphs leave their results in the shared memo cache, so one slip would make a guess another build's hit. Not built. |
| Replace digests as the graph reads a page. | No upload, but a branch in every hit, and pages remember their last visit. Not built. |
| Submit the guess as a `batch` build. | Little code. But it would show in `builds`, cost two commits, count towards admission, and keep a tenth of the slots. Not built. |
| **Store the rewritten pages, and evaluate them as a build that only the shard knows.** | The evaluator has one hook, on the path of a want. A right guess has the very pages that the generator will write, so the build finds them parsed. |

The build's references to the generator say which of the recipe's outputs to evaluate.

**A guessed step is no task until it starts.** A fourth priority would have needed exceptions in the floors, in admission, in the builders wanted and in the queue's age. A line of its own touches none of those.
Once it runs, it is a task that no build needs, like one adopted after a failover. So it is never retried, and a build joins it in the usual way. Starts are bounded to 320 a second, and up to 16 times that while the farm has headroom.

**A guess outlasts its generator by three ticks of the build at rest.** Otherwise its running steps would be stopped just before the build asks for them.

## What it misses

- A scheduler learns only from generators that its own builds waited for, so each guesses from its second build on.
- Two files with the same bytes, of which one changes, are both replaced. A directory that the generator merged or wrote is not.
- A workspace generator's entry holds only text. It is mostly a hit anyway.
- A step that a build joins keeps its niceness.

## What was checked

With the field on every program, 600 seeds of the simulator's storms broke no rule.

`load day --steps 1000 --builds 60 --rate 0.5 --lag 10 --time-scale 1 --builders 4 --slots 256 --seed 5`, once each, on four busy cores:

| | without | with `--speculate` |
| --- | --- | --- |
| total wait p50; p99, s | 35.7; 46.0 | 29.8; 35.9 |
| runs, for 7,313 needed | 7,313 | 7,313 |
| the schedulers' CPU, s | 35.4 | 33.3 |

The median fell by 16%, and the aim was a quarter. The median build here waits for a rebuild, and configure is only a quarter of that wait, so no guess could reach 0.6.
These commits add and remove no file, so no guess was wrong. Real ones will waste some runs. The two programs were a few commits apart, so the CPU shows only that guessing is cheap.
