# A restarted Word list restarted again at each of its levels

**Found by** a comparison of generated lists with LibreOffice.

**Symptom.** Word's "Restart at 1" writes a `num` with a `startOverride` for every level. If that `num` began at "2.1", its first top-level paragraph read "1." instead of "3.".

**Cause.** Each `lvlOverride` reset the shared counter at its own first use.

**The right reading.** Word was not available. 300 generated lists with three `num`s of one `abstractNum` differed from LibreOffice in 58, of two kinds.

| Kind | Sources | Decision |
|---|---|---|
| A `num` is first used at a second level, whose counter is running | ECMA-376 17.9.26 does not say when the reset happens, and [MS-DOC] 2.4.6.4 considers each level. But LibreOffice and Open-Xml-PowerTools reset once for each `num`, and in a 2014 thread on that section, Microsoft's support confirms that Word continues the numbers, in DOCX too | Follow the programs, because the author saw their numbers |
| A level with an overridden start begins, or restarts below a new parent | The first edition of ECMA-376 (Part 4, 2.9.28) applies the override "when this level initially starts in a document, as well as whenever it is restarted", as PowerTools does. Later editions lack that sentence. LibreOffice and [MS-DOC] restart at the level's own start | Unchanged. It matters only if the override of a lower level differs from that level's start |

**Fix.** A `num` resets a counter once. The 32 lists that still differ are of the second kind. ODT and `.doc` copies of 60 lists equal LibreOffice's numbers before and after.

**Cost.** None.

**Tests.** `test_restarted_lists_have_the_numbers_of_libreoffice` and the next.
