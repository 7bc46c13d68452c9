# Bullets hid a selected option

**Found by** the tester of clients.

**Symptom.** Swapping the bullets ◉ and ○, or + and -, of a Word list gave no change, nor did "● Yes ◦ No". The model did not see the selection either.

**Cause.** The Word converter wrote "•" for every bullet but boxes and ticks, and the comparison equated ● and ◦ anywhere.

**Fix.** The converter keeps ◉ and +, and any bullet whose opposite another list of the file has at the same level. "◦" equals "•" only at the start of a line, in a text without "●".

**Second fix.** Filling a draft's "[●]" listed every "◦" as replaced by itself. Only a "●" that starts a line counts now, and equal text is never a change. Any other list of the file, even an unused one, also changed a list's bullets. Outside a table, the opposite must now be within eight paragraphs.

**Tests.** `test_swapped_bullets_are_changes_if_they_state_a_choice`, `ComparisonTest.ReportsSmallChangesOfMeaning`.
