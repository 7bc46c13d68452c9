# A mail with lone carriage returns stayed encoded after a banner

**Cause.** The search for an encoded part split lines only at line feeds, and ran before line ends were normalized.

**Fix.** Lone carriage returns become line feeds first. Full normalization would also remove white space at line ends, which is content in a mail.

**Test.** `test_mail_with_lone_carriage_returns_after_a_banner_is_decoded`.
