# v0.2.0 against v0.1.0

The phase `peak` of the `smoke` workload ran for 15 s as 66 processes on one 32-core AMD EPYC virtual machine, alternately with each
commit, at `--rate-scale` 1 and 8. The table has p50 / p99 in ms. **v0.2.0 is slower at both rates.**

| Offered tx/s | Run | Local, v0.1.0 (834a111) | Local, ef73b8f | Cross-cluster, v0.1.0 | Cross-cluster, ef73b8f |
|---|---|---|---|---|---|
| 1,000 | 1 | 28 / 49 | 61 / 90 | 37 / 60 | 67 / 93 |
| | 2 | 21 / 34 | 58 / 85 | 26 / 42 | 66 / 92 |
| | 3 | 22 / 35 | 55 / 84 | 27 / 43 | 63 / 89 |
| 8,000 | 1 | 40 / 78 | 104 / 160 | 53 / 93 | 114 / 163 |
| | 2 | 42 / 75 | 90 / 135 | 54 / 90 | 107 / 154 |
| | 3 | 37 / 66 | 85 / 124 | 47 / 80 | 102 / 150 |
