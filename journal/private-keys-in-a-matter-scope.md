# A private request shares only its files' blocks

**Problem.** A private question about a matter's file had the matter's cache scope, so that members share the file's context. Its question, instructions and attachments were cached there too, and `cached_tokens` confirmed a guess of them.

| Option | Result |
|---|---|
| A private scope for such requests | Each member reads each file again, and stored contexts serve nobody |
| Cap only the reported `cached_tokens` | The time to the first token still confirms the guess |
| Cap the reuse at the end of the last file | The author's own follow-ups lose their earlier turns. Text before a file stays exposed |
| After the shared blocks, mix the person into the chain of block keys | Chosen |

The shared tokens are the common start of the prompt and of a prompt that has only its leading stored files. That needs no knowledge of where a template prints tools or instructions. Selected passages depend on the question, so they are private too.

**Other releases.** Release 0.3.0 derives other keys from the same header. A new protocol version would have left the leak open until its activation. Instead, the gateway sends the keys in the assignment, in the fields that nodes already use for workers.
A node of 0.3.0 replaces those fields when it relays to a worker. That case was not run at first, and [stalled](bugs/private-text-in-a-matter-cache.md). While such a worker is connected, a new request has no private keys.
Without workers, one node of this release and two of 0.3.0 split such prompts among them, shared only the file's blocks, and resumed each other's answer.

**A failed run.** The test first had two nodes, and a private text as long as the file. A colleague then often got no cached token: in 238 of 300 trials on a busy host, the planner preferred a new split of the whole prompt to reusing half of it. The test now drains one of the nodes. A version with one node failed, because the tests' clusters need two.

**Cost.** A private request whose file follows a system message or tools shares nothing with colleagues, and neither does one that renames the file. The leading files are tokenized twice.
