package timing

import "time"

// MaxUsualReleaseDelay is the longest firewall latency for which orderers hold no submission, since the filters' deadlines
// may cause it. Filters hold a release for longer only within seconds after the executors have been about that late.
const MaxUsualReleaseDelay = 500 * time.Millisecond
