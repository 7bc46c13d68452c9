# `check` missed "Sec. 9" and further list items

**Found by** the clients tester: "Sec. 9", "Section 1.1(a) and (d)" and "Section 1.1 (c)". Their `Exhibit "B"` was already found, but not `Exhibit 'B'`.

**Cause.** The patterns had no abbreviation, and read only an item that touches its number.

**Fix.** "Sec." and "Secs." are section words, in that case only: "SEC." and "sec." end sentences. A letter after a space or a conjunction is a cited item if the reference visibly ends after it.

**Limit.** In "under Section 3(a), or (d) on notice", the "(d)" can be the sentence's own item, so it is not checked, nor is a later item of several letters. "Art. 6" is mostly a statute's.

**Tests.** `DocumentChecksTest.ReadsAnAbbreviatedSectionWord`, `FindsEachCitedListItem`, `FindsAnAttachmentThatIsOnlyNamed`.
