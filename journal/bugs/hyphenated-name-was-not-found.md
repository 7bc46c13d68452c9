# A name with a hyphen at a line's end could not be found

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** "Vandermeulen" had no hit in a PDF with "Vander-" and "meulen" on two lines.

**Cause.** The converter keeps such a hyphen unless it knows the joined word, and the index had only the halves.

**Fix.** The index also has the joined form of any two words with a hyphen between them. It adds nothing to a passage's length.

**Cost.** One further term for each hyphen. "resign" also finds "re-sign".

**Test.** `SearchServiceTest.FindsAHyphenatedWordWithoutItsHyphen`.
