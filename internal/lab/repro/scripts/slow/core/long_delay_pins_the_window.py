"""If commits steadily take over 350 ms, an idle cluster runs only 64 submitted workflows at a time, for as long as that lasts.

The round trip between the replicas becomes 450 ms. With --control it becomes 200 ms.
"""

import _delay
import _lab

_lab.main(lambda lab, control: _delay.story(lab, 0.2 if control else 0.45, gateways=2))
