# A busy loop, a stack overflow, a missing directory and a skipped lock

None of the fixes has a cost worth measuring.

| how it showed | cause and fix | test |
| --- | --- | --- |
| A build spun for ever. | An edge waited for a console edge to run again, which never does. The build now fails and names the file. | `rules/console_edge_cannot_run_again` |
| A cycle of phony edges before the manifest overflowed the stack. | The generator's inputs were followed before the graph was checked. | `language/cycle_before_the_manifest` |
| A compile could not write its depfile. | Ninja makes that directory since 1.12, and so does Quarry now. | `language/directory_of_a_depfile` |
| Two builds ran at once in one directory. | The holder was process 1 of a container, which is everyone's ancestor. The lock now has its namespace and start time too. | `cli/ninja_lock_test.go` |
