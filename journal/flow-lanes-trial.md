# The credit window, lanes and the hard timing limit on 352 machines

## Question

The prototype of a credit window passed on one machine and lost load on separate ones, and one machine cannot carry 200,000 tx/s through 352 nodes.
With the window, lanes and the new release policy together, does the full topology meet T6 with real leaders killed, T4, T2, T1 and T15, and where does its time go?
