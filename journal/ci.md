# A CI of twelve minutes

CI ran its stages one after another, and took 26 minutes on 32 cores. It refused two of five submissions, for tests that fail now and then.
Within its longest stage it ran every package at once, so tests with real clocks starved each other. Its stages now run side by side, each on cores of its own.
