# digest-covers-unlisted-effects: a digest stood for effects that were not shown

**Fixed.** Found by a model that tested the operator's tools from outside.

**How it showed.** `sluice parked --service email` showed 100 of 101 mails in doubt, and the digest of all. `resolve --listed` retried the last one too, which had gone out.

**Cause.** The digest was taken before the list was cut to a page.

**Fix.** A page has its own digest, which names its first and last effect. `resolve` settles just those between them, if they are still as they were shown.

**Test.** `TestADigestSettlesJustWhatWasShownWithIt`.

**Cost.** A long list is settled page by page, or with a higher `--limit`.

**The attempt to break it,** by a model that had not written it. With two homes, settled a middle page by its digest, and gave that digest again. Just the page was settled, and the repeat was refused.
