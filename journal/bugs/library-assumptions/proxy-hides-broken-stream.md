# Behind a proxy, a broken stream looked complete over HTTP/1.0

**Found by** a model's reading of the gateway, and reproduced in a unit test.

**How it showed.** The body of a failed stream of JSON lines ended with a whole line. Only the missing last chunk marked it, which a proxy cannot pass on to a client of HTTP/1.0.

**Cause.** The gateway refuses HTTP/1.0, but sees only the proxy's version.

**Fix.** The gateway sends the closing brace of a line only with the next line, or at the end of the answer. A stream that fails, or whose gateway is killed between two writes, ends with invalid JSON.

**Limit.** A connection that breaks during a write can end at any byte, and so by chance after a whole line. Only a final marker would show that, and v0.3.0's callers would take it for a record.

**Test.** `TestBodyOfFailedLinesEndsWithInvalidJSON`.
