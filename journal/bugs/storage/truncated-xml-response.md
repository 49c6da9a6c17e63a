# A connection that closed within an XML body was not retried

**Found by** an independent test of the operator's tools. One truncated listing, or one truncated 404, failed `ebb backup` or a node's start.

**Cause.** `HttpURLConnection` ends a short body without an error. The SDK then failed to parse it, which it does not retry, and a 404 without its code did not count as an absent object.

**Fix.** `S3HttpClient` reads the bodies of listings and errors first, and throws an `IOException` if one is shorter than its declared length.

**Test.** `S3ResponsesTest.retriesAfterATruncatedListingOrError`. Its first form passed without the fix, because the test's server closed the connection before it had flushed the headers.
