# Disk space for repairs

Independent model-run tests of recovery on small disks found nodes that exited with `no space left on device` at every start,
on disks that were 65% to 70% full. The cause was the same each time: a repair writes a second copy of something, and
nothing had set space aside for it.

## A missing segment of an orderer

The repair wrote frames of zeros in place of the lost bodies, because stored locations still point behind them, and then fetched
the bodies into a new segment. The segment took its space twice for good.

| Option | Result |
|---|---|
| Record the lost ranges as gaps, and shorten the file | v0.2.0 refuses a segment that is shorter than its recorded length, and a range in the middle still takes space |
| Write the same frames, with the zeros as holes | Chosen. The bytes of the file are unchanged, so no reader changes |

`TestLostBodiesTakeNoSpaceAfterRepair` replaces an expected failure that compared the file's length. It counts allocated blocks.
A file system without sparse files, and a restored backup, allocate the zeros.
