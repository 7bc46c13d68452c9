# A mail after a banner stayed in Base64

**Cause.** A file was a mail only if its first line was a header field. After a gateway's banner it was plain text, with an unreadable body and no warning.

**Options.** Allowing an invalid first line in the header would miss a banner that an empty line follows, and the header's repair takes "-----" for a boundary.
Decoding a mail at any depth would reinterpret reports that quote one.

**Fix.** Plain text with a Base64 or quoted-printable part is decoded if a mail's header starts within eight lines, and keeps those lines. Otherwise it is unchanged, with a warning.

**Test.** `test_mail_after_a_banner_is_decoded`.
