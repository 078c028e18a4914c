# When submitted work starts

## Suspects

| rule | result |
| --- | --- |
| each suspect alone, as in 0.4.0 | `lost-leases.toml` at a quarter of its size fell to 3 commits a second, with about 1,600 waiting |
| a prototype that held such losses blameless | the same 3 a second |
| a worker takes three more suspects for each that it survives | none failed. But it needs four rounds to reach 256, keeps a count that no row explains, and a third pause leaves each alone again |
| **companies that shrink** | chosen. It needs one small number in the row, and bounds the rounds whatever the number of pauses |
