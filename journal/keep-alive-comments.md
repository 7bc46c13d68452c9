# Keep-alive comments that line-counting clients accept

## Problem

A waiting stream sent `: keep-alive` every 250 ms, so that a client notices a dead node within 1 s. `sashabaranov/go-openai` (commit 12723dc, `stream_reader.go`) has two rules that this broke:

- It fails after 300 consecutive lines without `data:`. With one of two nodes paused, the real client ended after 70 s: "stream has sent too many empty messages".
- It appends every line without `data:` to one buffer for the whole stream, and parses that buffer as the error. After any `id:` line or comment, a revoked key read "unexpected end of JSON input".

## The wait

| Option | Verdict |
|---|---|
| A longer interval | Clients that follow the manual take 1 s of silence for a failure |
| An empty chunk every 200 lines | The response's ID is unknown before the first token, and clients take it from the first chunk. With `choices: []`, programs that read `choices[0]` fail. It would also pass for a first token |
| A carriage return as the line's end | Valid, but clients that split at line feeds would lose the next event or never see the comment |
| One comment that never ends | After 4.5 hours it exceeds the 64 KiB that common line readers accept, and released clients check their pause timeouts only at a whole `: keep-alive` |
| Padding comments that grow by one byte every 250 ms, and end after an eighth of the wait (chosen) | A day, which is the flex tier's deadline, takes under 300 lines of under 64 KiB, also beside `: draining`. The first 15 s are unchanged. A new comment is sent at once |

The cost is that a client's own pause timeout can fire an eighth late. Progress comments differ from each other, so they are not limited; only a request with `include_progress` gets them.
The filter sits in the HTTP exchange, so every kind of stream has it.

## The error

No bytes before that buffer's JSON can be ignored except white space, so the stream must have no `id:` line and no comment. Making them optional would break every program that fails over as the manual says.
So they are removed only for a completion whose request has Go's default user agent and that client's `Cache-Control` header. This is detection of a client, which the project otherwise avoids;
the alternative was to leave the message unreadable. The Responses API needs none, because that client reads its error as an ordinary event.

## Result

The real client read on after a pause of 100 s, and reported a revocation as "The API key is unknown or was revoked."
`EventStreamFilterTest` covers the rules.
