# A credential that was revoked during a rerun turned settled transactions into rejections

**Found by** a model that wrote none of the code. A denied lookup was taken for an unused id. It has the fix and the test of [the same mistake for another bank's transaction](bug-other-bank-settled-reported-rjct.md).
