# Steps that follow a large deletion

## The problem

On a quiet machine of 32 cores, `load trivial --steps 16000` ran 5,100 steps a second with 56 CPU seconds in builders. In two runs that
followed another run's clean-up, it ran 1,300 to 2,000 with 190 to 300. `f08a7e6` did the same. **This is not mended.**

## A cause that gives the same figures

Without a journal, ext4 takes no inode that was freed in the last minute, and [walks past each of them](staging.md#wrong-guesses).
For every 16 it looks up a block of the inode table, under one spin lock of the whole device. Alone, that walk is cheap. On 32 cores it is a queue.

To see it, make a sparse file system of 256 GiB with `mkfs.ext4 -O ^has_journal`. Under a directory with `chattr +T`, put files
in each of 128 directories, delete them all, and run the load there with `--dir`. One run each:

| files deleted in each directory | the machine | steps a second | CPU s of builders and steps |
| --- | --- | --- | --- |
| 8,000 | quiet | 1,749 | 222 |
| none | busy | 2,183 | 35 |
| 8,000 | busy | 1,742 | 70 |
| the same, then `sync` and 62 s of waiting | busy | 3,907 | 37 |
| 0 to 5,000 | busy | 1,943 | 41 |

In the first run, 40% of all samples were `cp` spinning on a lock, and `recently_deleted` and `find_get_block_common` came next.
A busy machine hides most of it, since few steps run at the same instant.

The first sighting was not profiled, so this cause is only likely. Repeating its order on a quiet machine, with `perf`, did not bring it back:
4,158 steps a second on the new machine, 5,443 just after `load listed`, and 5,416 after that. Inode allocation was at most 0.3% of the samples.

## Options

None was built.

| option | verdict |
| --- | --- |
| Make fewer inodes | A trivial step already reuses its input's inode and its directories. The one that is left is its output, which the step itself creates. |
| Use other block groups | A new file goes to the first group of its directory's flexible group that has a free inode, recent or not. So 256 GiB offer only 128 places, and builders already spread over them. |
| Time a creation in each new work directory, and keep the quick ones | It would help where deletions were uneven. The figures above needed nearly every group to be slow, and then the probes would only lengthen the queue. |
| Keep small outputs in memory, and delete them at once | It leaves fewer freed inodes for the next run, but does nothing for this one. |
| Outputs on tmpfs | Still [ruled out](step-cost.md#not-freeing-directories) by the step that writes 5 GB. |

The walk exists only where ext4 has no journal. On such a disk, a benchmark should `sync` and wait a minute after a large deletion, and say that it did.

## A second try

Six times, 16,000 trivial steps ran on a quiet machine just after the cluster of a cold build of 40,000 steps had been deleted. They gave 4,488 to 5,849 a second, against 4,070 to 5,544
just before that build. So it did not come back, and nothing was changed. That disk discards freed blocks, which probably spread each deletion over a minute.
