# A translation's steps missed times, modes, links and files in /tmp

**How it showed.** Small projects, each built by ninja and through `--recipe` in equal steps, gave different files without a word.

| what was lost | cause | fix |
| --- | --- | --- |
| `__TIMESTAMP__`, and the difference between a `#pragma once` header and its copy | Compiles saw one time on all files. | They get the times of such copies, and chosen times. If one edge or the generator dates over 100 files, they get those only if the project's text has that macro. |
| A change to the mode or time of a source that the command does not name | Asking about a file makes a step depend on it, so few were asked about. | The overlay copies a changed file up, which changes its directory. Steps ask about the files of those directories. |
| A date that the generator chose within the last day, as a fresh commit's is | It was taken for the clock's. A day later the generator did not repeat. | Only times since the step began are the clock's. |
| The times of directories and symbolic links, and the mode of an output that existed | They were not noted. | They are. |
| A hard link to a file of an earlier edge | The overlay gives the two names different inode numbers. | Names are matched by giving each a time of access, and reading those back. |
| What a background process wrote | Ninja waits until nothing can print, and the step did not. | It does. |
| A file that a script left in `/tmp` | Only commands were searched for such paths. | An edge hands on an entry whose name the project's text has, and files such as `.gitconfig`. |
| Headers that the generator put in `~/.cache`, replaced by the system's. Modes and times in `/tmp`. | All of `.cache` was dropped. | Its entries go on if the project's text names them. |
| Outside a step, a directory beyond the project in `-I`, `-L` or `$CPATH` | Compilers pass over one that is absent. | The translation fails and names it. |

**Tests.** `TestTranslationHandsOnMoreThanBytes` and `TestTranslationOutsideAStepLacksNoDirectory` in `test/e2e`. `TestRecipeSeeds` now dates the files that compiles read too.

**Cost.** The translation reads every text file of the project once. An edge that is no compile depends on all files of a directory in which it changes one, and on every file if it leaves an unknown name in `/tmp`.
It waits up to one tick of the clock. Every compile depends on the files whose times it gets. An edge that leaves a named file with the date in `/tmp` no longer repeats, and two unordered ones fail unless it is empty. None of this is measured.

**Wrong guesses.** I first gave compiles no chosen time unless the text had `__TIMESTAMP__`; the differential pastes it together. I took the lost hard link for a fault of the replay, since a test of hard links passed. That test made both names in one edge.

[Some gaps](translation-gaps.md) remain.
