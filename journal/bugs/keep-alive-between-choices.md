# A started stream fell silent before a later choice

The history and the clients' testers sent `/v1/completions` a short and a long prompt. The stream was silent for 3 to 5 s after the first
choice, where the manual tells clients to treat 1 s as a failure.

## Cause and fix

Each choice began with the 10 s of silence that let a refusal be a 503. A choice now starts with comments if the stream's header has been sent.

## Test

`AnswerDeliveryTest.SendsCommentsWhileALaterChoiceAwaitsItsFirstToken`.
