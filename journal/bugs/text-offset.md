# `text_offset` ran past the text

**Found by** the clients' tester, with characters that span several tokens.

**Cause.** The offset summed the lengths of the tokens' printed forms, in which each part of a character is one U+FFFD.

**Fix.** `Answer` counts the characters of the joined bytes. A token's offset is the character in which it starts. It costs 8 bytes a token with log probabilities.

**Test.** `test_text_offset_is_the_character_in_which_a_token_starts`, streamed and not.
