# A resume after a Responses `error` event skipped a token

The history tester rotated a key during a stream, and resumed with the last `sequence_number`. Token 43 was missing.

## Cause and fix

The error event took the next sequence number. It is not in the record, so a replay gives that number to the next token. The event now
repeats the number of the event before it. Leaving the number out was rejected, because the `openai` package's type requires one.

## Test

`AnswerDeliveryTest.AResponsesErrorEventRepeatsTheLastSequenceNumber`.
