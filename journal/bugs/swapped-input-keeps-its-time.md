# A swapped input of the generator kept its old time

**Found by** a tester of CMake projects, before a release had it. A configured file that CMake also reads got new bytes. `install` and real ninja went by its time, and skipped it.

**Cause.** The old time was meant to keep the generator from becoming due.

**Fix.** The file gets a new time, and so does the manifest. Rule 5 now holds for it as for any other, so a script that ninja would skip can hinder the swap. A kill in between leaves the generator due.

**Test.** `cmake/swapped_input_of_the_generator`.
