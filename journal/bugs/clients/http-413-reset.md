# A client lost the response to an oversized HTTP body

**How it showed.** A request whose body exceeded the limit could end with a reset connection instead of status 413.

**Cause.** The JDK's server reads only 64 KiB of an unread body before it closes the connection. A close with unread bytes sends a reset, which discards the response at the client.

**Fix.** The server reads the rest of the body. The request timeout bounds that.

**Test.** `OversizedBodyTest`.

**Cost.** A refused body still crosses the network. Not measured.
