# A passage ended between a label and its value

**Found by** the tester of clients.

**Symptom.** If a cell ended in "." or "?", a search passage could end there, and the next started with the amount, above another row's label. Over a matter, the 2B gave $1144 for $1197. Lines with check boxes were cut the same way.

**Cause.** A sentence could start at a "|", a check box or a clause number inside a line.

**Fix.** No sentence starts inside a table's row or a line with a check box, of up to 1,000 bytes. One that exceeds a sentence's 400 bytes is split inside a cell. Search and the selection of passages share this. Other text keeps its sentences.

**Limit.** The selection's scores were not measured again.

**Tests.** `PassageSplitterTest.KeepsAValueWithItsLabel`.
