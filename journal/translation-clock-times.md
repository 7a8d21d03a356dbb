# A translated edge finds the clock's times

**The problem.** [Ticks from the latest known date](translation-without-guesses.md#times) made every archive repeat, but two cases that 0.7 got right differed from ninja with no failure.
A script that compared a built file with a date of its own found the file too old. And after an edge had noted the time of its own new file, a later change to that file looked older than the note, so `tar u` in a script passed over it.
The tests of both had been loosened. A second reader found that by comparing them with those of 0.7.

| option | a script's date, or `find -mmin` | an edge notes its own file's time | an edge notes an earlier file's time in a form of its own | a script's archive repeats |
| --- | --- | --- | --- | --- |
| Ticks from the latest known date | wrong, unseen | wrong; `--check` names the edge | right | yes |
| The same, and refuse scripts that hold a date | wrong for `find -mmin`, or a computed date | the same | right | yes |
| Ticks from the start of the hour | wrong within that hour | the same | wrong if the build passes the hour | within the hour |
| Run each custom edge twice, under two clocks, and compare | right | right | right | no |
| **The last seconds, and real times once one is seen noted** | right | right in the known forms | wrong; `--check` names the edge | no, as under ninja |

**The choice.** The last row, which is that of 0.7. No ticks can be both the same in each run and near the present, so one column must give.
This way, whatever is still wrong comes from an edge whose output holds the clock, and `--check` names that edge. With fixed ticks, an edge that compares with a date repeats its wrong answer, and nothing can name it.
Running twice needs no list of forms, but doubles the cost of every custom edge and adds a second of waiting. I did not build it, nor the second and third rows.

Two readers of text return with it. Neither can make a file differ from ninja's by seeing too much or by doubting:

- The search for a noted time only ever hands on real times. If it errs, the step fails as `nondeterministic`. It reads the sources only once an output holds a second of the last moments, so an ordinary translation still reads none.
- A command finds fixed times only if each of its calls is a known one that packs, and no later edge could unpack. Any doubt gives it the clock's.

The refusal of `--clamp-mtime` and its kin is deleted, since those commands are right again.

**Meson** pickles a set of variables' names, in the order of Python's random hashes. The translation runs after Meson, so it cannot set `PYTHONHASHSEED`, and the default variables of a step are fixed.
It sorts that set again. A set has no order, and a pickle of another form stays as it is, so a miss ends as `nondeterministic`.

**A limit on processes** below 4,096 is handed on again. On a builder whose own is that low, the generator's recipe differs from other builders', which also ends as `nondeterministic`.

## What a comparison with ninja then found

I built about a hundred small projects both ways on a running cluster. Each of these differed with no failure, and has a row in `TestTranslationMissesNoSmallChange` or beside it.

| case | cause | now |
| --- | --- | --- |
| An edge copies a `#pragma once` header under another name | Only files of that name, or that the command named, were compared. | Right. Such an edge asks for the size of every file, and so runs again after any edit. Giving each such header a time of its own would have made every compile depend on them all. |
| `cp -p` of two sources of one size to one name in `/tmp` | Sources share a time, so the file looked unchanged. | Right: the change time decides. |
| Two unordered edges each add 1 to a counter in `/tmp` | Only a new size counted as writing. | Fails by name: the last step looks at the layers, as it does for `/build`. |
| `chmod 0` | Mode 0 stood for "unknown". | Right. |
| The generator unsets `TMPDIR` | A step's default came back. | Right. |
| Two unordered edges change a directory's mode | Only files had writers. | Fails by name. |
| `ar` adds to an archive that an earlier edge gave a second name | A plain edge gets only bytes. | Fails by name. |
| An up-to-date `generator` edge follows a `restat` edge | Ninja decides only while it runs. | Fails by name. |
| `chmod` of `/tmp` itself | Only its entries were surveyed. | Fails by name. |
| Two writers in a group | They ran in the order of the targets, and ninja takes that of the manifest. | Right. |

`--together` also refused the name of a CMake library, since no target needs that alias. [Three small gaps](bugs/translation-small-gaps.md) were closed later. I measured no time.
