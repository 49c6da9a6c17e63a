# The HTTP sink sent `Z?rich`

**Found by** a comparison with public reports about other products.

**Cause.** The JDK's client accepts Latin-1 in a header's value, and writes ASCII.

**Fix.** The sink refuses such a property at its start.

**Test.** `HttpSinkTest`.
