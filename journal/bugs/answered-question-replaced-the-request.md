# A document's answered question replaced the user's

**Found by** the tester of the model and selection fixes.
A pasted document had "Question:" and "Response:" near its end. With the user's unlabelled question before it, selection dropped the evidence, with status 200. With the question
after it, the sources were wrong.

**Cause.** Only "Answer:" or "A:" with a word on the same line showed that a label was the document's. Any other label discarded the leading question.

**Fix.** "Response:", "Reply:", a numbered answer and one on the next line count too. If an unmarked statement follows the labelled question, and the message has another question at either end,
the prompt is read whole. Doing that for every leading question was rejected: `ask` and the page send a label, and a mail can begin with a question.

**Left.** A document's unanswered "Question:" in its last paragraph still counts as the user's label.

**Test.** `AnsweredQuestionInDocumentDoesNotReplaceUnlabelledQuestion` in `src/selection/selector_test.cc`. `FillsEachBudgetWithoutExceedingIt` had lost its budgets from 1,200 to 1,400 when
the end of plain text became required. It checks them again, with a file part.
