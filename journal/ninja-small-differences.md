# Three small differences from a clean build by ninja

**Open.** `quarry ninja` says nothing of these. The tests are in `test/ninja/testdata/rules`.

| difference | cause | test |
| --- | --- | --- |
| An edge that prints a source's time of last status change, or its count of blocks, does not run again when only that changes. | The tracer cannot tell which fields of a `stat` are used. | `time_of_a_status_change` |
| Outside a separate build directory, a directory for outputs keeps a mode that the user gave it, and edges see that. | The mode is the user's work, so it stays. Nothing fails for an edge that looks at it, since every edge that writes there does. | `mode_given_to_a_directory_for_outputs` |
| An edge that lists the build directory sees `.quarry`. | The tracer sees a listing, and cannot edit it. Failing would refuse every Python script there. | `listing_shows_the_records` |

**Tried.** Adding the status time to a source's signature mends the first, but fails `machine/link_counts`. A hard link that the build itself makes changes that time, so the source's readers ran again with nothing edited.
No fix was tried for the other two.
