# A new statement leaves the pages of an earlier one beside it

**Found by** a model that wrote none of the code.

**Symptom.** `statement --out day.xml` left the `day.page2.xml` of a longer, earlier statement, so a job that imports `day*.xml` read its entries again.

**Cause.** The command replaced only the pages that it wrote.

**Fix.** It deletes the surplus pages just before it replaces the first one. It deletes only a regular file whose `MsgId` is a generated statement id with the page number of the file's name, and warns of any other.

The first page is not deleted in advance, since it would lose its owner, mode and ACL. So, by a reading of the code, a run that fails after its second page still leaves pages of two statements.

**Test.** `a_statement_leaves_no_page_of_an_earlier_one`.

**Cost.** One listing of the output directory.
