# Mail lost characters, messages and bodies

**Found by** the documents tester. With a wrong charset label, "10–15 days" read "1015 days". An mbox gave only its first message, an empty
HTML alternative hid the body, half of a truncated attachment passed, and one invalid header line gave the model base64.

**Cause.** GMime's charset filter deletes invalid bytes. The reader parsed one message, ignored the parser's warnings, and removed the white space
at every line end, which is content in an unencoded RTF attachment.

**Fix.** Bodies, attachments and header fields use the strict decoder of text files: valid UTF-8, then the label as browsers define it, then the
named encoding. Only if all fail is an invalid byte read as windows-1252, with a warning. Only quoted-printable parts lose their line padding.
The last alternative that has text is the body. GMime's mbox mode is not used, because a sentence can start with "From ". The same review found
`format=flowed` lines that end inside a number, zero bytes that ended a body, control characters from other ISO 8859 labels,
unencoded footers after base64, and attachments of an earlier alternative.

**Cost.** A mail that ends inside a line of a part is refused. A wrong label that is valid for the bytes, such as latin1 for Cyrillic, cannot be detected.

**Tests.** `tests/documents/test_documents_mail.py`.
