# Level 7
