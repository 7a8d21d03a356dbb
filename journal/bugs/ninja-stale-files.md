# Stale files, and edges that share a file

Each of these gave another result than a clean build, and said nothing. The tests are in `test/ninja/testdata/rules`. No cost is measured.

| how it showed | cause and fix | test |
| --- | --- | --- |
| An edge added to the output that ninja had made among the sources. | Its line in the log was forgotten before it was read. The log is now read as the build is planned. A file is removed only if it was born while that command ran. | `output_that_ninja_made` |
| `install` shipped a removed edge's file. | It is not observed, so such files are now set aside first, with those that ninja's log ties to an edge. | `action_misses_the_file_of_a_removed_edge`, `console_action_meets_a_leftover_of_ninja` |
| A listing lacked what a later edge removes, and a reader outlived its file. | A record now has the kind of each file that it removed. A write that ends is taken out of the line of writes to that file. | `edges_that_tidy_up`, `line_of_a_removed_edge` |
| A first run listed another target's file. | Any edge with no record might be an action. A listed file that should have been hidden now counts as a look. | `first_run_lists_another_targets_file` |
| A hidden file came back under a running edge. | It came back when any edge ended. It now waits for all. | `hidden_while_any_edge_runs`, which checks what every run of the edge saw |
| A file on another disk was not hidden. | It is now copied. If it cannot be hidden, the build fails. | `hidden_across_disks` |
| A new file in a directory that an edge made was missed. | Absent files there were not recorded. Among the sources they now are. | `look_in_an_edges_own_directory` |
| A step's undeclared file became a source after a kill. | It is now announced in the log first. | `killed_after_a_steps_undeclared_file` |
| Ninja missed an edit made during a build. | A second pass logged the output as newer. It now checks the sources first. | `edit_after_an_edge_was_judged` |
| A copy with the same bytes and time changed nothing. | The inode is now part of a look. | `replaced_by_an_equal_copy` |
| A directory kept the umask of ninja's build. | One that was made while ninja ran is now the build's. | `directory_that_ninja_made` |
| An archive held `.quarry`. | An edge that reads those files now fails the build. | `records_are_not_packed` |
