# A search found nothing for "Doe", and called itself complete

**Found by** the library and stress testers. "Ares", "WA", "IT", vowelled Arabic and Hebrew words, and "Acme" in `AcmeLease.txt` were missed too. Korean particles were a known issue.

**Cause.** Function words were removed by their stems, and "does" has the stem "doe". Only Latin accents and ASCII digits were folded. Files without text were skipped silently.

**Fix.** Function words are recognised before stemming, and are indexed as terms of their own. A query uses one only in capitals, or if it has no other words. Marks and digits of other scripts are folded, the prefixes of a Korean word are terms, and file names are also split at capitals and digits. The reply names the files that it did not cover.

**Cost.** Each passage has a few more terms. The index's size and the recall on CUAD were not measured again.

**Tests.** `FindsEveryWordOfAFileAndItsName`, `FindsAKoreanNounWithAParticle` and `NamesTheFilesWithoutText` in `search_service_test.cc`.

## An English word beside Japanese or Korean

The tester of the clients' fixes did not find "IT" in "IT部門". A token was split by script after the test for a function word, and after stemming, so "warranties를" was missed too.
The text is now split before the tokenizer. Test: `FindsAnEnglishWordThatAdjoinsAnotherScript`.
