# A trailing comment became part of a rack's name

**Found by** an independent tester (a model), as a lead.

**Symptom.** `rack=a ; note` was accepted as a rack of its own, so two replicas could share rack `a`.

**Cause.** Only `#` counted as the start of a comment.

**Fix.** `;`, `!` and `//` after white space are refused too. The first attempt also refused `super.users=User:a ; User:b`, which
an independent tester (a model) found.

**Test.** `NodeConfigTest.namesTheCauseOfAnError`.

**Cost.** A node with such a value does not start until the line is corrected.
