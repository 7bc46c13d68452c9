# Small requests took over 1 GB for file parts or log probabilities

The API tester raised a node to 1.4 GB with two requests of 49 KB, each with eight DOCX parts, and to 1.1 GB with one unstreamed request for 16 choices of
4,096 tokens with 20 alternatives.

## Causes and fixes

The body's limit and quota counted the bytes on the wire. The files' text now counts against both.

The reply was built as a JSON tree, at 750 bytes for each alternative, and each choice's tokens were copied. The long arrays are now
serialised element by element, and the body is no longer copied behind its header. The token limit times the alternatives is limited for
each request, and large requests share a quota.

Sending the body in parts would have needed no limit for that route, but not helped the Responses API's end events, or the tokens that the gateway holds.

## Cost

With 20 alternatives, a choice has at most 16,666 tokens. A node serves large requests up to the equivalent of one such request with 16 default choices at a time; others get 503.

## Tests

The last three tests of `tests/api/test_request_parameters.py`, and its test of files' text. The memory test [failed now and then](logprob-heap-fragmentation.md).
