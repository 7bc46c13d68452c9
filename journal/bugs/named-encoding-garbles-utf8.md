# A named encoding garbled UTF-8 files

**Found by** the clients' tester. `extract` failed an ANSI file and advised `--encoding`. That run read the directory's UTF-8 files as windows-1252, replaced right names and exited with 0.

**Cause.** The encoding applied to every text file without a byte order mark. Mail and labelled HTML already preferred valid UTF-8.

**Fix.** Plain text and unlabelled HTML use the same rule. **Cost.** A legacy file that is valid UTF-8 by accident, and that the rule misjudges, cannot be forced to its code page.

**Test.** `test_named_code_page_does_not_garble_utf8_text`.
