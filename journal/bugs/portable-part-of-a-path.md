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

## What is still open

An output can hold what no search finds: a path's checksum or length, a name from its midst, a last name within a word that a source has too, or one whose first sign a tool has escaped.
A parent of one name is not sought within another path, as in `stage/work/lib`, since `/home` and `/src` are there by chance in many projects. `TestPortableResultDoesNotServeWithWhatItMadeOfItsPath` shows three of those, and is expected to fail.
No search can close this, since a program may compute anything from its path. Nor does a second run at another path prove anything of a third: a step may test for any one name.
Only sharing nothing between paths is sure, and that is what a step without `portable` gets.

| way | outcome |
| --- | --- |
| Share no run that asks for its directory. | Built, by having the tracer hold `getcwd`. The marked test passed. But each shell asks as it starts, and so does GCC's `cc1`, even without `-g`. Twelve rightful hits of the tests were lost, and a plain compile's. It is also no proof, since the command and its variables spell the path. |
| Run each portable step at one fixed path. | Not built. All checkouts would agree, but on the checksum of a path that none of them has. A step must see the paths of its `mounts`, and `quarry ninja` must give what ninja would, so the first run would be wrong too. |
| Run it again at another path, and share it if both agree. | Not built. It would find checksums and pieces, though no test for one name. Each portable compile would run twice, against the promise that a step runs once. This is the way left to try. |
