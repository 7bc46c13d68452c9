# A search passage ended inside a number

**Found by** the clients tester. Release 0.3.0 has it too.

**Symptom.** In a CSV file or Chinese prose, some amounts could not be found, and a hit showed "3677" for 36778633.

**Cause.** The sentence splitter cuts a run without spaces after 100 bytes, and a passage could end there.

**Fix.** Such a boundary moves back to the start of the word or number, with its sign, by at most 64 bytes. The sentence splitter is unchanged, and with it the selection of passages for a prompt.

**A regression,** found by the tester of the fix. A number had at most four separators, so in a long row of decimals a boundary moved into an amount. A number now takes all of them, and one of over 64 bytes is divided after a comma. A boundary after a comma stays unless three digits follow.

**Cost.** None known.

**Test.** `PassageSplitterTest.KeepsEachTermOfARunWithoutSpacesWhole`.
