# Citations were found that the document lacks

**Found by** the clients' and the documents' testers. "$2 billion" was confirmed by "$2 million", "£50,000" by "$50,000", "Section 77" by an address, ".5%" by "5%", and a section of the amendment by one of the lease.
The API tester also found that one long dotted number took over 1 GB.

**Cause.** Each rule preferred a match: an amount was a sequence of words with a fallback to its bare number, punctuation included signs, any number at the start of a line was a section, and all documents shared one index, which stored every prefix of a label.

**Fix.** Amounts are parsed to a currency and an exact value on both sides, and the fallback is gone. Signs, leading decimal points and comparisons are words, and a quotation cannot end before "million". A number at the start of a line needs to start a paragraph
with its punctuation, or to have a neighbour in the numbering, and no unit may follow. Each document has its own index, with labels of at most 40 bytes. Rejecting every unpunctuated number was the first idea, but Word's default headings are "3 Rent".

**Cost.** An amount in a table whose currency is only in the column's heading is reported as not found.

**Tests.** The last five in `src/citations/citation_check_test.cc`.
