# A portable result held a part of its mount's path

**How it showed.** A step with `"portable": true` at `/srv/two/app` got the output of one at `/home/one/proj`, though that held `dirname "$PWD"`, the path without its first slash as tar stores it, `basename "$PWD"`, or `$(dirname "$PWD")/lib`.

**Found by.** A tester of related cases.

**Cause.** Outputs were searched only for a mount's whole path.

**Fix.** They are also searched for these (`observe/search.go` and `pieces.go`):

| in an output | the result then serves |
| --- | --- |
| the path without its first slash, if it has two names or more | only the same paths |
| a parent but `/` and `/tmp`, as a whole word | only the same paths |
| a path below such a parent, unless the command or a file that the step saw names it | only the same paths |
| a mount's last name as a word, or within one if the step saw that name nowhere | only mounts with that last name |

A name of under four bytes counts only as a word of a text file. The last names are a new part of the observations, in format 3. Formats 1 and 2 are still read, and results of earlier versions are not reused, since `step.Behaviour` has changed.

**Tests.** `TestPortableResultDoesNotServeWithMostOfItsPath` and `TestPortableResultDoesNotServeWithAPieceOfItsPath` fail without the fix.
One case of the first expected a hit under other last names for an output that had them as words. That is what `basename` writes, so the case now keeps the names and changes the parents.

**Cost.** One more pass over each searched file for each parent and last name, which is unmeasured. An output with a word such as `build` is not shared from a mount of that name to one of another.
A small project, built by CMake and by Meson in four checkouts of different names, took 34 executions before the last two rows and 34 after.

**What failed.** At first objects and archives could not explain a path below a parent. A link then lost its hit for a neighbour that one of its objects named.

**What a review found.** These still gave wrong hits, and are now cases of the second test: a last name that begins with an unusual sign, as `Übung` and `@acme` do, or has one early; a file of just that name; the name before a full stop; a parent after `file://`; and a doubled slash.
The whole last name is now sought beside its plain part. So a program that is named after its checkout is linked again in a checkout of another name, although its command spells that name. A tester of the fix saw 1 step of 6 run again for it, under CMake and Meson alike.

## What no search finds

An audit showed that an output can still hold a path's checksum or length, or a name from its midst.

**Fix.** A command is *understood* if the rules of `quarry ninja` know all that it does with a path. The client says so by a variable, and the builder applies the same rules to a plain compile, link or copy with its own system's tools. For any other command:

- The result keeps to its path if the command, or a text file that it read in a mount, has a word that asks for the directory (`observe/asking.go`).
- Otherwise it runs again at paths of another depth, whose names all differ in length, first and last byte. The result is shared only if the outputs, the removals and the looks agree (`execute/elsewhere.go`). That run stores nothing, and its failure fails nothing.

A tester of builders found that those paths could have the same whole length, or sort as the first did. They now never do: `TestMountsElsewhereHaveOtherLengthsAndTheOtherOrder`. A log and reports are not compared, since a hit gives those of the run that made its entry.

**Tests.** `TestPortableResultDoesNotServeWithWhatItMadeOfItsPath`, `TestPortableResultIsComparedWithARunElsewhere` and `TestPortableScriptThatAsksWhereItIsServesNoOtherPath` fail without it. `TestOnlyAPortableCommandThatIsNotUnderstoodRunsElsewhere` guards the cost.

**Cost.** A portable step that is not understood runs twice, unless a search has tied it to its path. So do some edges of a 0.8 client, which sets no variable. A source that only happens to say `cwd` loses such a step its hits at other paths.

| way | outcome |
| --- | --- |
| Share no run that calls `getcwd`. | Built. But each shell asks as it starts, and so does GCC's `cc1`. Twelve rightful hits of the tests were lost, and a plain compile's. |
| Run each portable step at one fixed path. | Not built. A step must see the paths of its `mounts`, so the first run would be wrong too. |
| Make the run elsewhere first. | Not built. Steps that hold their path would run twice as well. |

## What no design can mend

A program may test its path for any one name, with no such word in any text. Take two programs that act alike wherever Quarry has run them, one of which has that test. Nothing tells them apart but a run at the very path that would take the hit.
So only sharing nothing is sure, and that is what a step without `portable` gets. `TestPortableResultDoesNotServeAPathThatItWouldHaveSingledOut` is marked.
