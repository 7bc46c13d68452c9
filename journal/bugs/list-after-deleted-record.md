# A list did not continue after a deleted record

**Found by** the tester of records. A program that listed and deleted page by page got 400 for its second page.

**Cause.** The list read the record that `after` named to get its time. A deletion marker names no owner, and an expired record leaves none.

**Fix.** The list asks the stores for that position. Each remembers those of the last 50,000 copies that it erased, under a hash of the owner and the ID, so another person's ID still looks unknown.
A time in `last_id` was rejected, because programs use that value as an ID. So was an empty page for an unknown ID, which would end a list early with status 200.

**Cost.** Up to 4 MB on each node. A page no longer reads a whole record. **Limit.** The position is lost when all holders have restarted.

**Tests.** `ListContinuesAfterADeletedOrExpiredRecordOfThePrincipal` and `test_records_can_be_listed_and_deleted_page_by_page`.
