# A state larger than memory, on separate machines

## Question

On one machine, all nodes share a page cache of 125 GB and a disk, and a rebuild uses no network. With 62.5 million records on machines of 2 cores and 8 GB:
does a snapshot cause a commit gap of over 1 s at 50,000 inserts a second, and does an emptied executor rejoin within 5 minutes under that load? What does it wait for?
