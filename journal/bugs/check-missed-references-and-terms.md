# `check` missed ordinary references and terms

**Found by** the tester of comparisons.

**Symptom.** No finding for "Section 3 or 19", "Sections 3(a) and 19", "Section 19 of any defect", "Exhibit C-1", `Exhibit “C”`, a reference across a page break, or an exhibit that only a list names. No finding for a term in single quotation marks, in a table or after "hereinafter called". "Bonus" was unused despite "Bonuses".

**Cause.** The grammar of references had no items, titles, quotation marks or singular lists. Any line that started with a label was an attachment's heading. Terms had one style, and the stems of a singular in "s" and its plural differed.

**Fix.** One grammar in `ListSectionReferences` covers those lists, for citations too. Attachments are looked up among their headings outside lists. The check rewrites the other styles of definition to the usual one, so the selection of passages keeps its calibrated rules.

**Measured** on 55 CUAD contracts, by distinct subjects, with model-labelled verdicts from excerpts. There are 19 new findings: 18 attachments that the files lack, and one unused term. Five false findings are gone. The findings of all 55 were read during the work, so this is no rate for unseen contracts. The earlier rules gave 13 missing sections on 27 unseen contracts, of which 4 were false and 7 undecided.

**Failed attempts.** The first pattern for a reference across a page break took quadratic time in a run of line ends. A wider pattern for detached heading numbers consumed the full stop of the previous one, and added two false findings in "2.2. 2.3. 2.4.".

**Second fix.** A heading with another dash, as in "EXHIBIT A‑1", and short schedules below "SCHEDULES" were reported as missing. Any dash counts now, and a list needs its name or a later heading with one of its labels. A heading after a line without a full stop, such as a site plan's title, counts too, and "Schedules 1-3" is a range.

**Tests.** `DocumentChecksTest.FindsEachNumberOfAListOfReferences`, `FindsAnAttachmentThatIsOnlyNamed`, `ReadsEachStyleOfDefinition`.
