# Neutral effects exposed white text

**Found by** the tester of the document fixes, before their release.

**Symptom.** White text on white was read without a warning under `-webkit-text-stroke-width: 0px`, which Chrome writes into copied HTML, under any animation, and with Word's shadow of size 0.
One shaded table row exposed every redaction of an RTF file.

**Cause.** The presence of an effect counted, and not its value. A lost background excused text that has a background of its own.

**Fix.** An effect needs a width, another colour or a keyframe with a colour. HTML text that only an effect can show gets a warning. A highlight or dark shading decides by itself.

**Tests.** The tests of white text and of the redaction in `tests/documents/test_documents_ordinary_files.py`.
