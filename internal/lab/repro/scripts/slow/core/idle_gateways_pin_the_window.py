"""Commits become steadily slower. Gateways with no workers take that for a queue for ever, so only 64 submitted workflows run at a time.

The round trip between the replicas becomes 200 ms. The one worker uses one of three gateways. With --control there are two gateways.
"""

import _delay
import _lab

_lab.main(lambda lab, control: _delay.story(lab, 0.2, gateways=2 if control else 3))
