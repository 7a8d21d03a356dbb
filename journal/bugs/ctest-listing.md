# CTest's tests were listed or selected wrongly

Fixed.

**Found by.** A tester of daily work on CMake projects.

| how it showed | cause | fix |
| --- | --- | --- |
| With "Ninja Multi-Config", `tests` passed and ran none. | Without `-C`, CTest's list leaves out each test that needs a configuration. | The list and the runs get the `-C` of the manifest's target `test`. If that has none, the suite fails. |
| A suite with no test looked like one that had passed. | Its output was an empty directory. | It held the file `NO TESTS`, and passed as under `ctest`. It [now fails](../translated-suites.md). |
| A hook that prints broke the list. | All output was taken for JSON. | Only the document of the kind `ctestInfo` is read. |
| A hook's `mkdir` failed in each test. | CTest runs hooks for a mere list, and tests got that tree. | The list is made without them. |
| A large fixture's cleanup failed with "Expression too big". | One pattern named all its needs. | A long selection goes by numbers. Others keep names, which hold if discovery changes the order. |

**Cost.** None measured.

**Test.** `TestTranslatedSuitesGiveCTestsVerdict`.
