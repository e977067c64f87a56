package timing

import "time"

// MaxUsualReleaseDelay is the longest time for which the filters deliberately hold the releases of punctual executors.
// Orderers do not take a firewall latency up to it for load.
const MaxUsualReleaseDelay = 500 * time.Millisecond
