# The page of a removed node stranded its question and files

**Found by** the author of the page's failover.

**Symptom.** After `remove`, the other nodes reject that page's origin. Its link opened an empty page, so the person typed and attached everything again.

**Fix.** The new tab asks its opener for the unsent question and files, which go to that node's origin only. Any site can be an opener, so the page names the origin and adds them only after a click. Its request is sent before the sign-in, and so reveals nothing.

**Still open.** The person has to sign in again. A table's unsaved form and a matter's waiting uploads stay in the old tab.

**Rejected.** Admitting former members' origins would keep the page working, but the manual promises only current ones, and the address can go to another machine. A key in a link or message would let any site sign a person in as somebody else.

**Test.** `test_page_of_a_removed_node_passes_on_its_question_and_file`.
