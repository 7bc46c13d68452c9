# A prompt offered tools that the grammar forbade

**Found by** the clients' tester. With `tool_choice: "none"`, Granite 3.3 2B gave an empty answer to 6 of 6 questions that a tool could answer. With `allowed_tools`, the 350M model called `terminate_lease` for a question about the rent.

**Cause.** The prompt listed every tool, to keep a conversation's cache, and only the grammar knew the choice. A model that started an excluded call was forced into the end of its text, or into an allowed name.

**Fix.** The prompt lists only the tools among which the model chooses. If one function is forced there is no choice, and all stay.

**Cost.** A turn with another set of allowed tools does not reuse the conversation's cached context.

**Test.** `tests/answers/test_tool_choice.py`.
