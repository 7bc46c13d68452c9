# A wrong section had the mark of a confirmed citation

**Symptom.** A table of deadlines gave the five days of section 6.2 as "7.1", and the page underlined it as confirmed. So were the sections of an invented risk. Three sections that exist were "Not found in the document".

**Cause.** The check looked only for a section's heading. It found none after "; or", which reads as the rest of a citation, and none for a document's first line without a sibling, because an empty match counts as none.

**Fix.** A section's text runs from its heading to the next higher one outside it. The quoted wordings, amounts, periods, percentages and dates of the citing sentence are looked up in that text, with the grouping that pages already used.
The verdict is present, absent or unchecked, and only the first gets the mark. A subsection's number inside a line is a heading if a sibling exists and no reference ends there.

| Option | Why not |
|---|---|
| Make `match` null for a wrong section | Programs read a null as "invented", and the link to the section is still useful |
| Look up every number, without its unit | Most sections have a "(5)" or a "30", so wrong ones would pass |
| Call a section wrong if any number is absent | A sentence often joins two sections' terms and cites one |
| Compare the sentence's embedding with the section | It would cover sentences without numbers, but a threshold cannot see a reversed party, so the mark would again claim too much. Not measured |

**Measured** on generated claims about the 34 contracts of the Contract Understanding Atticus Dataset (CUAD, The Atticus Project, CC BY 4.0) in our sample that number their subsections. A separate regular expression gave the true section of each period.

| Claim | Present | Absent | Not found |
|---|---|---|---|
| A period with its own section (236) | 233 | 3 | 0 |
| The same period with another section (236) | 0 | 236 | 0 |
| A subsection exists (1,382) | | | 0 |

Two of the three false alarms come from a page number that reads as a heading. The third was not examined.

**On real answers** of the 8B model, 210 about leases, loans and other documents, the first version called 19 of 214 cited sections absent. Eleven were its own errors, which the generated claims had not shown:
no-break spaces in "May 2" and "120 days", a list's "3." before "Years of Service", and lettered sections. It also ignored a date's year. Before that last repair, 50 were present, 8 absent, 9 not found and 147 unchecked.

**Limit.** Sections with one number count together, so an exhibit's item 1 can confirm "Section 1". "One year" does not match "twelve months". "4.2.2" is not found if it is item 2 of a list in 4.2. A sentence without a number or a quotation stays unchecked, which the page says. A present number does not prove the sentence.

**Test.** `SectionSupportTest`, and `test_section_is_marked_only_for_what_was_checked`.
