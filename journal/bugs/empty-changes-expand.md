# A commit body of empty changes killed workers

**Found by** an independent model-run test of overload. An 8 MiB body `"changes":[{},{},...]` caused up to 40 OOM kills and got 503 instead of 400.

**Cause.** Three bytes of JSON decode to a struct of over 100 bytes, in the gateway and again in the worker. The reservation had the
size of the body, and the changes were validated only after both.

**Fix.** The gateway counts the array elements before it decodes. A valid change takes at least 26 bytes, so a body with more than
32,768 elements and less than 26 bytes for each gets 400. No valid body is refused.

**Test.** `TestDecodeJSON_refusesMoreElementsThanValidChangesFit`.

**Cost.** One more pass over each JSON body.
