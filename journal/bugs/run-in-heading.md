# A subsection that ran into its parent's title was not found

In "4. Price and Payment 4.1. Pricing.", the splitter allowed no heading after a lower-case letter and one space, because a number there
is usually a citation or a quantity. So a correct citation of Section 4.1 was reported as missing, and no link led to that section.

The words around the number cannot tell the two apart, but the numbering can. The number is now a heading if it is a subsection that can directly follow the previous
heading, and the word before it does not continue a citation. On 55 CUAD contracts that changed 36 sentences with headings; the nine that were read were all right.
Top-level numbers are excluded, because "by May 5. Taxes ..." in section 4 would match.

Test: `SentenceSplitterTest.FindsRunInHeadingThatContinuesTheNumbering`.
